package gateway

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// watchLoad keeps g.ledgerSwamped up to date.
func (g *gateway) watchLoad() {
	for pause := checkEvery; sleep.For(g.ctx, pause) == nil; {
		ctx, cancel := context.WithTimeout(g.ctx, 2*heartbeat)
		g.ledgerSwamped.Store(g.isLedgerSwamped(ctx))
		cancel()
		pause = checkEvery
		if g.ledger.Pool.Swamped() {
			pause = heartbeat
		}
	}
}

// isLedgerSwamped reports whether k replicas say so, or are too slow to answer before ctx ends. The
// gateway then sends only a few batches at a time, so one's word alone could shut voters out at a close.
func (g *gateway) isLedgerSwamped(ctx context.Context) bool {
	if !g.ledger.Pool.Swamped() {
		return false
	}
	replicas := g.ledger.Pool.Len()
	answers := make(chan bool, replicas)
	for replica := range replicas {
		go func() {
			status, err := g.ledger.GetStatus(hedge.Pin(ctx, replica), new(api.GetStatusRequest))
			answers <- status.GetSwamped() || (err != nil && ctx.Err() != nil)
		}()
	}
	wanted := max(g.genesis.Attesters(), 1)
	for left := replicas; wanted > 0 && wanted <= left; left-- {
		if <-answers {
			wanted--
		}
	}
	return wanted == 0
}
