package organising_test

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestARequestIsQuotedAgainIfAnotherHasDoubledTheCharge(t *testing.T) {
	bubble.Run(t, bubble.Config{Genesis: func(g *genesis.Genesis) { g.DrawCharge, g.DoublingPolls = 10, 1 }}, func(t *testing.T, n *bubble.Network) {
		var both errgroup.Group
		for range 2 {
			both.Go(func() error {
				spec := n.Spec(time.Hour)
				spec.Fee = 0
				_, err := organising.New(n.Client).Request(n.Context(), n.Treasury, spec)
				return err
			})
		}
		if err := both.Wait(); err != nil {
			t.Error(err)
		}
	})
}
