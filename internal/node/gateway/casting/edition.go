package casting

import (
	"context"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// An edition is the latest that is known to have begun. The rules refuse a beat that has fields of a later one.
type edition struct{ begun atomic.Uint32 }

func (e *edition) isAtLeast(number uint32) bool { return e.begun.Load() >= number }

// prove takes the number of one that has begun.
func (e *edition) prove(number uint32) {
	for was := e.begun.Load(); number > was && !e.begun.CompareAndSwap(was, number); {
		was = e.begun.Load()
	}
}

// learnEdition finds out about one that began before this run. It takes Q replicas' word, or a liar could have every beat refused.
func (p *Path) learnEdition(ctx context.Context) {
	for pause := p.env.Beat; !p.env.edition.isAtLeast(rules.LatestEdition); pause = min(2*pause, intake.V) {
		ledger := p.env.keepers().Ledger
		asking, cancel := context.WithTimeout(ctx, intake.W)
		ask := func(ctx context.Context) (*api.GetStatusResponse, error) {
			return ledger.GetStatus(ctx, new(api.GetStatusRequest))
		}
		if status, err := ledgerclient.Agreed(asking, ledger, ask, (*api.GetStatusResponse).GetEdition); err == nil {
			p.env.edition.prove(status.Edition)
		}
		if cancel(); sleep.For(ctx, pause) != nil {
			return
		}
	}
}
