package browsertest

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// notice is how far ahead a close is set. The ledger asks for 3 s, and the rest is for a slow machine.
const notice = 15 * time.Second

// boathouse has what edition 3 adds to a poll. Its close can be moved, so that no step is a race with the clock.
func boathouse() *api.JobSpec {
	return &api.JobSpec{
		Title: "The boathouse",
		Questions: []*api.Question{
			{Text: "Shall we buy it?", Kind: api.Question_KIND_MOTION, Options: []string{"For", "Against", "Abstain"}, Min: 1, Max: 1},
			{
				Text: "What should it have?", Options: []string{"A sauna", "A library", "A jetty", "Benches"}, Min: 1, Max: 3, Optional: true,
				Costs: []uint64{6000, 3000, 5000, 500}, MaxCost: 10_000, Categories: []*api.Question_Category{{Name: "Indoors", Options: []uint32{0, 1}, Max: 1}},
			},
			{Text: "What colour?", Kind: api.Question_KIND_BORDA, Options: []string{"Red", "Blue", "Tar"}, Points: []uint32{5, 2}, Min: 1},
		},
		Breakdowns:     []*api.Breakdown{{Name: "Bank", Groups: []string{"North", "South"}}, {Name: "Age", Groups: []string{"Young", "Old"}}},
		UsedBreakdowns: []uint32{1, 0}, GroupMinimum: 2,
		Committee: 3, Threshold: 2, RollSize: 40, MinBallots: 2, Changes: 1, Fee: 1000, KeygenWindowMs: 120_000, DecryptWindowMs: 120_000,
		EarliestCloseMs: time.Now().Add(notice).UnixMilli(), ClosesMs: time.Now().Add(time.Hour).UnixMilli(), LatestCloseMs: time.Now().Add(72 * time.Hour).UnixMilli(),
	}
}

// A harbour is a network of edition 3 with two gateways, and one poll in which every test has serials of its own.
type harbour struct {
	*network
	browser *browser
	poll    *voting.Poll
}

func (h *harbour) passOf(serial, generation uint32) client.Pass {
	return organising.New(h.client).PassFor(h.Treasury, h.poll.Job, organising.Voter{Serial: serial, Generation: generation, Group: serial % 4, Weight: 1})
}

func (h *harbour) moveClose(t *testing.T, to time.Time) {
	job, err := h.client.Job(t.Context(), h.poll.Job.Id)
	must(t, err)
	must(t, organising.New(h.client).Move(t.Context(), h.Treasury, job, to))
}

func (page *tab) answerBoathouse() (fingerprint string) {
	page.t.Helper()
	page.click(input("q0", 0), "#q2-add-1")
	return page.encrypt()
}

func TestEdition3(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector has nothing to see in a browser")
	}
	t.Parallel()
	h := &harbour{browser: startBrowser(t)}
	h.network = startNetworkOf(t, devnet.Config{Profile: "standard", Ledgers: 3, Gateways: 2, Stakes: devnet.EqualStakes(3)})
	h.poll = h.open(t, boathouse())
	for serial := uint32(20); serial < 32; serial++ {
		made, err := h.poll.Make(h.passOf(serial, 0), []voting.Answer{{int(serial % 2)}, {1, 2}, {2, voting.NoAnswer, 1}})
		must(t, err)
		_, err = voting.New(h.client).Cast(t.Context(), made.Data)
		must(t, err)
	}
	t.Run("Vote", h.vote)
	t.Run("KeepTickets", h.keepTickets)
	t.Run("ReplacedLink", h.replacedLink)
	t.Run("ModuleWhileOpen", func(t *testing.T) { h.inNode(t, "") })

	// It has no wire, whose error page for the dead gateway would make the browser complain.
	late := h.browser.incognito(t, "").open(t, phone, organising.Link(h.gateway, h.passOf(9, 0)))
	late.answerBoathouse()
	h.Gateways[1].Kill()
	h.moveClose(t, time.Now().Add(notice))
	h.awaitResult(t, h.poll)
	late.cast()
	late.awaitRefusal("This poll has closed") // which one gateway must prove
	t.Run("Result", h.result)
	settings := h.Genesis.Settings
	settings.Gateways = settings.Gateways[:1]
	must(t, h.client.Amend(t.Context(), devnettest.FirstAmendment(t, h.Network, settings)))
	t.Run("ModuleAfterwards", func(t *testing.T) { h.inNode(t, h.cli(t, "results", fmt.Sprint(h.poll.Job.Id), "--json")) })
}

func (h *harbour) vote(t *testing.T) {
	closes := time.Now().Add(48 * time.Hour)
	h.moveClose(t, closes)
	line, pass := h.browser.newDevice(t, h.gateway), h.passOf(2, 0)
	page := line.booth(pass)
	page.awaitScreen("questions")
	line.wantQuickStart()
	day := evaluate[string](page, fmt.Sprintf(`new Date(%d).toLocaleDateString("en", {month: "short", day: "numeric"})`, closes.UnixMilli()))
	// The gateway's own copy of the record may be a moment behind.
	eventually(func() bool {
		page.do(chromedp.Reload())
		page.awaitScreen("questions")
		return strings.Contains(page.text("main"), day)
	})
	wantAll(t, page.text("main"), day, "Old · North", "Cost: 6,000", "at most 10,000 in all")

	page.click(input("q1", 0), input("q1", 2))
	page.await("#q1-problem", "used 11,000, and have only 10,000")
	page.click(input("q1", 2), input("q1", 1))
	page.await("#q1-problem", "Indoors")
	page.inspect("edition3-questions")
	page.click(input("q1", 1))

	challenged := page.answerBoathouse()
	page.click("summary", "#challenge")
	file := page.download("#save", fmt.Sprintf("poll-%d-%s.challenge.json", h.poll.Job.Id, challenged[:8]))
	wantAll(t, h.cli(t, "ballot", "check", file), challenged, "A sauna")
	page.click("#again")

	fingerprint := page.answerBoathouse()
	page.cast()
	page.wantReceipt("counted", fingerprint)
	page.inspect("edition3-receipt")
	file = page.download("#save", fmt.Sprintf("poll-%d-serial-2.receipt.json", h.poll.Job.Id))
	wantAll(t, h.cli(t, "receipt", "check", file), fingerprint)
	wantSecretKept(t, line.wire, pass, page.stored())
	h.browser.newDevice(t, h.gateway).booth(pass).wantReceipt("used", fingerprint)
}

// Its uploads are lost, but its stubs earn tickets.
func (h *harbour) keepTickets(t *testing.T) {
	line := h.browser.newDevice(t, h.gateway)
	page := line.booth(h.passOf(3, 0))
	fingerprint := page.answerBoathouse()
	line.set("cast", loseRequest)
	page.cast()
	var tickets []string
	eventually(func() bool {
		tickets = evaluate[[]string](page, "Object.values(localStorage).flatMap(kept => JSON.parse(kept).tickets ?? [])")
		return len(tickets) == 2
	})
	wantAll(t, fmt.Sprint(tickets), h.GatewayURLs()...)
	if screen := evaluate[string](page, `document.querySelector("main").dataset.screen`); screen != "retrying" {
		t.Errorf("with two tickets and no receipt, the page shows %s", screen)
	}
	page.do(chromedp.Navigate("about:blank"))
	before := len(line.everythingSent())
	line.set("cast", nil)
	line.booth(h.passOf(3, 0)).wantReceipt("counted", fingerprint)
	for _, saved := range tickets {
		if _, ticket, _ := strings.Cut(saved, " "); !strings.Contains(string(line.everythingSent()[before:]), "ticket="+ticket) {
			t.Errorf("the saved ballot went without its ticket %s", saved)
		}
	}
}

// The old link leaves an unsent ballot on the device, under the voter number that the new one has too.
func (h *harbour) replacedLink(t *testing.T) {
	const serial = 4
	line := h.browser.newDevice(t, h.gateway)
	page, elsewhere := line.booth(h.passOf(serial, 0)), h.browser.newDevice(t, h.gateway).booth(h.passOf(serial, 0))
	elsewhere.answerBoathouse()
	page.answerBoathouse()
	line.set("cast", loseRequest)
	page.cast()
	page.awaitScreen("retrying")
	page.do(chromedp.Navigate("about:blank"))

	roll, err := organising.New(h.client).GetRoll(t.Context(), h.poll.Job.Id)
	must(t, err)
	_, err = organising.New(h.client).ChangeRoll(t.Context(), h.Treasury, h.Treasury, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
		return &api.ChangeRoll{Generations: []*api.Generation{{Serial: serial, Generation: 1}}}, nil
	})
	must(t, err)
	line.set("cast", nil)
	elsewhere.cast()
	elsewhere.awaitRefusal("This link has been withdrawn")
	h.browser.newDevice(t, h.gateway).booth(h.passOf(serial, 0)).awaitRefusal("This link has been withdrawn")

	page = line.booth(h.passOf(serial, 1))
	fingerprint := page.answerBoathouse()
	page.cast()
	page.wantReceipt("counted", fingerprint)
}

func (h *harbour) result(t *testing.T) {
	for _, kind := range []string{"polls", "results"} {
		page := h.browser.open(t, desktop, fmt.Sprintf("%s/%s/%d", h.gateway, kind, h.poll.Job.Id))
		page.await("#shut-out", "One gateway was out near the close while the others served")
		if kind == "polls" {
			wantAll(t, page.text("main"), h.GatewayURLs()[1])
		}
		wantAll(t, page.text(".filters"), "Everyone17Age: Young9Age: Old8Bank: North9Bank: South8")
		page.click("#verify")
		page.await("#verdict .good", "")
		page.click(".filters button:last-child")
		page.inspectAtBothWidths("edition3-" + kind)
		if text := page.text("main"); strings.Contains(text, "Batches") || strings.Contains(text, "in line") {
			t.Errorf("the page has the words of earlier editions: %s", text)
		}
	}
}

// inNode runs the module's tests of the open poll, or if there is a result, those of the closed one.
func (h *harbour) inNode(t *testing.T, result string) {
	unsent, err := h.poll.Make(h.passOf(14, 0), []voting.Answer{{0}, {}, {1, 2, voting.NoAnswer}})
	must(t, err)
	setup, err := json.Marshal(map[string]any{
		"unsent":  unsent.Data,
		"genesis": string(h.Genesis.Marshal()),
		"passes":  []string{h.passOf(12, 0).Text(), h.passOf(13, 0).Text()},
		"result":  result,
	})
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	command := exec.CommandContext(ctx, needNode(t), "testdata/edition3.test.mjs")
	command.Env = append(os.Environ(), "SETUP="+string(setup))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
