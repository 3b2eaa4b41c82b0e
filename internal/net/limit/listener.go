package limit

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/siding"
)

const (
	// keptDescriptors are for the disk, and for the connections that a node opens itself.
	keptDescriptors = 2048
	// strangersPerSecond bounds the handshakes of connections that prove nothing. A proxy's are many voters', so those have no bound.
	strangersPerSecond = 2000
)

// FitDescriptors shrinks all of a process's budgets of connections alike, if it may
// not open so many files. It must be called before they are used.
func FitDescriptors(budgets ...*Budget) {
	descriptors := maxDescriptors()
	if descriptors < 2*keptDescriptors {
		slog.Warn("this process may open few files, so it keeps few connections; raise ulimit -n, or its unit's LimitNOFILE", "limit", descriptors)
	}
	fit(descriptors, budgets)
}

func fit(descriptors int, budgets []*Budget) {
	room, wanted := max(descriptors-keptDescriptors, descriptors/2), 0
	for _, b := range budgets {
		wanted += b.size
	}
	for _, b := range budgets {
		b.size = max(1, b.size*min(room, wanted)/wanted)
	}
}

// Listen charges each connection to its address in strangers, until it is closed or
// [Conn.Keep] moves it. A full budget closes an old connection, and never the new one.
func Listen(inner net.Listener, strangers *Budget) net.Listener {
	return ListenWith(inner, strangers, nil)
}

// ListenWith is [Listen] with connections that are read through an [Input]. While some wait for
// their turns, a full budget keeps those, and may turn the new one away. Its budgets must let one caller hold all.
func ListenWith(inner net.Listener, strangers *Budget, input *Input) net.Listener {
	return newListener(inner, strangers, input)
}

func newListener(inner net.Listener, strangers *Budget, input *Input) *listener {
	if input != nil {
		input.delays.watch(acceptQueueOf(inner))
	}
	return &listener{inner, strangers, NewRate(strangersPerSecond, strangersPerSecond), input}
}

type listener struct {
	net.Listener
	strangers  *Budget
	handshakes *Rate
	input      *Input
}

// Accept returns a [*Conn].
func (l *listener) Accept() (net.Conn, error) {
	for {
		c, err := l.take()
		if err != nil {
			return nil, err
		}
		if l.strangers.borrow(); c.move(l.strangers, c.caller) {
			return c, nil
		}
		c.Conn.Close()
	}
}

// take returns the next connection that is within the rate. It has no place yet.
func (l *listener) take() (*Conn, error) {
	for {
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.input != nil {
			l.input.delays.accepted()
		}
		caller := Remote(inner.RemoteAddr().String())
		if isProxys := l.input != nil && l.input.Proxied; !isProxys && l.handshakes.Take(caller, 1) > 0 {
			inner.Close()
			continue
		}
		c := &Conn{Conn: inner, listener: l, caller: caller}
		if l.input != nil {
			c.claim = new(claim)
			c.claim.renew()
		}
		if l.input != nil && l.input.Stubs != nil {
			c.reader.preface = siding.Preface
		}
		return c, nil
	}
}

// A Conn is a connection that is charged to somebody.
type Conn struct {
	net.Conn
	listener *listener
	caller   Caller
	trunk    atomic.Pointer[trunk]
	sorter   atomic.Pointer[siding.Sorter]
	claim    *claim
	// isSecured is set before it is read.
	isSecured bool
	// Only Read uses reader, and only the sorter sortedCame, which dates the last bytes that it has taken.
	reader     reader
	sortedCame time.Time
	deadlines  deadlines

	mu       sync.Mutex
	hold     *Hold
	closed   bool
	onClose  func()
	requests int
	// ahead has been taken from the socket, and awaits Read.
	ahead                       []chunk
	aheadSize                   int
	came, lookedAhead, answered time.Time
}

// Keep moves the connection to a budget of callers that have proved who they are.
// Called again, it notes that the connection is in use.
func (c *Conn) Keep(known *Budget, caller Caller) {
	if c != nil {
		c.move(known, caller)
	}
}

// move leaves the connection where it is if it finds no place.
func (c *Conn) move(to *Budget, caller Caller) (moved bool) {
	c.mu.Lock()
	from := c.hold
	if c.closed || (from != nil && from.budget == to) {
		c.mu.Unlock()
		from.Touch()
		return true
	}
	c.mu.Unlock()

	hold := to.hold(caller, func() { c.Close() }, c.claim)
	moved = c.takePlace(hold)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !moved || c.closed || c.hold != from {
		hold.Release()
		return false
	}
	if c.hold = hold; from != nil {
		from.Release()
	}
	if from != nil && from.budget == c.listener.strangers {
		c.listener.handshakes.Spend(from.caller, -1)
	}
	return true
}

func (c *Conn) takePlace(hold *Hold) bool {
	in := c.listener.input
	if in == nil || !in.keepsWaiting() {
		hold.Seize(1)
		return true
	}
	placed, displaced := hold.squeezeIn()
	if displaced || (!placed && hold.budget == c.listener.strangers) {
		in.delays.turnAway()
	}
	return placed
}

// OnClose has f called once the connection is closed, as it may be to make room for another.
func (c *Conn) OnClose(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.onClose = f
	if c.closed {
		f()
	}
}

// Close gives the connection's place back.
func (c *Conn) Close() error {
	if sorter := c.sorter.Load(); sorter != nil {
		sorter.Close()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed && c.onClose != nil {
		c.onClose()
	}
	if !c.closed && c.trunk.Load() != nil {
		c.listener.input.trunks.Release(1)
	}
	c.closed, c.ahead = true, nil
	c.chargeAhead(-c.aheadSize)
	if c.hold != nil { // it may be evicted as it takes its first place
		c.hold.Release()
	}
	return c.Conn.Close()
}

// CloseWrite lets an HTTP/1.1 server send its refusal before it hangs up on an unread body.
func (c *Conn) CloseWrite() error {
	if tcp, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return tcp.CloseWrite()
	}
	return nil
}

type connKey struct{}

// WithConn is an HTTP server's ConnContext, for the sake of [ConnOf].
func WithConn(ctx context.Context, conn net.Conn) context.Context {
	switch outer := conn.(type) {
	case *tls.Conn:
		conn = outer.NetConn()
	case *secured:
		conn = outer.Conn
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// ConnOf returns the connection that a request came on, or nil, which may be kept too.
func ConnOf(ctx context.Context) *Conn {
	conn, _ := ctx.Value(connKey{}).(*Conn)
	return conn
}
