package box

import (
	"context"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// askTimeIfShortOfRoom lets retentions end without a leaf to show the time.
// A full shard has every request refused, so none may come until it has made room.
func (o *opening) askTimeIfShortOfRoom(ctx context.Context) {
	fifth := func(tenth, _ uint64) uint64 { return 2 * tenth }
	if o.checkFree(fifth) == nil && o.store.Unwritable() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	times := make([]int64, len(o.era.Network.Replicas))
	var asking sync.WaitGroup
	for replica := range times {
		asking.Go(func() {
			if status, err := o.ledger.Status(hedge.Pin(ctx, replica)); err == nil && ledgerclient.Serving(status) {
				times[replica] = status.TimeMs
			}
		})
	}
	asking.Wait()
	slices.Sort(times)
	o.store.NoteTime(times[len(times)-o.era.Network.Signers]) // the latest that Q have reached, as many as sign a leaf
}
