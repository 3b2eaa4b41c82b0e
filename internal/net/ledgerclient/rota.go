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
	recent []int // where the last turns - 1 began
}

// NewRota returns one that goes through so many replicas.
func (c *Client) NewRota(turns int) *Rota { return &Rota{client: c, turns: turns} }

// Next makes a call begin at a replica that had none of the last few, however the client's home has moved. That may
// be a suspect: the only fit one may be a liar. While the ledger is swamped the call is sent nowhere else.
func (r *Rota) Next(ctx context.Context) context.Context {
	r.mu.Lock()
	defer r.mu.Unlock()
	order := r.client.Pool.Order(ctx)
	next := order[max(0, slices.IndexFunc(order, func(i int) bool { return !slices.Contains(r.recent, i) }))]
	r.recent = append(r.recent, next)
	r.recent = r.recent[max(0, len(r.recent)-(r.turns-1)):]
	if r.client.Pool.Swamped() {
		return hedge.Pin(ctx, next)
	}
	return hedge.InsistOn(ctx, next)
}
