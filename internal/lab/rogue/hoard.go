package rogue

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/impostor"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
)

const hoardSize = 6

// A hoard keeps voters' ballots back, and has every box sign for them in one store after another. It bundles
// none, and then sends the voters away together. An honest gateway's store of them must still be taken.
type hoard struct {
	full, spent chan struct{}

	mu      sync.Mutex
	ballots [][]byte
}

func (h *hoard) take(ctx context.Context, cast *casting) error {
	h.mu.Lock()
	if !cast.isStub() && len(h.ballots) < hoardSize {
		if h.ballots = append(h.ballots, cast.Body); len(h.ballots) == hoardSize {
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

func (h *hoard) storeInVain(ctx context.Context, t *trial.Trial, as *impostor.Gateway) error {
	defer close(h.spent)
	select {
	case <-h.full:
	case <-ctx.Done():
		return ctx.Err()
	}
	var stores int
	var err error
	for keeper := range uint32(as.Boxes.Keepers()) {
		for omitted := range 1 << (hoardSize - 1) {
			var some [][]byte
			for place, data := range h.ballots {
				if omitted>>place&1 == 0 {
					some = append(some, data)
				}
			}
			_, failure := as.Store(ctx, keeper+1, some...)
			stores, err = stores+1, cmp.Or(err, failure)
		}
	}
	t.ExpectNo(err, "it shuffles voters' ballots into store after store, and bundles none", fmt.Sprint(stores, " were signed for"))
	return nil
}
