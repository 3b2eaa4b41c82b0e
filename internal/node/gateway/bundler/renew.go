package bundler

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// oldestWord leaves a bundle a second to reach the log.
const oldestWord = intake.HeldLife - time.Second

// renew asks again for the words that have aged while a box with a slow disk was awaited. To ask all again would end the same way.
func (at shard) renew(ctx context.Context, s *stored, request *api.StoreRequest) {
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, held := range s.helds {
		if at.Ledger.Now().Sub(time.UnixMilli(held.TimeMs)) < oldestWord {
			continue
		}
		asking.Go(func() {
			if response, _ := at.ask(ctx, held.Keeper, s.digest, request); response.GetHeld() != nil {
				s.helds[i] = response.Held
			}
		})
	}
}
