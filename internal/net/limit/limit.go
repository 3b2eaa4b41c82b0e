// Package limit shares a server's room among the addresses that call it, so
// that a few which stall on purpose cannot shut out the rest.
//
// It is no defence against a great many addresses: k greedy ones can leave as
// little as 1/2^k of the room.
package limit

import (
	"net/http"
	"net/netip"
	"sync"

	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A Caller is an address, or for IPv6 all the addresses of one subscriber.
type Caller = netip.Prefix

// CallerAt returns the caller that has an address.
func CallerAt(address netip.Addr) Caller {
	bits := 32
	if address = address.Unmap(); address.Is6() && !address.IsLoopback() {
		bits = 64
	} else if address.Is6() {
		bits = 128
	}
	prefix, _ := address.Prefix(bits) // callers with no address count as one
	return prefix
}

// CallerOf returns the caller at the other end of a request's connection.
func CallerOf(r *http.Request) Caller {
	address, _ := netip.ParseAddrPort(r.RemoteAddr)
	return CallerAt(address.Addr())
}

// A Budget lets no caller hold more than is left for the others. It is safe for
// concurrent use.
type Budget struct {
	mu         sync.Mutex
	size, used int64
	held       map[Caller]int64
}

// New returns a budget of which a lone caller may hold each, and all together
// nearly twice that.
func New(each int64) *Budget { return &Budget{size: 2 * each, held: make(map[Caller]int64)} }

// Take reports whether the caller may have so much more. If so, it must Give it back.
func (b *Budget) Take(caller Caller, amount int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.held[caller]+amount > b.size-b.used-amount {
		return false
	}
	b.held[caller] += amount
	b.used += amount
	return true
}

// Give returns what a caller took.
func (b *Budget) Give(caller Caller, amount int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.used -= amount
	if b.held[caller] -= amount; b.held[caller] == 0 {
		delete(b.held, caller)
	}
}

// Used is what all callers hold now.
func (b *Budget) Used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used
}

// Limit charges one for each request under way, and answers with refusal when a
// caller has had its share.
func (b *Budget) Limit(next http.Handler, callerOf func(*http.Request) Caller, refusal error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := callerOf(r)
		if !b.Take(caller, 1) {
			rpc.Refuse(w, r, refusal)
			return
		}
		defer b.Give(caller, 1)
		next.ServeHTTP(w, r)
	})
}
