package ledgerclient

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// maxAddresses leaves room for each replica to tell of another.
const maxAddresses = 2 + genesis.MaxReplicas

// A route is the addresses at which one replica may be. What the others report
// only adds to them. Connections are pinned to the replica's key, so a false
// address can but fail, and a failure moves on to the next.
type route struct {
	http.RoundTripper
	// move is told of the address to use from now on.
	move func(address string)

	mu sync.Mutex
	// The first of the addresses is from the genesis or the settings. It is never
	// dropped, and nor is the last that answered.
	addresses         []string
	current, answered string
}

func (r *route) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.RoundTripper.RoundTrip(request)
	switch address := request.URL.Host; {
	case err == nil:
		r.mu.Lock()
		r.answered = address
		r.mu.Unlock()
	case !errors.Is(request.Context().Err(), context.Canceled):
		r.leave(address)
	}
	return response, err
}

// CloseIdleConnections is for [http.Client.CloseIdleConnections].
func (r *route) CloseIdleConnections() {
	(&http.Client{Transport: r.RoundTripper}).CloseIdleConnections()
}

// leave moves on from an address, unless that has been done.
func (r *route) leave(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if address == r.current && len(r.addresses) > 1 {
		r.current = r.addresses[(slices.Index(r.addresses, address)+1)%len(r.addresses)]
		r.move(r.current)
	}
}

// add returns the address in use, and whether the new one is new.
func (r *route) add(address string) (current string, added bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !isAddress(address) || slices.Contains(r.addresses, address) {
		return r.current, false
	}
	if len(r.addresses) == maxAddresses {
		oldest := 1 + slices.IndexFunc(r.addresses[1:], func(a string) bool { return a != r.current && a != r.answered })
		r.addresses = slices.Delete(r.addresses, oldest, oldest+1)
	}
	r.addresses = append(r.addresses, address)
	return r.current, true
}

// isAddress holds for what a request will name exactly, so that its failure is put down to it.
func isAddress(address string) bool {
	parsed, err := url.Parse("https://" + address)
	return err == nil && parsed.Host == address && parsed.Port() != "" && len(address) <= 255
}

func (c *Client) noteAddresses(addresses []string) {
	if len(addresses) != len(c.routes) {
		return
	}
	for i, r := range c.routes {
		if r == nil {
			continue
		}
		// An address that has gone silent may never fail outright.
		current, added := r.add(addresses[i])
		if added && c.Pool.Down(i) == nil {
			r.leave(current)
		}
	}
}
