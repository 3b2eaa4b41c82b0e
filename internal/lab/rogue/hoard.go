package rogue

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
)

const hoardSize = 6

// A hoard keeps voters' ballots back, and has members sign them in one batch after
// another until they will store no more of those serials. Then it sends the voters
// away together. An honest gateway's batch of them must still be taken.
type hoard struct {
	*target
	full, spent chan struct{}

	mu      sync.Mutex
	ballots [][]byte
}

func (h *hoard) take(ctx context.Context, data []byte) error {
	h.mu.Lock()
	if len(h.ballots) < hoardSize {
		if h.ballots = append(h.ballots, data); len(h.ballots) == hoardSize {
			close(h.full)
		}
	}
	h.mu.Unlock()
	select {
	case <-h.spent:
	case <-ctx.Done():
	}
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "try another gateway")
}

func serialOf(data []byte) uint32 {
	credential, _ := ballot.Peek(data) // the lab made it
	return credential.Serial
}

func (h *hoard) fillQuotas(ctx context.Context, t *trial.Trial) error {
	defer close(h.spent)
	select {
	case <-h.full:
	case <-ctx.Done():
		return ctx.Err()
	}
	held := slices.SortedFunc(slices.Values(h.ballots), func(a, b []byte) int { return cmp.Compare(serialOf(a), serialOf(b)) })
	var members sync.WaitGroup
	refusals := make([]error, trial.Members)
	for i := range refusals {
		members.Go(func() {
			// Each batch has all but a few of them, so that all run out together.
			for omitted := 0; refusals[i] == nil && omitted < 1<<(hoardSize-1); omitted++ {
				var batch [][]byte
				for place, data := range held {
					if omitted>>place&1 == 0 {
						batch = append(batch, data)
					}
				}
				_, refusals[i] = h.certify(ctx, i+1, batch...)
			}
		})
	}
	members.Wait()
	full := 0
	for _, err := range refusals {
		if refusal, ok := errors.AsType[*api.Refusal](err); ok && refusal.Reason == api.Reason_REASON_OVERLOADED && len(refusal.Serials) > 0 {
			full++
		}
	}
	t.Expect(full == trial.Members, "it shuffles voters' ballots into batch after batch", "%d members stopped storing them", full)
	return nil
}
