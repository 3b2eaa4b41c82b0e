// Package admission bounds the memory of the requests that a server has under
// way. Everything that waits inside the ledger belongs to such a request, so
// this bounds every queue behind it, and is where overload gets its name. It also
// keeps requests from taking the processors that consensus needs.
package admission

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

const (
	// overhead is charged for a request's goroutine and buffers.
	overhead = 16 << 10
	// smallSize is as much as one request takes from the budget for small ones.
	// It fits a share, so that a burst of dealings can never crowd those out.
	smallSize = 160 << 10
	// transferTime is how long a peer may take over a body that holds memory.
	transferTime = time.Minute
)

var errOverloaded = api.Refuse(api.Reason_REASON_OVERLOADED, "the replica has too much under way; try again")

// A Gate has one budget for small requests and one for large.
type Gate struct {
	small, large *limit.Budget
	line         *line
	refused      atomic.Uint64
}

// NewGate returns a gate at which one caller may hold so many bytes, and all
// callers together twice as many.
func NewGate(small, large int64) *Gate {
	// The line leaves most of the large budget to responses, and to bodies of no declared length.
	return &Gate{small: limit.New(small), large: limit.New(large), line: newLine(large / 4)}
}

// Used is the number of bytes that requests hold now.
func (g *Gate) Used() int64 { return g.small.Used() + g.large.Used() }

// Refused counts the requests that have been turned away.
func (g *Gate) Refused() uint64 { return g.refused.Load() }

// Wrap charges each request of a unary Connect handler for its body as that is
// read, whatever length it declares, until the handler returns.
func (g *Gate) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := limit.CallerOf(r)
		if r.ContentLength > smallSize {
			done := g.line.wait(r.Context(), caller, r.ContentLength)
			if done == nil {
				g.refused.Add(1)
				rpc.Refuse(w, r, errOverloaded)
				return
			}
			defer done()
		}
		t := &ticket{gate: g, controller: http.NewResponseController(w), caller: caller, budget: g.small}
		defer t.release()
		r = r.WithContext(context.WithValue(r.Context(), ticketKey{}, t))
		r.Body = &meteredBody{r.Body, t}
		next.ServeHTTP(w, r)
	})
}

// ReadWhole goes inside Wrap, for a method whose requests are mostly one large
// field. It pays for a plain body in advance and reads it into a buffer of just
// its size, where Connect would grow one by doubling and then copy the field.
func ReadWhole(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !rpc.IsPlain(r) {
			next.ServeHTTP(w, r)
			return
		}
		data, err := r.Body.(*meteredBody).readWhole(int(r.ContentLength))
		if err != nil {
			rpc.Refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, rpc.Give(r, data))
	})
}

// Reserve charges ctx's request for part of its response. It must be called on
// the handler's own goroutine.
func Reserve(ctx context.Context, bytes int) error {
	t, ok := ctx.Value(ticketKey{}).(*ticket)
	if !ok {
		return nil
	}
	t.controller.SetWriteDeadline(time.Now().Add(transferTime))
	return t.grow(bytes)
}

type ticketKey struct{}

// A ticket is what one request holds.
type ticket struct {
	gate       *Gate
	controller *http.ResponseController
	caller     limit.Caller
	budget     *limit.Budget
	held       int64
}

func (t *ticket) grow(bytes int) error {
	total := max(t.held, overhead) + int64(bytes)
	if total > smallSize && t.budget == t.gate.small {
		t.release()
		t.budget = t.gate.large
	}
	if !t.budget.Take(t.caller, total-t.held) {
		t.release()
		t.gate.refused.Add(1)
		return errOverloaded
	}
	t.held = total
	return nil
}

func (t *ticket) release() {
	t.budget.Give(t.caller, t.held)
	t.held = 0
}

type meteredBody struct {
	io.ReadCloser
	ticket *ticket
}

func (b *meteredBody) Read(p []byte) (int, error) {
	if b.ticket.held == 0 {
		b.ticket.controller.SetReadDeadline(time.Now().Add(transferTime))
	}
	n, err := b.ReadCloser.Read(p)
	if refusal := b.ticket.grow(n); refusal != nil {
		return 0, rpc.Error(refusal) // Connect sends its own errors on unchanged
	}
	return n, err
}

func (b *meteredBody) readWhole(size int) ([]byte, error) {
	b.ticket.controller.SetReadDeadline(time.Now().Add(transferTime))
	if err := b.ticket.grow(size); err != nil {
		return nil, err
	}
	data := make([]byte, size)
	_, err := io.ReadFull(b.ReadCloser, data)
	return data, err
}
