package operator

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// offerEvery is the longest pause between two tries at anything that concerns old pieces.
	offerEvery = time.Hour
	// handInTimeout is how long a lot may stand still. longestHandIn is more than
	// the largest takes at the least pace that a box accepts.
	handInTimeout, longestHandIn = 10 * time.Minute, 24 * time.Hour
	// lotBytes is the size at which pieces are sent without waiting for more.
	lotBytes = 256 << 10
)

// handIn returns nil once no box of the first shard wants any of the pieces that versions 2.0 and 2.1 left here.
func (n *node) handIn(ctx context.Context) error {
	boxes := boxclient.New(n.config.Genesis, n.dialer(), n.ledger.Pool.URL)
	defer boxes.Close()
	shard, err := boxes.Shard(0)
	if err != nil {
		return err
	}
	var offers errgroup.Group
	for keeper := uint32(1); int(keeper) <= shard.Keepers(); keeper++ {
		n.metrics.handingIn.Inc()
		offers.Go(func() error {
			defer n.metrics.handingIn.Dec()
			return untilDone(ctx, func() bool {
				err := n.offerAll(ctx, shard.HandIn(keeper))
				if err != nil && ctx.Err() == nil {
					n.log.Warn("cannot yet hand old ballots in; keep running", "keeper", keeper, "error", err)
				}
				return err == nil
			})
		})
	}
	return offers.Wait()
}

// retryPauseSince returns a pause that adds at most a quarter to the time that has passed.
func retryPauseSince(since time.Time) time.Duration {
	pause := min(max(time.Since(since)/4, minRecheck), offerEvery)
	return between(pause/2, pause)
}

func untilDone(ctx context.Context, try func() (done bool)) error {
	for since := time.Now(); !try(); {
		if err := sleep.For(ctx, retryPauseSince(since)); err != nil {
			return err
		}
	}
	return nil
}

// offerAll goes on past a job that fails, so that one bad file keeps back no other.
func (n *node) offerAll(ctx context.Context, box apiconnect.HandInServiceClient) error {
	jobs, err := n.store.Jobs()
	for _, job := range jobs {
		o := &offer{store: n.store, box: box, lot: &api.HandInRequest{Job: job}, offered: map[piecestore.BatchID]bool{}}
		err = cmp.Or(err, o.run(ctx))
	}
	return err
}

// An offer gives one box what it wants of one job's pieces.
type offer struct {
	store *piecestore.Store
	box   apiconnect.HandInServiceClient
	// file is opened only once something is wanted, since that reads all its headers.
	file    *piecestore.Reader
	readErr error
	// offered keeps a box from having one piece sent without end.
	offered map[piecestore.BatchID]bool
	lot     *api.HandInRequest
	size    int
}

func (o *offer) run(ctx context.Context) error {
	for page, more := uint32(0), true; more && page < records.MaxVoters/pieces.PageSize; page++ {
		asking, cancel := context.WithTimeout(ctx, handInTimeout/20)
		list, err := o.box.ListWanted(asking, &api.ListWantedRequest{Job: o.lot.Job, Page: page})
		if cancel(); api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND {
			return nil // the ledger has lost the job
		} else if err != nil {
			return err
		}
		if len(list.Wanted) > pieces.PageSize || list.Members > bfv.MaxMembers {
			return api.Refuse(api.Reason_REASON_MALFORMED, "the box's list of wanted batches is malformed")
		}
		if len(list.Wanted) > 0 && o.file == nil {
			if o.file, err = o.store.Reader(o.lot.Job); err != nil {
				return err
			}
			defer o.file.Close()
		}
		for _, wanted := range list.Wanted {
			if err := o.add(ctx, wanted, int(list.Members)); err != nil {
				return err
			}
		}
		more = list.More
	}
	return cmp.Or(o.send(ctx), o.readErr)
}

func (o *offer) add(ctx context.Context, wanted *api.ListWantedResponse_Batch, members int) error {
	var batch piecestore.BatchID
	if copy(batch[:], wanted.Digest); o.offered[batch] {
		return nil
	}
	held, err := o.file.Pieces(batch)
	o.readErr = cmp.Or(o.readErr, err)
	for _, piece := range held {
		o.offered[batch] = true
		if seat := pieces.SeatOf(wanted.PiecesRoot, members, piece); seat == 0 || pieces.Seats(wanted.Seats).Has(seat) {
			continue
		}
		if o.size+len(piece) > lotBytes || len(o.lot.Pieces) == pieces.PageSize {
			if err := o.send(ctx); err != nil {
				return err
			}
		}
		o.lot.Pieces, o.size = append(o.lot.Pieces, &api.HandInRequest_Piece{Batch: wanted.Number, Data: piece}), o.size+len(piece)
	}
	return nil
}

func (o *offer) send(ctx context.Context) error {
	if len(o.lot.Pieces) == 0 {
		return nil
	}
	ctx, cancel := hedge.WhileMovingUpTo(ctx, handInTimeout, longestHandIn)
	defer cancel()
	for {
		_, err := o.box.HandIn(ctx, o.lot)
		// All operators begin at once, and a round that began again would read the whole file again.
		if api.ReasonOf(err) != api.Reason_REASON_OVERLOADED || sleep.For(ctx, between(minRecheck, 3*minRecheck)) != nil {
			o.lot, o.size = &api.HandInRequest{Job: o.lot.Job}, 0
			return err
		}
	}
}
