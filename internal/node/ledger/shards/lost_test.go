package shards_test

import (
	"context"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestAResultIsReadWithoutAllButOneOfAQuorumOfBoxes(t *testing.T) {
	faults := map[string]func(*bubble.Network, []*bubble.Node){
		"dead":    func(_ *bubble.Network, boxes []*bubble.Node) { each(boxes, (*bubble.Node).Kill) },
		"cut off": func(n *bubble.Network, boxes []*bubble.Node) { n.Net.Cut(hostsOf(boxes)...) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := bubble.Config{Replicas: 4, Shards: 1, Genesis: func(g *genesis.Genesis) { g.Edition, g.Signers = genesis.FifthEdition, 3 }}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				p := vote(n.Request(n.Spec(12 * time.Second)))
				wantCounts(t, p.Result().Counts)
				order := boxclient.Carriers(p.ID, len(n.Boxes))
				fault(n, []*bubble.Node{n.Boxes[order[0]], n.Boxes[order[1]]})

				ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
				defer cancel()
				result, err := observing.New(n.Client).Result(ctx, p.ID)
				if err != nil {
					t.Fatal(err)
				}
				wantCounts(t, result.Counts)
			})
		})
	}
}
