package limit

import (
	"net"
	"sync"
	"time"
)

const (
	// A connection is a trunk once it has carried so many requests of HTTP/2, if there are not too many.
	trunkAfter, mostTrunks = 64, 1024
	// A trunk holds up to mostHeld bytes, until the next multiple of holdFor. All trunks so share one waking.
	mostHeld, holdFor = 16 << 10, 5 * time.Millisecond
)

// A trunk is a proxy's connection, which carries many voters. Its reads and writes are buffered,
// since HTTP/2 makes two system calls to read each frame, and two to write each reply.
type trunk struct {
	conn net.Conn
	// Only the connection's reader uses this.
	unread [stride]byte

	mu   sync.Mutex
	held []byte
	err  error // bytes have been lost, so no later ones may be sent
}

// noteShared is told of each request on a connection that can carry many at once.
func (c *Conn) noteShared() {
	if c == nil || c.listener.input == nil || c.trunk.Load() != nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.requests++; c.requests >= trunkAfter && !c.closed && c.trunk.Load() == nil && c.listener.input.trunks.TryAcquire(1) {
		c.trunk.Store(&trunk{conn: c.Conn, held: make([]byte, 0, mostHeld)})
	}
}

// IsShared reports whether the connection has carried more requests than one voter makes.
func (c *Conn) IsShared() bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.requests >= trunkAfter
}

func (c *Conn) send(data []byte) (int, error) {
	t := c.trunk.Load()
	if t == nil {
		return c.Conn.Write(data)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.held)+len(data) > mostHeld {
		t.flush()
	}
	switch {
	case t.err != nil:
		return 0, t.err
	case len(data) > mostHeld:
		return t.conn.Write(data)
	case len(t.held) == 0:
		time.AfterFunc(holdFor-time.Duration(time.Now().UnixNano())%holdFor, t.flushLate)
	}
	t.held = append(t.held, data...)
	return len(data), nil
}

func (t *trunk) flushLate() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.flush()
}

// flush needs t.mu held.
func (t *trunk) flush() {
	if len(t.held) > 0 {
		if _, t.err = t.conn.Write(t.held); t.err != nil {
			t.conn.Close() // the writer may have gone on
		}
		t.held = t.held[:0]
	}
}
