package gateway

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// The gateway still has voters in line for 256 polls. It has released a later one, and that message was lost.
func TestBugALostReleaseIsNeverSentAgainBehind256HeldPolls(t *testing.T) {
	const last = seal.MaxReleases + 1
	g := &gateway{ctx: t.Context(), genesis: genesis.New("test", "toy"), lines: line.New(line.Config{}), polls: map[uint64]*poll{}}
	g.genesis.Replicas = []genesis.Replica{{Key: make([]byte, ed25519.PublicKeySize)}}
	var awaited []uint64 // sorted, as a replica gives them
	for id := uint64(1); id <= last; id++ {
		g.polls[id], awaited = &poll{id: id, record: &api.Job{Id: id}}, append(awaited, id)
	}
	g.polls[last].release = new(api.Release)
	resent := false
	replica := httptest.NewServer(connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceKeepHoldsProcedure,
		func(_ context.Context, r *api.KeepHoldsRequest) (*api.KeepHoldsResponse, error) {
			resent = resent || len(r.Released) > 0
			return &api.KeepHoldsResponse{Awaited: awaited}, nil
		}))
	defer replica.Close()
	g.ledger = ledgerclient.ViaGateways(g.genesis, []string{replica.URL}, http.DefaultClient)
	g.relayed = g.ledger
	h := &holder{gateway: g, unsent: map[uint64]*api.KeepHoldsRequest_Released{}}
	for range 600 { // five minutes of heartbeats
		h.call(http.DefaultClient, h.take())
	}
	if !resent {
		t.Errorf("the replica asked 600 times for the release of poll %d, and it was never sent", last)
	}
}

// A slowed is an open connection to a replica, on which each way takes two seconds.
type slowed struct{ replica http.Handler }

func (s slowed) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	time.Sleep(2 * time.Second)
	s.replica.ServeHTTP(w, r)
	time.Sleep(2 * time.Second)
	return w.Result(), nil
}

// No new connection is made in time over such a way.
func TestAGatewayWhoseLinkHasSlowedIsStillHeard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastHeard atomic.Pointer[time.Time]
		replica := connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceKeepHoldsProcedure,
			func(context.Context, *api.KeepHoldsRequest) (*api.KeepHoldsResponse, error) {
				if last := lastHeard.Swap(new(time.Now())); last != nil && time.Since(*last) >= seal.LapseAfter {
					t.Errorf("the replica heard nothing for %v", time.Since(*last))
				}
				return new(api.KeepHoldsResponse), nil
			})
		ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
		defer stop()
		g := &gateway{ctx: ctx, genesis: genesis.New("test", "toy"), lines: line.New(line.Config{})}
		g.genesis.Replicas = []genesis.Replica{{Key: make([]byte, ed25519.PublicKeySize)}}
		g.ledger = ledgerclient.ViaGateways(g.genesis, []string{"https://replica"}, http.DefaultClient)
		g.relayed = g.ledger
		h := newHolder(g, 0, transport.Dialer{Proxy: &url.URL{Scheme: "socks5", Host: "127.0.0.1:0"}})
		h.keep(&http.Client{Transport: slowed{replica}}, true)
		h.run()
		time.Sleep(time.Minute) // for the calls under way
		if lastHeard.Load() == nil {
			t.Error("the replica was never called")
		}
	})
}
