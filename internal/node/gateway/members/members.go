// Package members is a gateway's end of the streams that operators open to it.
// Over them a [Hub] has batches certified, and a [Reader] fetches them back.
package members

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// maxLookups is how many new keys are asked about at a time.
	maxLookups = 32
	// retryPause follows a failure to accept a connection, or to look up a key.
	retryPause = 200 * time.Millisecond
)

// Config is a hub's settings. Only Identity is required.
type Config struct {
	Identity ed25519.PrivateKey
	// Address, if set, is the only one that operators may have dialled. Anybody can
	// request a poll that lists this gateway's key at an address of their own, pass
	// the connections on, and stall them. Such a stream must not replace the true one.
	Address string
	// Known reports whether a key is that of an operator or a gateway. Until it has,
	// that key's stream may be closed to make room for another, and a call of its own ends it.
	Known func(ctx context.Context, key ed25519.PublicKey) (bool, error)
	// Strangers holds connections until their keys are known, and Members from then on.
	Strangers, Members *limit.Budget
	// Changed is told when an operator gains or loses its stream. It must not
	// wait, nor call the hub.
	Changed func(operator ed25519.PublicKey, connected bool)
}

// A Hub holds the latest stream of each operator. It is safe for concurrent use.
type Hub struct {
	config   Config
	acceptor *stream.Acceptor
	lookups  chan struct{}

	mu     sync.Mutex
	guests map[string]*guest // by key
}

// A guest is one connection.
type guest struct {
	*limit.Conn
	stream *stream.Stream // nil until it has said hello
	// admitted is done once its key is known.
	admitted context.Context
	admit    func()
}

// Connections returns the usual budgets. That of strangers has room for all the
// operators of a large network to dial at once.
func Connections() (strangers, members *limit.Budget) {
	return limit.NewBudget(4096, 4096), limit.NewBudget(16384, 16384)
}

// New returns a hub that has no streams until it is told to Serve.
func New(config Config) *Hub {
	if config.Changed == nil {
		config.Changed = func(ed25519.PublicKey, bool) {}
	}
	if config.Strangers == nil {
		config.Strangers, config.Members = Connections()
	}
	return &Hub{
		config: config, acceptor: stream.NewAcceptor(config.Identity),
		lookups: make(chan struct{}, maxLookups), guests: map[string]*guest{},
	}
}

// Serve takes streams until ctx ends, and then closes them and the listener. The
// handlers get only the calls of keys that are known.
func (h *Hub) Serve(ctx context.Context, listener net.Listener, handlers stream.Handlers) {
	listener = limit.Listen(stream.Listen(listener), h.config.Strangers)
	var guests sync.WaitGroup
	defer guests.Wait()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			slog.Warn("cannot take an operator's connection", "err", err)
			sleep.For(ctx, retryPause)
		default:
			guests.Go(func() { h.host(ctx, h.newGuest(conn.(*limit.Conn)), handlers) })
		}
	}
}

func (h *Hub) newGuest(conn *limit.Conn) *guest {
	admitted, done := context.WithCancel(context.Background())
	g := &guest{Conn: conn, admitted: admitted}
	g.admit = sync.OnceFunc(func() {
		conn.Keep(h.config.Members, limit.Key(g.stream.Peer()))
		done()
	})
	return g
}

func (h *Hub) host(ctx context.Context, g *guest, handlers stream.Handlers) {
	ctx, dismiss := context.WithCancel(ctx)
	defer dismiss()
	g.OnClose(dismiss)
	context.AfterFunc(ctx, func() { g.Close() })
	defer h.part(g)

	s, dialled, err := h.acceptor.Accept(g.Conn)
	if err != nil || (h.config.Address != "" && dialled != h.config.Address) {
		slog.Debug("turned a connection away", "from", g.RemoteAddr(), "dialled", dialled, "err", err)
		return
	}
	h.join(g, s)
	go h.isKnown(ctx, g)
	context.AfterFunc(ctx, s.Close)
	s.VetCalls(func() bool { return h.isKnown(ctx, g) })
	s.Serve(handlers)
}

func (h *Hub) join(g *guest, s *stream.Stream) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if earlier := h.guests[string(s.Peer())]; earlier != nil {
		earlier.stream.Close()
	}
	g.stream, h.guests[string(s.Peer())] = s, g
	h.config.Changed(s.Peer(), true)
}

func (h *Hub) part(g *guest) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if g.stream != nil && h.guests[string(g.stream.Peer())] == g {
		delete(h.guests, string(g.stream.Peer()))
		h.config.Changed(g.stream.Peer(), false)
	}
}

// isKnown looks a key up unless it has been admitted. A "no" is never remembered: an
// operator may register later, and a new gateway may dial before this one has the settings that name it.
func (h *Hub) isKnown(ctx context.Context, g *guest) bool {
	if g.admitted.Err() == nil && h.config.Known != nil {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.admitted, cancel)()
		h.lookUp(ctx, g)
	}
	return g.admitted.Err() != nil
}

func (h *Hub) lookUp(ctx context.Context, g *guest) {
	select {
	case h.lookups <- struct{}{}:
		defer func() { <-h.lookups }()
	case <-ctx.Done():
		return
	}
	for {
		known, err := h.config.Known(ctx, g.stream.Peer())
		if known {
			g.admit()
		}
		if err == nil || sleep.For(ctx, retryPause) != nil {
			return
		}
	}
}

// Stream returns the stream of an operator that the ledger names, or fails with the reason Unavailable.
func (h *Hub) Stream(operator ed25519.PublicKey) (*stream.Stream, error) {
	h.mu.Lock()
	g := h.guests[string(operator)]
	h.mu.Unlock()
	if g == nil {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "operator %.4x… has no stream to this gateway", []byte(operator))
	}
	g.admit()
	return g.stream, nil
}

// Connected reports whether an operator has a stream. It may be paused, or cut off.
func (h *Hub) Connected(operator ed25519.PublicKey) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.guests[string(operator)] != nil
}

// Len returns the number of streams.
func (h *Hub) Len() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.guests)
}

// Certify is [stream.Stream.Certify] on a member's stream, and fails at once if
// it has none. It does not check the signature.
func (h *Hub) Certify(ctx context.Context, operator ed25519.PublicKey, job uint64, ballots [][]byte) (signature []byte, err error) {
	s, err := h.Stream(operator)
	if err != nil {
		return nil, err
	}
	return s.Certify(ctx, job, ballots)
}
