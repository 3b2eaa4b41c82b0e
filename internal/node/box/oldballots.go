package box

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	oldPollBytes, certificateBytes = 4 << 20, 16 << 20
	// lookUpCost is what a caller's rate is charged for making the box ask the ledger.
	lookUpCost = limit.Bulky
)

// oldBallots keeps the batches that were taken before edition 3, for auditors. It rebuilds them
// from the pieces that operators hand in, and adds them to no total. See docs/old-ballots.md.
type oldBallots struct {
	o     *opening
	life  context.Context
	shelf *store.Shelf
	polls *cache.Cache[uint64, oldPoll]
	pages *cache.Cache[pageOf, []*api.Certificate]
	// writing has the batches that are being added to, many to a lock.
	writing [8]sync.Mutex
	// damaged receives when a part has been set aside.
	damaged chan struct{}
}

type pageOf struct {
	job  uint64
	page uint32
}

// An oldPoll is a proved record, of a poll that takes no more batches.
type oldPoll struct {
	*api.Job
	batches uint32
}

func (p oldPoll) members() int  { return len(p.GetDrawn().GetCommittee()) }
func (p oldPoll) pages() uint32 { return (p.batches + pieces.PageSize - 1) / pieces.PageSize }

func newOldBallots(life context.Context, o *opening) *oldBallots {
	return &oldBallots{
		o: o, life: life, shelf: store.NewShelf(o.cfg.Disk, o.cfg.Dir), damaged: make(chan struct{}, 1),
		polls: cache.New[uint64, oldPoll](oldPollBytes), pages: cache.New[pageOf, []*api.Certificate](certificateBytes),
	}
}

// lookUp returns the context of a question to the ledger, whose answer other callers may be waiting for.
func (b *oldBallots) lookUp(ctx context.Context) (context.Context, context.CancelFunc) {
	limit.Work(ctx, lookUpCost)
	return context.WithTimeout(b.life, intake.HeldLife)
}

func (b *oldBallots) poll(ctx context.Context, id uint64) (oldPoll, error) {
	if b.o.shard != 0 {
		return oldPoll{}, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "only the first shard keeps old batches")
	}
	return b.polls.Get(ctx, id, func() (p oldPoll, size int, err error) {
		ctx, cancel := b.lookUp(ctx)
		defer cancel()
		switch p.Job, err = b.o.follower.Record(ctx, id); {
		case err != nil:
		case p.Sealed != nil || p.Final != nil || p.Spec().Version != 0:
			p.batches = p.Turnout.GetBatches()
		case p.Carried == nil:
			err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "poll %d has yet to enter edition 3", id)
		default: // no milestone counts them yet
			p.batches, err = ledgerclient.Agreed(ctx, b.o.ledger, func(ctx context.Context) (uint32, error) {
				response, err := b.o.ledger.GetJob(ctx, &api.GetJobRequest{Id: id})
				return response.GetJob().GetTurnout().GetBatches(), err
			}, func(batches uint32) uint32 { return batches })
		}
		return p, proto.Size(p.Job), err
	})
}

func (b *oldBallots) certificate(ctx context.Context, p oldPoll, batch uint32) (*api.Certificate, error) {
	if batch >= p.batches {
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "poll %d has no batch %d", p.Id, batch)
	}
	place := batch % pieces.PageSize
	page, err := b.pages.Get(ctx, pageOf{p.Id, batch / pieces.PageSize}, func() (page []*api.Certificate, size int, err error) {
		ctx, cancel := b.lookUp(ctx)
		defer cancel()
		from := batch - place
		count := min(pieces.PageSize, p.batches-from)
		if page, err = b.o.ledger.Certificates(ctx, b.o.network, p.Id, from, count); err == nil && len(page) < int(count) {
			err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger does not list all the batches of poll %d", p.Id)
		}
		for _, certificate := range page {
			size += 2 * proto.Size(certificate)
		}
		return page, size, err
	})
	if err != nil {
		return nil, err
	}
	return page[place], nil
}

// keptUntil returns when a poll's retention ends, in milliseconds of ledger time.
func (b *oldBallots) keptUntil(record *api.Job) int64 {
	if record.Final == nil {
		return math.MaxInt64
	}
	return record.Final.TimeMs + b.o.cfg.Genesis.RetentionMs
}

// outlived may rest on the replicas' clocks, since it deletes nothing.
func (b *oldBallots) outlived(record *api.Job) bool {
	return b.o.ledger.KnowsTime() && b.o.ledger.Now().UnixMilli() > b.keptUntil(record)
}

// checkRoom stops well short of the box's own reserve, so that old ballots never keep new ones out.
func (b *oldBallots) checkRoom() error {
	return b.o.checkFree(func(tenth, reserve uint64) uint64 { return tenth + reserve/2 })
}

// takePiece returns nil once a true piece, or its whole batch, is synced.
func (b *oldBallots) takePiece(ctx context.Context, p oldPoll, batch uint32, piece []byte) error {
	certificate, err := b.certificate(ctx, p, batch)
	if err != nil {
		return err
	}
	seat := pieces.SeatOf(certificate.GetPiecesRoot(), p.members(), piece)
	if seat == 0 {
		return api.Refuse(api.Reason_REASON_MALFORMED, "that is no piece of batch %d of poll %d", batch, p.Id)
	}
	return b.add(p, batch, func(kept pieces.Seats) error {
		if kept.Has(seat) {
			return nil
		}
		held, threshold := map[int][]byte{seat: piece}, int(p.Spec().Threshold)
		for other := range kept.All() {
			if kept.Len()+1 < pieces.Needed(threshold) {
				break
			}
			if data, err := b.read(store.Part{Job: p.Id, Batch: batch, Seat: other}); err == nil {
				held[other] = data
			} else if !errors.Is(err, store.ErrLacking) {
				return err
			}
		}
		if ballots, err := pieces.Rebuild(held, p.members(), threshold); err == nil && pieces.Matches(ballots, certificate) {
			return b.putWhole(p, batch, ballots, kept)
		}
		return b.shelf.Put(store.Part{Job: p.Id, Batch: batch, Seat: seat}, piece)
	})
}

// takeBallots is takePiece for a batch that another box has rebuilt.
func (b *oldBallots) takeBallots(ctx context.Context, p oldPoll, batch uint32, ballots [][]byte) error {
	certificate, err := b.certificate(ctx, p, batch)
	if err != nil {
		return err
	}
	if !pieces.Matches(ballots, certificate) {
		return api.Refuse(api.Reason_REASON_MALFORMED, "those are not the ballots of batch %d of poll %d", batch, p.Id)
	}
	return b.add(p, batch, func(kept pieces.Seats) error { return b.putWhole(p, batch, ballots, kept) })
}

// add calls write with the pieces that are kept of a batch, unless it is whole.
func (b *oldBallots) add(p oldPoll, batch uint32, write func(kept pieces.Seats) error) error {
	lock := &b.writing[(p.Id+uint64(batch))%uint64(len(b.writing))]
	lock.Lock()
	defer lock.Unlock()
	kept, err := b.shelf.Page(p.Id, batch/pieces.PageSize)
	if err == nil && !kept[batch].Has(store.Whole) {
		if err = b.checkRoom(); err == nil {
			err = write(kept[batch])
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errShelf, err)
	}
	return nil
}

// errShelf tells this box's own trouble from that of a box that it fetches from.
var errShelf = errors.New("the ballot box cannot keep old ballots")

func (b *oldBallots) putWhole(p oldPoll, batch uint32, ballots [][]byte, spent pieces.Seats) error {
	data, err := proto.Marshal(&api.FetchBatchResponse{Ballots: ballots})
	if err == nil {
		err = b.shelf.Put(store.Part{Job: p.Id, Batch: batch, Seat: store.Whole}, data)
	}
	for seat := range spent.All() {
		if err == nil {
			err = b.shelf.Drop(store.Part{Job: p.Id, Batch: batch, Seat: seat})
		}
	}
	return err
}

// read takes a damaged part for one that is lacking, and has it fetched again.
func (b *oldBallots) read(part store.Part) ([]byte, error) {
	data, err := b.shelf.Get(part)
	if errors.Is(err, store.ErrDamaged) {
		b.o.log.Warn("a stored ballot is damaged", "error", err)
		b.o.metrics.oldDamaged.Inc()
		sleep.Wake(b.damaged)
		return nil, store.ErrLacking
	}
	return data, err
}
