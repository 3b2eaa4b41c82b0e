package ledgerclient

import (
	"context"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

// A Rota is for a call that thousands make again and again, of which one in so many must reach an honest replica.
type Rota struct {
	client *Client
	turns  int

	mu     sync.Mutex
	calls  int
	recent []int // where the last turns - 1 went, while the ledger was swamped
}

// NewRota returns one that goes through so many replicas.
func (c *Client) NewRota(turns int) *Rota { return &Rota{client: c, turns: turns} }

// Next makes a call begin at the next replica. While the ledger is swamped it is sent only there, so that
// is none of the last few, however the client's home has moved, and may be a suspect: the only fit one may be a liar.
func (r *Rota) Next(ctx context.Context) context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	try := r.calls % r.turns
	r.calls++
	if !r.client.Pool.Swamped() {
		r.recent = nil
		return r.client.Elsewhere(ctx, try)
	}
	order := r.client.Pool.Order(ctx)
	next := order[max(0, slices.IndexFunc(order, func(i int) bool { return !slices.Contains(r.recent, i) }))]
	r.recent = append(r.recent, next)
	r.recent = r.recent[max(0, len(r.recent)-(r.turns-1)):]
	return hedge.Pin(ctx, next)
}
