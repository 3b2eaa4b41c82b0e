package browsertest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// fillLine leaves far more polls awaiting their draws than make a long line, and returns the newest's number.
// With no member at work, about a hundred are drawn in ten seconds.
func (n *network) fillLine(t *testing.T, last uint64) (newest uint64) {
	lacking := 500
	for page := (&api.ListJobsRequest{Brief: true}); ; {
		listed, err := n.client.Peers()[0].Ledger.ListJobs(t.Context(), page)
		if must(t, err); len(listed.Jobs) == 0 {
			break
		}
		for _, job := range listed.Jobs {
			if page.Before = job.Id; job.Stage == api.Stage_STAGE_DRAWING {
				lacking--
			}
		}
	}
	var requests errgroup.Group
	requests.SetLimit(16)
	for range lacking {
		requests.Go(func() error {
			spec := townMeeting(time.Hour)
			spec.Version, spec.Registrar, spec.VotesMayShow = records.Version, keyfile.Public(n.Treasury), true
			spec.KeygenWindowMs, spec.DrawWindowMs = time.Hour.Milliseconds(), time.Hour.Milliseconds()
			_, err := organising.New(n.client).Request(t.Context(), n.Treasury, spec)
			return err
		})
	}
	must(t, requests.Wait())
	if newest = n.newestPoll(t).Id; newest != last+uint64(max(lacking, 0)) {
		t.Errorf("%d requests after poll %d have made poll %d", lacking, last, newest)
	}
	return newest
}

func (n *network) newestPoll(t *testing.T) *api.Job {
	listed, err := n.client.Peers()[0].Ledger.ListJobs(t.Context(), &api.ListJobsRequest{Limit: 1})
	must(t, err)
	job, err := n.client.Job(t.Context(), listed.Jobs[0].Id)
	must(t, err)
	return job
}

// outdatedQuotes is a way to a gateway. It answers every quote that comes before the first write as if the line were still short.
func outdatedQuotes(t *testing.T, gateway string) (address string, writes *atomic.Int32) {
	target, err := url.Parse(gateway)
	must(t, err)
	writes = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		switch method := path.Base(r.URL.Path); {
		case method == "GetQuote" && writes.Load() == 0:
			out.Header().Set("Content-Type", r.Header.Get("Content-Type")) // an empty message: the poll is free
			return
		case method == "Submit":
			writes.Add(1)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(out, r)
	}))
	t.Cleanup(server.Close)
	return server.URL, writes
}

func TestALongLineOfRequestsIsJoinedAndPaidForOnce(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(5), FoundFlags: []string{"--away-after=1h"}})
	const quote = `console.log((await organiser.quote(plan)).drawWindowMs);`
	if got := n.organise(t, n.gateway, false, quote); got != "undefined" {
		t.Errorf("with no line, the module's quote has the draw window %s", got)
	}
	for _, operator := range n.Operators {
		operator.Kill()
	}
	last := n.fillLine(t, 0)
	wantOneMore := func(who string) {
		t.Helper()
		if job := n.newestPoll(t); job.Id != last+1 || job.Spec().DrawWindowMs != records.MaxDuration.Milliseconds() {
			t.Errorf("after poll %d, %s has made poll %d, with a draw window of %d ms", last, who, job.Id, job.Spec().DrawWindowMs)
		}
		last = n.fillLine(t, last+1)
	}

	n.organise(t, n.gateway, false, `await organiser.submitPoll(await organiser.signPoll({ ...plan, ...(await organiser.quote(plan)) }));`)
	wantOneMore("the module's quote")
	n.organise(t, n.gateway, false, `await organiser.createPoll({ ...plan, maxCharge: 100 });`) // which asks for no quote
	wantOneMore("the module")

	last++ // a roll takes a number too
	n.organise(t, n.gateway, false, `const voters = Array.from({ length: 10 }, () => ({}));
		const roll = await organiser.roll(await organiser.createRoll({ voters }));
		await roll.createPoll({ ...plan, rollSize: undefined, voters, maxCharge: 100 });`)
	wantOneMore("the module's roll")

	address, writes := outdatedQuotes(t, n.gateway)
	n.cli(t, "poll", "create", "--gateway", address, "--key", n.TreasuryPath, "--option", "For", "--option", "Against", "--voters", "10", "--committee", "3", "--closes", "1h",
		"--no-wait", "--credentials", filepath.Join(t.TempDir(), "passes.csv"))
	if wantOneMore("the command"); writes.Load() < 2 {
		t.Errorf("the command sent %d writes, so its first was not refused", writes.Load())
	}
}
