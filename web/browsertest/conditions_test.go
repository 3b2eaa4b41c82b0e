package browsertest

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// commute opens a poll that asks only drivers for their fuel.
func (n *network) commute(t *testing.T, spec *api.JobSpec) *voting.Poll {
	spec.Registrar, spec.Committee, spec.Threshold = keyfile.Public(n.Treasury), 3, 2
	spec.Questions = []*api.Question{
		{Text: "How do you travel?", Options: []string{"Car", "On foot"}, Min: 1, Max: 1},
		{Text: "Which fuel?", Options: []string{"Petrol", "Electric"}, Min: 1, Max: 1, Optional: true},
		{Text: "Where do you charge it?", Options: []string{"At home", "At work"}, Min: 1, Max: 1, Optional: true},
	}
	conditions := []*api.Condition{{Question: 1, Options: []uint32{0}}, {Question: 2, Options: []uint32{0}}, {Question: 2, Earlier: 1, Options: []uint32{1}}}
	encoded, err := organising.Describe(spec, &api.Details{Conditions: conditions})
	must(t, err)
	id, err := organising.New(n.client).RequestWithDetails(t.Context(), n.Treasury, spec, encoded)
	must(t, err)
	poll, err := voting.New(n.client).Open(t.Context(), id)
	must(t, err)
	return poll
}

func TestConditionsThatAreSlowToCome(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 1)
	poll := n.commute(t, townMeeting(time.Hour))
	const asked = "fieldset.card:not([hidden]) > legend bdi"

	t.Run("are asked for again", func(t *testing.T) {
		line := b.newDevice(t, n.gateway)
		mended := sync.OnceValue(func() time.Time { return time.Now().Add(3 * time.Second) })
		line.set("GetBlobs", func(forward func() []byte) []byte {
			if time.Now().Before(mended()) {
				return loseRequest(forward)
			}
			return forward()
		})
		line.open(phone, "/vote#"+n.pass(poll, 0).Text()).wantTexts(asked, "How do you travel?")
	})

	t.Run("keep nobody from voting, and still apply to a review", func(t *testing.T) {
		line := b.newDevice(t, n.gateway)
		var isMended atomic.Bool
		line.set("GetBlobs", func(forward func() []byte) []byte {
			if !isMended.Load() {
				return loseRequest(forward)
			}
			return forward()
		})
		page := line.open(phone, "/vote#"+n.pass(poll, 1).Text())
		page.await(".notice", "Some of these questions may not be for you")
		page.click(input("q0", 1), input("q1", 0))
		page.encrypt()
		page.await("#cast[aria-disabled=false]", "")
		isMended.Store(true)
		page.wantTexts(asked, "How do you travel?")
		fingerprint := page.encrypt()
		page.wantTexts(".answers > *", "How do you travel?", "On foot")
		page.cast()
		page.wantReceipt("counted", fingerprint)
	})
}

func TestAResultLeavesOutThoseWhoWereNotAsked(t *testing.T) {
	inBrowser(t)
	b, n := startBrowser(t), startNetwork(t, "toy", 3, 1)
	poll := n.commute(t, chaired())
	for serial, answers := range [][]voting.Answer{{{0}, {0}, {}}, {{0}, {1}, {0}}, {{0}, {1}, {}}, {{0}, {}, {}}, {{1}, {}, {}}, {{1}, {}, {}}} {
		made, err := poll.Make(n.pass(poll, uint32(serial)), answers)
		must(t, err)
		_, err = voting.New(n.client).Cast(t.Context(), made.Data)
		must(t, err)
	}
	n.closeNow(t, poll)
	n.awaitResult(t, poll)
	id := fmt.Sprint(poll.Job.Id)
	const (
		fuel   = "Asked only if question 1 is answered “Car”. The figures are of the 4 who were asked."
		charge = "Asked only if question 1 is answered “Car”, and question 2 is answered “Electric”. The figures are of the 1 who answered."
	)
	text := strings.Join(strings.Fields(n.cli(t, "results", id)), " ")
	wantAll(t, text, fuel, "Electric 2 50.0%", "(blank) 1 25.0%", charge, "At home 1 100.0%")
	if strings.Count(text, "(blank)") != 1 {
		t.Errorf("a blank that cannot be known is given: %s", text)
	}
	wantAll(t, n.cli(t, "results", id, "--html"), fuel, charge)

	shared := b.open(t, phone, n.gateway+"/results/"+id)
	shared.wantTexts(".asked", fuel, charge)
	wantAll(t, shared.text(".question:has(.asked)"), "Electric250", "(blank)125")
	shared.inspect("results-conditions")
	shared.speak("fr")
	shared.await("#answers", "Posée seulement")

	record := b.open(t, phone, n.gateway+"/polls/"+id)
	record.wantTexts(".asked", fuel, charge)
	saved, err := os.ReadFile(record.download("#csv", "poll-"+id+"-result.csv"))
	must(t, err)
	if printed := n.cli(t, "results", id, "--csv"); string(saved) != printed {
		t.Errorf("the page's CSV is\n%s\nand the command's\n%s", saved, printed)
	}
	record.click("#verify")
	record.await("#verdict .good", "")
}
