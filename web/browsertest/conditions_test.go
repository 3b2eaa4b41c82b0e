package browsertest

import (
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
	spec.Registrar = keyfile.Public(n.Treasury)
	spec.Questions = []*api.Question{
		{Text: "How do you travel?", Options: []string{"Car", "On foot"}, Min: 1, Max: 1},
		{Text: "Which fuel?", Options: []string{"Petrol", "Electric"}, Min: 1, Max: 1, Optional: true},
	}
	encoded, err := organising.Describe(spec, &api.Details{Conditions: []*api.Condition{{Question: 1, Options: []uint32{0}}}})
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
		var calls atomic.Int64
		line.set("GetBlobs", func(forward func() []byte) []byte {
			if calls.Add(1) <= 2 {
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
