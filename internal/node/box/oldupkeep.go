package box

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
)

// oldUpkeep gets the old batches that this box lacks from the shard's others, and deletes those past their retention.
type oldUpkeep struct {
	*oldBallots
	peers *boxclient.Shard
	// behind is set from when the box knows of an old poll, until it has all that Q - 1 others can give.
	behind atomic.Bool
	// missing is how many batches the last round left lacking.
	missing atomic.Int64
}

func newOldUpkeep(old *oldBallots, peers *boxclient.Shard) *oldUpkeep {
	u := &oldUpkeep{oldBallots: old, peers: peers}
	jobs, err := u.shelf.Jobs()
	u.behind.Store(len(jobs) > 0 || err != nil)
	return u
}

// note takes a poll's first batch in the log. It must come before the box records that it has read that far.
func (u *oldUpkeep) note(job uint64) {
	u.behind.Store(true)
	if err := u.shelf.Note(job); err != nil {
		u.o.store.StopWriting(err)
	}
}

// run makes rounds less and less often, since nearly all pieces come in soon after the upgrade.
func (u *oldUpkeep) run(ctx context.Context) {
	longest := min(u.o.tunables.OldRest, u.o.cfg.Genesis.Retention())
	for since := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-u.damaged:
			since = time.Now()
		case <-time.After(max(u.o.tunables.TidyEvery, min(time.Since(since)/10, longest))):
		}
		// Until then it may not know of every poll.
		if !u.o.store.Marked() {
			since = time.Now()
			continue
		}
		u.o.complain(ctx, "keeping old ballots", u.round(ctx))
	}
}

// A round is one pass over the shelf.
type round struct {
	*oldUpkeep
	// failed has the keepers whose boxes are asked no more in this round.
	failed map[uint32]bool
	left   int64
}

func (u *oldUpkeep) round(ctx context.Context) error {
	r := &round{oldUpkeep: u, failed: map[uint32]bool{}}
	jobs, err := u.shelf.Jobs()
	for _, job := range jobs {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		err = cmp.Or(err, r.tend(ctx, job))
	}
	u.missing.Store(r.left)
	if err == nil && u.o.store.Unwritable() == nil && (r.left == 0 || u.peers.Keepers()-len(r.failed) >= u.o.era.Network.Signers) {
		u.behind.Store(false)
	}
	return err
}

func (r *round) tend(ctx context.Context, job uint64) error {
	record, err := r.o.follower.Record(ctx, job)
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND:
		return nil // the ledger has lost the poll, so nothing can show that its ballots may go
	case err != nil:
		return err
	case r.o.store.RetentionTime() > max(r.keptUntil(record), r.o.era.LossMs+r.o.cfg.Genesis.RetentionMs):
		return r.shelf.Remove(job)
	case r.outlived(record):
		return nil
	}
	p, err := r.poll(ctx, job)
	for page := range p.pages() {
		restoreErr := r.restorePage(ctx, p, page)
		for keeper := uint32(1); err == nil && int(keeper) <= r.peers.Keepers(); keeper++ {
			if keeper != r.o.keeper && !r.failed[keeper] {
				err = r.copyPage(ctx, keeper, p, page)
			}
		}
		lacking, listErr := r.lacking(p, page)
		r.left, err = r.left+int64(len(lacking)), cmp.Or(err, restoreErr, listErr)
	}
	return err
}

// restorePage takes back the parts that were set aside, and read rightly now.
func (r *round) restorePage(ctx context.Context, p oldPoll, page uint32) error {
	parts, err := r.shelf.Aside(p.Id, page)
	for _, part := range parts {
		switch data, readErr := r.read(part); {
		case readErr != nil:
		case part.Seat == store.Whole:
			err = cmp.Or(err, r.shelf.Restore(part))
		default: // it may be the last that its batch needs
			err = cmp.Or(err, r.takePiece(ctx, p, part.Batch, data))
		}
	}
	return err
}

// copyPage takes all that one other box has of a page, and this one lacks. That box's faults are no error.
func (r *round) copyPage(ctx context.Context, keeper uint32, p oldPoll, page uint32) error {
	lacking, err := r.lacking(p, page)
	if err != nil || len(lacking) == 0 {
		return err
	}
	asking, cancel := hedge.WhileMoving(ctx, r.o.tunables.LongestRetry)
	theirs, err := r.peers.HandIn(keeper).ListWanted(asking, &api.ListWantedRequest{Job: p.Id, Page: page})
	cancel()
	partial := map[uint32]pieces.Seats{}
	for _, batch := range theirs.GetWanted() {
		partial[batch.Number] = pieces.Seats(batch.Seats)
	}
	for _, batch := range lacking {
		seats, isPartial := partial[batch.Number]
		if !isPartial {
			seats = 1 << store.Whole
		}
		for seat := range (seats &^ pieces.Seats(batch.Seats)).All() {
			if err == nil {
				err = r.copyPart(ctx, keeper, p, batch.Number, seat)
			}
		}
	}
	if err != nil && !errors.Is(err, errShelf) {
		r.failed[keeper], err = true, ctx.Err()
	}
	return err
}

func (r *round) copyPart(ctx context.Context, keeper uint32, p oldPoll, batch uint32, seat int) error {
	asking, cancel := hedge.WhileMoving(ctx, r.o.tunables.LongestRetry)
	defer cancel()
	switch response, err := r.peers.HandIn(keeper).FetchBatch(asking, &api.FetchBatchRequest{Job: p.Id, Batch: batch, Seat: uint32(seat)}); {
	case err != nil:
		return err
	case seat == store.Whole:
		return r.takeBallots(ctx, p, batch, response.Ballots)
	default:
		return r.takePiece(ctx, p, batch, response.Piece)
	}
}

// scrub reads every part. pace is told the size of each.
func (b *oldBallots) scrub(ctx context.Context, pace func(bytes int) error) error {
	jobs, err := b.shelf.Jobs()
	for _, job := range jobs {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		p, pollErr := b.poll(ctx, job)
		err = cmp.Or(err, pollErr)
		for page := range p.pages() {
			kept, pageErr := b.shelf.Page(job, page)
			err = cmp.Or(err, pageErr)
			for batch, seats := range kept {
				for seat := range seats.All() {
					data, _ := b.read(store.Part{Job: job, Batch: batch, Seat: seat}) // which has damage mended
					if err := pace(len(data)); err != nil {
						return err
					}
				}
			}
		}
	}
	return err
}
