package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A reporter is a replica that says where each replica is.
type reporter struct {
	apiconnect.UnimplementedLedgerServiceHandler
	town     *town
	identity ed25519.PrivateKey
	stop     func()
	// lie, if set, is what it says of replica 0.
	lie   atomic.Pointer[func() string]
	asked atomic.Int64
}

// A town is three reporters, and a client of theirs.
type town struct {
	*testing.T
	genesis   *genesis.Genesis
	replicas  [3]*reporter
	addresses [3]atomic.Pointer[string]
	client    *Client
}

func (r *reporter) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	r.asked.Add(1)
	id := r.town.genesis.ID()
	status := &api.GetStatusResponse{Network: id[:], Replica: 3, Leader: 3, Open: true}
	for i := range r.town.addresses {
		status.Addresses = append(status.Addresses, *r.town.addresses[i].Load())
	}
	if lie := r.lie.Load(); lie != nil {
		status.Addresses[0] = (*lie)()
	}
	return status, nil
}

func newTown(t *testing.T) *town {
	t.Parallel()
	w := &town{T: t, genesis: genesis.New("test", "toy")}
	for i := range w.replicas {
		key, identity, _ := ed25519.GenerateKey(nil)
		w.replicas[i] = &reporter{town: w, identity: identity}
		w.genesis.Replicas = append(w.genesis.Replicas, genesis.Replica{Key: genesis.Hex(key), Address: w.start(i)})
	}
	w.client = New(w.genesis, Options{})
	t.Cleanup(w.client.Close)
	return w
}

func (w *town) listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		w.Fatal(err)
	}
	w.Cleanup(func() { listener.Close() })
	return listener
}

// start has a replica serve at a new address.
func (w *town) start(replica int) string {
	r, listener := w.replicas[replica], w.listen()
	_, handler := apiconnect.NewLedgerServiceHandler(r)
	server := transport.NewServer(handler, r.identity)
	r.stop = func() { server.Close() }
	w.Cleanup(r.stop)
	w.addresses[replica].Store(new(listener.Addr().String()))
	go server.ServeTLS(listener, "", "")
	return listener.Addr().String()
}

// tunnel returns an address that passes connections on to another.
func (w *town) tunnel(to string) string {
	listener := w.listen()
	pass := func(to, from net.Conn) {
		defer to.Close()
		io.Copy(to, from)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", to); err == nil {
				go pass(far, near)
				go pass(near, far)
			}
		}
	}()
	return listener.Addr().String()
}

// hear asks some replicas for their status until done, and has the client doubt replica 0 all the while.
func (w *town) hear(done func() bool, replicas ...int) {
	for limit := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			w.Fatalf("replica 0 is still called at %s", w.where())
		}
		w.client.Pool.Suspect(0)
		for _, replica := range replicas {
			w.client.status(hedge.Pin(w.Context(), replica))
		}
	}
}

func (w *town) where() string { return strings.TrimPrefix(w.client.Pool.URL(0), "https://") }

func TestAReportedAddressIsOnlyACandidate(t *testing.T) {
	w := newTown(t)
	home := w.where()
	lies := []string{"", "no port", "a/b:1", "127.0.0.1:1", w.listen().Addr().String(), *w.addresses[1].Load()}
	var told atomic.Int64
	w.replicas[1].lie.Store(new(func() string { return lies[told.Add(1)%int64(len(lies))] }))
	w.hear(func() bool { return told.Load() > 100 || w.where() != home }, 1)
	if _, err := w.client.Status(hedge.Pin(t.Context(), 0)); err != nil || w.where() != home {
		t.Fatalf("after false reports: %v, at %s", err, w.where())
	}

	// The liar goes on, always has the last word, and gives itself the honest replica's number.
	w.replicas[0].stop()
	moved := w.start(0)
	w.hear(func() bool { return w.where() == moved }, 2, 1)
	if _, err := w.client.Status(hedge.Pin(t.Context(), 0)); err != nil {
		t.Errorf("after the move: %v", err)
	}
}

// Whoever has the tunnel could stall it at a poll's close.
func TestNoCallGoesThroughALiarsTunnel(t *testing.T) {
	w := newTown(t)
	home, tunnel := w.where(), w.tunnel(w.where())
	w.replicas[1].lie.Store(new(func() string { return tunnel }))
	w.hear(func() bool { return w.replicas[0].asked.Load() >= 2 || w.where() != home }, 1)
	if w.where() != home {
		t.Error("the replica's calls go through the tunnel")
	}
}

// A caller of a gateway chooses the deadline of what is relayed for it.
func TestACallThatFailsMovesNoRoute(t *testing.T) {
	w := newTown(t)
	w.replicas[0].stop()
	moved := w.start(0)
	w.hear(func() bool { return w.where() == moved }, 2)
	for wait := range 100 {
		ctx, cancel := context.WithTimeout(hedge.Pin(t.Context(), 0), time.Duration(wait)*time.Microsecond)
		w.client.GetAccount(ctx, new(api.GetAccountRequest))
		cancel()
		if w.where() != moved {
			t.Fatalf("the replica is now called at %s", w.where())
		}
	}
}

// That is how doctor asks.
func TestAMoveIsKnownAfterOneRound(t *testing.T) {
	w := newTown(t)
	w.replicas[0].stop()
	moved := w.start(0)
	w.client.Status(hedge.Pin(t.Context(), 2))
	w.client.AwaitMoves()
	if w.where() != moved {
		t.Errorf("the replica is called at %s, and is at %s", w.where(), moved)
	}
}

func TestAReplicaIsFollowedFromAnAddressInTheSettings(t *testing.T) {
	w := newTown(t)
	w.client = New(w.genesis, Options{Addresses: []string{w.start(0), "", ""}})
	defer w.client.Close()
	w.replicas[0].stop()
	moved := w.start(0)
	w.hear(func() bool { return w.where() == moved }, 1)
}

func TestAReplicaIsFollowedBackToItsFoundingAddress(t *testing.T) {
	w := newTown(t)
	founding := w.genesis.Replicas[0].Address
	w.client = New(w.genesis, Options{Addresses: []string{w.start(0), "", ""}})
	defer w.client.Close()
	w.client.status(hedge.Pin(w.Context(), 1))
	w.replicas[0].stop()
	w.addresses[0].Store(&founding)
	w.hear(func() bool { return w.where() == founding }, 1)
}
