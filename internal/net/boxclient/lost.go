package boxclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
)

// A LostError says that a box lacks only ballots which the rest of its shard lacks too, so that waiting would not make it level.
type LostError struct {
	// LeaverSilent says that a box of the last era may yet have them.
	LeaverSilent bool
}

func (e *LostError) Error() string {
	if e.LeaverSilent {
		return "the ballot box is catching up on ballots that only a leaver's box may still have"
	}
	return "the ballot box is catching up on ballots that every box has lost"
}

// Reached counts the other boxes that answer before ctx ends.
func (s *Shard) Reached(ctx context.Context) int {
	return s.count(func(b *box) bool {
		_, err := b.GetBoxStatus(ctx, new(api.GetBoxStatusRequest))
		return err == nil
	})
}

// AllLack reports whether every other box answers that it has none of some rows' ballots whole.
func (s *Shard) AllLack(ctx context.Context, rows []*api.Row) bool {
	return len(s.others) == s.count(func(b *box) bool {
		response, _ := b.Fetch(ctx, &api.FetchRequest{Rows: rows})
		return len(response.GetBallots()) == len(rows) && !slices.ContainsFunc(response.Ballots, func(data []byte) bool { return len(data) > 0 })
	})
}

func (s *Shard) count(holds func(*box) bool) int {
	var count atomic.Int64
	var asking sync.WaitGroup
	for _, peer := range s.others {
		asking.Go(func() {
			if holds(s.boxes[peer]) {
				count.Add(1)
			}
		})
	}
	asking.Wait()
	return int(count.Load())
}
