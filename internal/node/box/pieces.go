package box

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// piecesAtOnce is how many pieces are fetched in the background for open polls. As many more may be for other needs.
const piecesAtOnce = 16

// readFor returns what a fetch gives for a row.
func readFor(from *store.Reader, row *api.Row, bare bool) ([]byte, error) {
	if intake.IsPiece(row.Serial) {
		_, piece, err := from.Read(row, true, nil)
		return piece, err
	}
	data, proof, err := from.Read(row, !bare, nil)
	if err != nil || bare {
		return data, err
	}
	return ballot.Whole(data, proof)
}

func partPieces(wants []store.Want) (ballots, pieces []store.Want) {
	for _, want := range wants {
		if intake.IsPiece(want.Row.Serial) {
			pieces = append(pieces, want)
		} else {
			ballots = append(ballots, want)
		}
	}
	return ballots, pieces
}

// A pieceFetcher gets dealings and shares from the shard's other boxes. Each is worth a call of its own, and has only one at a time.
type pieceFetcher struct {
	o     *opening
	life  context.Context
	peers *boxclient.Shard
	news  chan struct{}

	mu      sync.Mutex
	flights map[rowKey]*flight
}

// A flight is one piece's fetch, from its call until it is stored.
type flight struct {
	// data is set, or is not coming, once fetched is closed. Likewise err, once ended is.
	fetched, ended chan struct{}
	data           []byte
	err            error
}

func newPieceFetcher(life context.Context, o *opening, peers *boxclient.Shard) *pieceFetcher {
	return &pieceFetcher{o: o, life: life, peers: peers, news: make(chan struct{}, 1), flights: map[rowKey]*flight{}}
}

// wake is called when leaves have been read.
func (f *pieceFetcher) wake() {
	if f.o.store.LacksDealings() {
		sleep.Wake(f.news)
	}
}

// keepDealings fetches the open polls' dealings as soon as the log names them. Unasked, it finds those that a read has shown to be damaged.
func (f *pieceFetcher) keepDealings(ctx context.Context) {
	for pause := time.Duration(0); await(ctx, f.o.store.Lacking()) && ctx.Err() == nil; {
		var err error
		if f.o.store.LacksDealings() {
			if err = f.o.checkRoom(1); err == nil {
				err = f.fill(ctx, f.o.store.LackingDealings(), piecesAtOnce)
			}
		}
		if err != nil {
			if pause < intake.W && 2*pause >= intake.W {
				f.o.complain(ctx, "fetching dealings", err)
			}
			pause = min(max(2*pause, f.o.tunables.Retry), intake.W)
			sleep.For(ctx, pause)
			continue
		}
		pause = 0
		select {
		case <-f.news:
		case <-time.After(intake.W):
		case <-ctx.Done():
		}
	}
}

// fillAll is for one of the fetches of what the box owes.
func (f *pieceFetcher) fillAll(ctx context.Context, wants []store.Want) error {
	return f.fill(ctx, wants, piecesAtOnce/fetchesAtOnce)
}

// fill tries once to store each piece. One that nobody gives does not keep it from the rest.
func (f *pieceFetcher) fill(ctx context.Context, wants []store.Want, atOnce int) error {
	var fetches errgroup.Group
	fetches.SetLimit(atOnce)
	for _, want := range wants {
		if ctx.Err() != nil {
			break
		}
		fetches.Go(func() error {
			flight, first := f.board(want.Row)
			if first {
				f.fly(ctx, flight, want.Row, f.o.formerPeers())
			} else if !await(ctx, flight.ended) {
				return nil
			}
			return flight.err
		})
	}
	return cmp.Or(fetches.Wait(), ctx.Err())
}

// get waits neither for a turn nor for a sync.
func (f *pieceFetcher) get(ctx context.Context, row *api.Row) ([]byte, error) {
	flight, first := f.board(row)
	if first {
		// Others may come to wait for it, so it outlasts this caller.
		f.o.users.Go(func() { f.fly(f.life, flight, row, nil) })
	}
	if !await(ctx, flight.fetched) {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no other box has yet given this work of poll %d", row.Job)
	}
	if flight.data == nil {
		<-flight.ended
		return nil, flight.err
	}
	return flight.data, nil
}

// board returns a piece's flight. Its first caller must fly it.
func (f *pieceFetcher) board(row *api.Row) (_ *flight, first bool) {
	k := keyOf(row)
	f.mu.Lock()
	defer f.mu.Unlock()
	if first = f.flights[k] == nil; first {
		f.flights[k] = &flight{fetched: make(chan struct{}), ended: make(chan struct{})}
	}
	return f.flights[k], first
}

// fly gets a piece, and stores it if it is wanted and there is room. It tries the former boxes last, if it is given any.
func (f *pieceFetcher) fly(ctx context.Context, flight *flight, row *api.Row, former *boxclient.Shard) {
	o := f.o
	o.mendsAlone(ctx, row)
	// It may have come meanwhile, and a copy that failed one read may pass the next.
	if flight.data, flight.err = o.store.ReadPiece(row); flight.err != nil {
		flight.data, flight.err = f.ask(ctx, f.peers, row)
	}
	if flight.err != nil && former != nil {
		flight.data, flight.err = f.ask(ctx, former, row)
	}
	close(flight.fetched)
	if _, wanted := o.store.Standing(row); wanted && flight.err == nil {
		if flight.err = o.checkRoom(1); flight.err == nil {
			flight.err = o.store.FillPiece(ctx, store.Piece{Row: row, Data: flight.data})
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.flights, keyOf(row))
	close(flight.ended)
}

func (f *pieceFetcher) ask(ctx context.Context, from *boxclient.Shard, row *api.Row) ([]byte, error) {
	ctx, cancel := hedge.WhileMoving(ctx, f.o.tunables.LongestRetry)
	defer cancel()
	fetched, err := from.Fetch(ctx, []*api.Row{row}, false, f.o.store.Holders(row))
	return fetched[0], err
}
