package client_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

func TestAChangeWhoseNoticeHasATicketIsNeverToldTooLate(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(20 * time.Second)
		spec.Changes = 1
		poll := n.Request(spec)
		change := voting.ChangeOfLast{Pass: organising.New(n.Client).Issue(n.Treasury, poll.ID, 0, 1), Code: ballot.NewChangeCode(), Answers: []voting.Answer{{0}}, Notice: new(voting.Notice)}
		must(voting.New(n.Client).Cast(n.Context(), must(poll.MakeChangeable(change.Pass, change.Code, change.Answers)).Data))
		time.Sleep(time.Second)
		noBoxes := altering(n.Genesis.Gateways, "GetBallots", func(r *api.GetBallotsResponse) { clear(r.Ballots) }).client(t, n)
		_, err := voting.New(noBoxes).MakeChangeOfLast(n.Context(), poll.Poll, change)
		refusedAs(t, err, api.Reason_REASON_NOT_COUNTED)
	})
}

func TestThisComputersClockGivesWayToAllTheGatewaysAndNotToOne(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		const skew = 2 * time.Minute
		for gateways, want := range map[int]bool{1: false, 2: true} {
			c := altering(n.Genesis.Gateways[:gateways], "GetStatus", func(r *api.GetStatusResponse) { r.TimeMs -= skew.Milliseconds() }).client(t, n)
			if got, _ := c.IsLater(n.Context(), time.Now().Add(-skew-time.Second).UnixMilli(), time.Now().Add(-time.Minute)); got != want {
				t.Errorf("if %d gateways are behind, it says %t", gateways, got)
			}
		}
	})
}
