package casting_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A crowd comes 10 s before a close, and the seal can wait for five minutes. The gateway's link needs some time for Q copies of its ballots.
func TestACrowdIsCountedOverAThinLink(t *testing.T) {
	const voters = 150
	for name, c := range map[string]struct {
		keepers, signers int
		needs            time.Duration
		cut, near        bool // the first box
	}{
		"5 of 7":                    {keepers: 7, signers: 5, needs: 30 * time.Second},
		"a store outlasts V":        {keepers: 4, signers: 3, needs: 100 * time.Second},
		"a box is cut off":          {keepers: 4, signers: 3, needs: 30 * time.Second, cut: true},
		"a near box's word expires": {keepers: 4, signers: 3, needs: 60 * time.Second, near: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := bubble.Config{Replicas: c.keepers, Shards: 1, RoundTrip: roundTrip, Genesis: func(g *genesis.Genesis) { g.Signers, g.Profile = c.signers, "standard" }}
			bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
				spec := n.Spec(12 * time.Second)
				spec.MaxVoters, spec.MaxWeight, spec.DecryptWindowMs = voters, voters, (10 * time.Minute).Milliseconds()
				p, link := n.Request(spec), n.Gateways[0].Host
				needed := voters * c.signers * len(must(p.Make(organising.New(n.Client).Issue(n.Treasury, p.ID, 0, 1), []voting.Answer{{1}})).Data)
				var far []*memnet.Host
				for _, node := range slices.Concat(n.Boxes, n.Replicas) {
					far = append(far, node.Host)
				}
				if c.cut {
					n.Boxes[0].Cut()
				}
				if c.cut || c.near {
					far = far[1:]
				}
				link.SetRate(needed/int(c.needs.Seconds()), far...)

				var sending sync.WaitGroup
				var lost atomic.Int64
				began := time.Now()
				for serial := range uint32(voters) {
					sending.Go(func() {
						if _, err := p.Vote(serial, voting.Answer{1}); err != nil && lost.Add(1) == 1 {
							t.Error(err)
						}
					})
				}
				sending.Wait()
				sent, _ := link.Carried()
				if lost.Load() > 0 || sent > needed*5/4 {
					t.Errorf("after %v, %d of %d voters have no receipt, and the gateway has sent %d bytes where %d would do", time.Since(began), lost.Load(), voters, sent, needed)
				}
			})
		})
	}
}
