package transport

import (
	"bytes"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// maxGathered has room for two full HTTP/2 frames.
const maxGathered = 2*maxFrame + 1<<10

var gatherBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// A gatheringConn lies beneath TLS and HTTP/2, which write each frame and record by itself. That is a system
// call, and a wake-up at the other end, five times or so for the smallest call. So what is written is held
// until the goroutines that are ready have had their turns. An idle process holds nothing back.
//
// What is held at a close is lost, which HTTP/2 can bear, and HTTP/1.1 cannot.
type gatheringConn struct {
	net.Conn
	direct atomic.Bool // it may be cleared, and never set again

	mu   sync.Mutex
	held *bytes.Buffer // nil unless sendSoon is to come
	err  error         // some bytes have been lost, so no later ones may be sent
}

// Gathering returns a connection, for HTTP/2 alone, that joins small writes.
func Gathering(conn net.Conn) net.Conn { return &gatheringConn{Conn: conn} }

func (c *gatheringConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held != nil && c.held.Len()+len(p) > maxGathered {
		c.send()
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case c.direct.Load() || len(p) > maxGathered:
		return c.Conn.Write(p)
	case c.held == nil:
		c.held = gatherBuffers.Get().(*bytes.Buffer)
		go c.sendSoon()
	}
	return c.held.Write(p)
}

func (c *gatheringConn) sendSoon() {
	runtime.Gosched()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.send(); c.err != nil {
		c.Conn.Close() // the writer has gone on, and may be waiting for an answer
	}
	gatherBuffers.Put(c.held)
	c.held = nil
}

// send needs c.mu held. If it blocks, the deadline of the next write ends it.
func (c *gatheringConn) send() {
	if c.err == nil {
		_, c.err = c.held.WriteTo(c.Conn)
	}
	c.held.Reset()
}

// Gatherable returns a listener whose connections heed [Gather]. Give it to [limit.Listen].
func Gatherable(inner net.Listener) net.Listener { return gatherable{inner} }

type gatherable struct{ net.Listener }

func (l gatherable) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn, err
	}
	c := &gatheringConn{Conn: quietConn{tcp}}
	c.direct.Store(true)
	return c, nil
}

// CloseWrite is for HTTP/1.1, for which nothing is held.
func (c *gatheringConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

// Gather has a request's connection gather its replies from now on. No caller is charged for that memory, so it is not for strangers.
func Gather(r *http.Request) {
	if conn := limit.ConnOf(r.Context()); conn != nil && r.ProtoMajor == 2 {
		if c, ok := conn.Conn.(*gatheringConn); ok {
			c.direct.Store(false)
		}
	}
}
