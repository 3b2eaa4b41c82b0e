package browsertest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	library "github.com/quorumglass/quorumglass/client"
)

// A room makes the calls of many open pages, each on a connection of its own. They check nothing, and behave as if they had voted.
type room struct {
	mu sync.Mutex
	// shown has when each page had the record of a poll at a stage.
	shown map[[2]uint64][]time.Time
}

func (r *room) page(ctx context.Context, gateway string, roll uint64) {
	browser := &http.Client{Transport: new(http.Transport)}
	defer browser.CloseIdleConnections()
	lists := apiconnect.NewGatewayServiceClient(browser, gateway, connect.WithProtoJSON())
	last, had := new(api.GetAgendaResponse), api.Stage_STAGE_UNSPECIFIED
	for ctx.Err() == nil {
		list, err := lists.GetAgenda(ctx, &api.GetAgendaRequest{Roll: roll, UnlessDigest: last.Digest})
		if err == nil {
			last = list
		}
		if items := last.Items; len(items) > 0 && items[0].Stage != had && (items[0].Stage == api.Stage_STAGE_VOTING || items[0].Stage.Final()) {
			had = items[0].Stage
			go r.fetch(browser, gateway, items[0])
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func (r *room) fetch(browser *http.Client, gateway string, item *api.GetAgendaResponse_Item) {
	asked := []string{`"withKey":true,"atLeast":"STAGE_VOTING"`}
	if item.Stage == api.Stage_STAGE_COMPLETE {
		asked = append(asked, `"atLeast":"STAGE_COMPLETE"`)
	}
	for _, fields := range asked {
		for status := 0; status != http.StatusOK; {
			response, err := browser.Post(gateway+apiconnect.LedgerServiceGetJobProcedure, "application/json", strings.NewReader(fmt.Sprintf(`{"id":%d,"withProof":true,%s}`, item.Id, fields)))
			if err != nil {
				return
			}
			io.Copy(io.Discard, response.Body)
			response.Body.Close()
			status = response.StatusCode
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	key := [2]uint64{item.Id, uint64(item.Stage)}
	r.shown[key] = append(r.shown[key], time.Now())
}

// lastShown waits for so many pages to have a record, and returns how long after a time the last had it.
func (r *room) lastShown(b *testing.B, pages int, poll uint64, stage api.Stage, sinceMs int64) (ms float64) {
	if !eventually(func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		times := r.shown[[2]uint64{poll, uint64(stage)}]
		if len(times) >= pages {
			ms = float64(times[pages-1].UnixMilli() - sinceMs)
		}
		return len(times) >= pages
	}) {
		b.Fatalf("some page never had poll %d at %v", poll, stage)
	}
	return ms
}

func cpuMsOf(b *testing.B, pid int) float64 {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	must(b, err)
	var user, system float64
	fmt.Sscan(strings.Join(strings.Fields(string(stat))[13:15], " "), &user, &system)
	return 10 * (user + system)
}

// BenchmarkMeeting times each step of a motion, with one real page and 500 stand-ins on one gateway. It gives medians.
func BenchmarkMeeting(b *testing.B) {
	const pages = 500
	browser, n := startBrowser(b), startNetwork(b, "standard", 3, 2)
	for _, members := range []int{10, 50_000} {
		b.Run(fmt.Sprint(members), func(b *testing.B) {
			figures := map[string][]float64{}
			note := func(name string, ms float64) { figures[name] = append(figures[name], ms) }
			timed := func(name string, step func()) {
				began := time.Now()
				step()
				note(name, float64(time.Since(began).Milliseconds()))
			}
			var m *meeting
			timed("roll", func() { m = n.convene(b, members); m.pathOf(0) })
			r := &room{shown: map[[2]uint64][]time.Time{}}
			for range pages {
				go r.page(b.Context(), n.gateway, m.id)
			}
			page := browser.incognito(b, "").open(b, phone, n.gateway+m.pathOf(0))
			page.await("main", "No poll is open")
			for b.Loop() {
				cpu, poll := cpuMsOf(b, n.Gateways[0].Pid()), uint64(0)
				timed("request-to-form", func() {
					poll = m.move(library.Poll{Changes: 1})
					page.awaitScreen("questions")
				})
				job, err := n.client.Job(b.Context(), poll)
				must(b, err)
				note("key-to-all", r.lastShown(b, pages, poll, api.Stage_STAGE_VOTING, job.Keyed.TimeMs))
				page.castOption(1)
				timed("cast", func() { page.awaitScreen("counted") })
				page.click("#change-vote")
				timed("begin-change", func() { page.awaitScreen("questions") })
				page.castOption(0)
				timed("cast-change", func() { page.awaitScreen("counted") })
				timed("command", func() { n.cli(b, "vote", n.gateway+m.pathOf(1), "for", "--json", "--save-in", b.TempDir()) })
				timed("extend", func() { must(b, m.chair.Extend(b.Context(), n.Treasury, poll, time.Now().Add(90*time.Minute))) })
				time.Sleep(2 * time.Second) // so that the room has had that news
				m.close(poll)
				page.await("#result", "Carried")
				shown := time.Now()
				job, err = n.client.Job(b.Context(), poll)
				must(b, err)
				note("close-to-result", float64(shown.UnixMilli()-job.ClosesMs()))
				note("close-to-all", r.lastShown(b, pages, poll, api.Stage_STAGE_COMPLETE, job.ClosesMs()))
				note("gateway-cpu", cpuMsOf(b, n.Gateways[0].Pid())-cpu)
			}
			b.ReportMetric(0, "ns/op")
			for name, ms := range figures {
				b.ReportMetric(median(ms), name+"-ms")
			}
			b.ReportMetric(slices.Max(figures["close-to-all"]), "worst-close-to-all-ms")
		})
	}
}
