package casting

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// mostPages are read at once.
const mostPages = 8

// earlierRows reads who voted before this run, so that the ledger need not be asked about every voter for as long as their poll lasts.
// It reads a page at most for each such question. A poll with a million rows and few voters to come is thus never read whole.
type earlierRows struct {
	env  *env
	desk *desk
	turn atomic.Uint64

	mu sync.Mutex
	// reading has the polls of which a page is on its way.
	reading map[uint64]bool
}

func newEarlierRows(e *env, d *desk) *earlierRows {
	return &earlierRows{env: e, desk: d, reading: map[uint64]bool{}}
}

// readOn sends for a poll's next page, if it has one. It never waits, and may come to nothing.
func (r *earlierRows) readOn(record *api.Job) {
	r.mu.Lock()
	defer r.mu.Unlock()
	read := r.desk.earlierRows(record.Id)
	// A poll that was carried over from version 2 has ballots that are in no row.
	if read.All || record.Carried != nil || r.reading[record.Id] || len(r.reading) >= mostPages {
		return
	}
	r.reading[record.Id] = true
	go func() {
		if serials, after, err := r.page(record.Id, read.Next); err == nil {
			r.desk.takeEarlierRows(record.Id, serials, after)
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.reading, record.Id)
	}()
}

// page joins those of Q replicas. Each row is proved, but until the seal nothing proves that none is left out.
// The desk knows the poll before any replica is asked, so it is told of every row that they lack.
func (r *earlierRows) page(id, from uint64) (serials []uint32, after awaited.RowsRead, err error) {
	ctx, cancel := context.WithTimeout(r.env.ctx, intake.V)
	defer cancel()
	k, request := r.env.keepers(), &api.ListRowsRequest{Job: id, FromLeaf: from}
	pool, quorum, answers := k.Relayed.Pool, k.Era.Network.Signers, 0
	after.All = true
	err = hedge.Run(ctx, hedge.Call[[]evidence.ProvedRow]{
		Peers: pool.From(r.turn.Add(1)), Health: pool.Health, Want: quorum, Patience: r.env.Alive,
		Ask: func(ctx context.Context, replica int) ([]evidence.ProvedRow, error) {
			response, err := k.Relayed.ListRows(hedge.Pin(ctx, replica), request)
			if err != nil {
				return nil, err
			}
			return r.env.Network.Rows(request, response)
		},
		Weigh: func(_ int, rows []evidence.ProvedRow, err error) hedge.Verdict {
			if err != nil {
				return hedge.Drop
			}
			for _, row := range rows {
				if row.Turn == 0 {
					serials = append(serials, row.Serial)
				}
			}
			// A page that reaches further than another full one may have left out what follows that.
			if next, more := evidence.AfterPage(from, rows); more && (after.All || next < after.Next) {
				after = awaited.RowsRead{Next: next}
			}
			if answers++; answers < quorum {
				return hedge.Keep
			}
			return hedge.Done
		},
	})
	return serials, after, err
}

func (d *desk) earlierRows(id uint64) awaited.RowsRead {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.core.EarlierRows(id)
}

func (d *desk) takeEarlierRows(id uint64, serials []uint32, after awaited.RowsRead) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.core.TakeEarlierRows(id, serials, after)
}
