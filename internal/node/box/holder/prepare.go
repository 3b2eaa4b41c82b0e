package holder

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// prepareAhead is how long before its close a poll's dealings are added up.
	prepareAhead, prepareEvery = time.Minute, 500 * time.Millisecond
	// drawsAtOnce is how many polls' epoch keys are being read at one time.
	drawsAtOnce = 32
)

// prepareKeys reads the epoch keys of each new committee, which its members are about to ask for. A failure is left to them to meet.
func (h *Holder) prepareKeys(ctx context.Context) {
	var reads errgroup.Group
	reads.SetLimit(drawsAtOnce)
	defer reads.Wait()
	for {
		select {
		case job := <-h.polls.drawn:
			// A box that is catching up reads of draws whose keys are long gone.
			if now, err := h.cfg.Log.NowMs(ctx); err == nil && now < records.KeyedBy(job) {
				reads.Go(func() error {
					_, err := h.verifier.MemberKeys(ctx, job)
					return err
				})
			}
		case <-ctx.Done():
			return
		}
	}
}

// prepareCloses sums the dealings of the polls that will soon close, one at a time, so that at the close only the
// shares are left to check. Every box of the shard does, since a share may come to any.
func (h *Holder) prepareCloses(ctx context.Context) {
	tried := map[uint64]bool{} // once is enough: if the cache is too small for all, more would only churn it
	sleep.Every(ctx, prepareEvery, func(time.Duration) {
		now, err := h.cfg.Log.NowMs(ctx)
		if err != nil {
			return
		}
		closing, still := h.polls.closingBy(now+prepareAhead.Milliseconds()), map[uint64]bool{}
		slices.SortFunc(closing, func(a, b *api.Job) int {
			return cmp.Or(cmp.Compare(a.ClosesMs(), b.ClosesMs()), cmp.Compare(a.Id, b.Id))
		})
		for _, job := range closing {
			if still[job.Id] = true; !tried[job.Id] && now < job.EndsMs() && ctx.Err() == nil && h.polls.isOpen(job.Id) {
				h.verifier.PrepareClose(ctx, job) // the first share tries again
			}
		}
		tried = still
	})
}
