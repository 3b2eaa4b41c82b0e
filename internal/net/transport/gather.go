package transport

import (
	"net"
	"sync"
	"time"
)

const (
	// fullRecord is the size on the wire of a TLS 1.3 record with 16 KiB in it.
	fullRecord = 5 + 16<<10 + 1 + 16
	// maxGathered leaves room for an HTTP/2 frame.
	maxGathered = 10 * fullRecord
	// gatherWait is the delay of the rare message that ends with a full record.
	gatherWait = 2 * time.Millisecond
)

var gatherBuffers = sync.Pool{New: func() any { return new([maxGathered]byte) }}

// A gatheringConn lies beneath TLS, which writes each record by itself: a
// system call, and a wake-up at the other end, for every 16 KiB. A full record
// nearly always has another right behind it, so it is held until that comes.
type gatheringConn struct {
	net.Conn

	mu     sync.Mutex
	buffer *[maxGathered]byte // nil while nothing is held
	held   int
	timer  *time.Timer
	err    error // a record has been lost, so no later one may be sent
}

func (c *gatheringConn) Write(record []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(record) > maxGathered-c.held {
		c.flush()
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case c.buffer == nil && len(record) != fullRecord:
		return c.Conn.Write(record)
	case c.buffer == nil:
		c.buffer = gatherBuffers.Get().(*[maxGathered]byte)
		c.timer = time.AfterFunc(gatherWait, c.flushLate)
	}
	c.held += copy(c.buffer[c.held:], record)
	if len(record) != fullRecord {
		if c.flush(); c.err != nil {
			return 0, c.err
		}
	}
	return len(record), nil
}

func (c *gatheringConn) flushLate() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.flush(); c.err != nil {
		c.Conn.Close() // the writer has gone on, and may be waiting for an answer
	}
}

// flush needs c.mu held.
func (c *gatheringConn) flush() {
	if c.buffer == nil {
		return
	}
	c.timer.Stop()
	_, c.err = c.Conn.Write(c.buffer[:c.held])
	gatherBuffers.Put(c.buffer)
	c.buffer, c.held = nil, 0
}
