package ledger

import (
	"context"
	"net/http"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/solitude"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A doorbell drives a [solitude.Watch].
type doorbell struct {
	node *node
	rang atomic.Bool
}

// notingCalls passes over those of the replica's own box, which no cut keeps away.
func (d *doorbell) notingCalls(next http.Handler) http.Handler {
	if len(d.node.genesis.Replicas) > 1 {
		return next
	}
	own := keyfile.Public(d.node.secrets.Identity)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !own.Equal(transport.Caller(r)) {
			d.rang.Store(true)
		}
		next.ServeHTTP(w, r)
	})
}

func (d *doorbell) run(ctx context.Context) {
	n := d.node
	if len(n.genesis.Replicas) > 1 {
		return
	}
	var watch solitude.Watch
	every(ctx, solitude.TickEvery, func() {
		summary := n.state.Summary()
		expected := summary.OpenJobs > 0 && len(n.state.Settings().Gateways) > 0 && n.whyNotServing() == nil
		summon, command := watch.Tick(n.replica.Now(), expected, d.rang.Swap(false))
		if summon {
			n.state.Hub().EndAll(api.Refuse(api.Reason_REASON_UNAVAILABLE, "the replica has heard from nobody; call again"))
		}
		if command != nil {
			ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
			defer cancel()
			n.propose(ctx, command) // or at the next tick
		}
	})
}
