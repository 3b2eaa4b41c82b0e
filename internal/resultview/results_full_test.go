package resultview

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAVoterWhoOutweighsTheRoomLeftCausesAWarning(t *testing.T) {
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.Edition = genesis.BoxEdition }}, func(t *testing.T, n *bubble.Network) {
		spec := n.Spec(5 * time.Second)
		spec.MaxVoters, spec.MaxWeight = 3, 4
		poll := n.Request(spec)
		for serial := range uint32(3) {
			_, err := poll.VoteWith(organising.New(n.Client).Issue(n.Treasury, poll.ID, serial, uint64(1+serial)), voting.Answer{0})
			if (api.ReasonOf(err) == api.Reason_REASON_OVER_WEIGHT) != (serial == 2) {
				t.Fatalf("the setup went wrong: voter %d gets %v", serial, err)
			}
		}
		if New(poll.Result()).ShutOut == nil {
			t.Error("half of the weight was turned away, and the result does not say so")
		}
	})
}
