package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// besideAHolder returns a client whose first gateway gives any ballot a ticket, and holds it for ever.
func besideAHolder(t *testing.T, n *bubble.Network, p *bubble.Poll) *client.Client {
	return holdingForEver(rpc.InLine).at(n.Genesis.Gateways[firstOf(n, p)].URL).client(t, n)
}

func TestBugALiarsTicketHasALateVoterToldNotCounted(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `got NotCounted: .*want TooLate`) {
		return
	}
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(8 * time.Second))
		late := ballotOf(t, n, p, 1, 0)
		must(p.Vote(0, voting.Answer{0}))
		p.Result()
		_, err := voting.New(besideAHolder(t, n, p)).Cast(n.Context(), late)
		refusedAs(t, err, api.Reason_REASON_TOO_LATE)
	})
}

func TestBugALiarPutsOffAnOverWeightThatHasNoProof(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `beside a liar, the voter is told: Unavailable`) {
		return
	}
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(time.Hour)
		spec.MaxVoters, spec.MaxWeight = 2, 3
		p := n.Request(spec)
		heavy := func(serial uint32) []byte {
			return must(p.Make(organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Serial: serial, Weight: 2}), []voting.Answer{{0}})).Data
		}
		must(voting.New(n.Client).Cast(n.Context(), heavy(0)))
		tooHeavy := heavy(1)
		for range spec.MaxVoters + intake.MaxRows { // which are all the refusals that the log takes
			_, err := voting.New(n.Client).Cast(n.Context(), tooHeavy)
			refusedAs(t, err, api.Reason_REASON_OVER_WEIGHT)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if _, err := voting.New(besideAHolder(t, n, p)).Cast(ctx, tooHeavy); api.ReasonOf(err) != api.Reason_REASON_OVER_WEIGHT {
			t.Errorf("beside a liar, the voter is told: %v", err)
		}
	})
}
