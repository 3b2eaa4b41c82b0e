package casting

// A change from another device needs the one ballot that it replaces. A call to the boxes for each would hold a
// gateway to mostDownloads changes a round trip. So whoever gets a turn also fetches for those who are waiting.

import (
	"container/list"
	"context"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// parents fetches single ballots, many to a call. It is safe for concurrent use.
type parents struct {
	turns *limit.Lane

	mu sync.Mutex
	// unasked has, oldest first, each *want that no call has been made for.
	unasked map[*boxclient.Shard]*list.List
}

// A want is one request's wait for its ballot.
type want struct {
	row *api.Row
	// ctx ends when the ballot has come, or its caller has gone.
	ctx    context.Context
	end    context.CancelFunc
	ballot atomic.Pointer[[]byte]
	place  *list.Element
}

func newParents(turns *limit.Lane) *parents {
	return &parents{turns: turns, unasked: map[*boxclient.Shard]*list.List{}}
}

// fetch returns a well-formed row's ballot. It keeps its own place in the lane
// until that has come, so nothing in another's call can delay it, or give it an error.
func (p *parents) fetch(ctx context.Context, shard *boxclient.Shard, row *api.Row) ([]byte, error) {
	w := &want{row: row}
	w.ctx, w.end = context.WithCancel(ctx)
	defer w.end()
	p.add(shard, w)
	leave, err := p.turns.Enter(w.ctx)
	if p.remove(shard, w); err == nil {
		ended := make(chan error, 1)
		go func() {
			defer leave()
			ended <- fetchFor(shard, p.withOthers(shard, w))
		}()
		select {
		case err = <-ended:
		case <-w.ctx.Done():
			err = errNoParent
		}
	}
	if ballot := w.ballot.Load(); ballot != nil {
		return *ballot, nil
	}
	return nil, err
}

var errNoParent = api.Refuse(api.Reason_REASON_UNAVAILABLE, "no box gave this ballot in time")

func (p *parents) add(shard *boxclient.Shard, w *want) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unasked[shard] == nil {
		p.unasked[shard] = list.New()
	}
	w.place = p.unasked[shard].PushBack(w)
}

func (p *parents) remove(shard *boxclient.Shard, w *want) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if line := p.unasked[shard]; line != nil {
		if line.Remove(w.place); line.Len() == 0 {
			delete(p.unasked, shard)
		}
	}
}

// withOthers makes up a call no larger than an auditor's.
func (p *parents) withOthers(shard *boxclient.Shard, first *want) []*want {
	p.mu.Lock()
	defer p.mu.Unlock()
	wants := []*want{first}
	for line := p.unasked[shard]; line != nil && line.Len() > 0 && len(wants) < mostFetched; {
		wants = append(wants, line.Remove(line.Front()).(*want))
	}
	return wants
}

// fetchFor gives each their ballot as it comes. It goes on while any of them waits, and its progress is theirs.
func fetchFor(shard *boxclient.Shard, wants []*want) error {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var rows []*api.Row
	var gone atomic.Int64
	for _, w := range wants {
		rows = append(rows, w.row)
		defer context.AfterFunc(w.ctx, func() {
			if gone.Add(1) == int64(len(wants)) {
				stop()
			}
		})()
	}
	ctx = hedge.OnMove(ctx, func() {
		for _, w := range wants {
			hedge.Moved(w.ctx)
		}
	})
	return shard.FetchEach(ctx, rows, func(place int, ballot []byte) {
		wants[place].ballot.Store(&ballot)
		wants[place].end()
	})
}
