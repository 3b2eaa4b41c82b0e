package limit

import (
	"net"
	"sync"
	"time"
)

// deadlines are a connection's. They are for a caller who is slow, so its waits for a turn put them off.
// Otherwise a crowd's handshakes would each be worked out, and then fail for having waited.
type deadlines struct {
	mu          sync.Mutex
	read, write time.Time
}

// SetDeadline implements [net.Conn].
func (c *Conn) SetDeadline(t time.Time) error {
	c.deadlines.mu.Lock()
	defer c.deadlines.mu.Unlock()
	c.deadlines.read, c.deadlines.write = t, t
	return c.Conn.SetDeadline(t)
}

// SetReadDeadline implements [net.Conn].
func (c *Conn) SetReadDeadline(t time.Time) error {
	c.deadlines.mu.Lock()
	defer c.deadlines.mu.Unlock()
	c.deadlines.read = t
	return c.Conn.SetReadDeadline(t)
}

// SetWriteDeadline implements [net.Conn].
func (c *Conn) SetWriteDeadline(t time.Time) error {
	c.deadlines.mu.Lock()
	defer c.deadlines.mu.Unlock()
	c.deadlines.write = t
	return c.Conn.SetWriteDeadline(t)
}

// pause returns what to call once a wait is over. A deadline that had passed, or that is set meanwhile, stays.
func (d *deadlines) pause(conn net.Conn) (resume func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	began, read, write := time.Now(), d.read, d.write
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		waited := time.Since(began)
		if d.read.Equal(read) && read.After(began) {
			d.read = read.Add(waited)
			conn.SetReadDeadline(d.read)
		}
		if d.write.Equal(write) && write.After(began) {
			d.write = write.Add(waited)
			conn.SetWriteDeadline(d.write)
		}
	}
}
