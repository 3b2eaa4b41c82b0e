package replica

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
)

// A doorstep notes the address that its client was sent to.
type doorstep struct {
	peer    ed25519.PublicKey
	address string
}

func (d *doorstep) RoundTrip(r *http.Request) (*http.Response, error) {
	d.address = r.URL.Host
	return nil, errors.New("connection refused")
}

func TestTheFirstSessionsGetClientsThatHaveAlreadyDialled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cfg := Config{
			Members: []Member{{[]byte("a"), "a:1", false}, {[]byte("b"), "b:1", false}, {[]byte("c"), "c:1", false}},
			NewClient: func(peer ed25519.PublicKey) *http.Client {
				return &http.Client{Transport: &doorstep{peer: peer}}
			},
		}
		newClient := dialEarly(t.Context(), cfg, 0)
		synctest.Wait()
		for _, peer := range cfg.Members[1:] {
			seen := map[*doorstep]bool{}
			for _, want := range []string{peer.Address, peer.Address, ""} {
				d := newClient(peer.Identity).Transport.(*doorstep)
				if !d.peer.Equal(peer.Identity) || d.address != want || seen[d] {
					t.Errorf("client %d for %s is for %s, and has dialled %q", len(seen)+1, peer.Identity, d.peer, d.address)
				}
				seen[d] = true
			}
		}
	})
}
