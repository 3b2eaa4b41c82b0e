package transport

// The kernel waits twice as long each time that it sends lost data again. After a cut of 15 s its next try is ten
// seconds off, and every call queues behind that data. So such a connection is closed, and the next call dials anew.
// TCP_USER_TIMEOUT would also end one whose server is only paused, or whose link has a long queue.

import (
	"net"
	"sync/atomic"
	"time"
)

const (
	// callResends in a row take 3 s on a quick path, and longer on a slow one.
	callResends = 4
	// lookAfter is the time between looks at a connection, while anything that it has sent is unacknowledged.
	lookAfter = 500 * time.Millisecond
)

// A watchedConn closes itself once its path loses all that is sent. An idle one has no timer.
type watchedConn struct {
	*net.TCPConn
	mostResends int
	watching    atomic.Bool
	writing     atomic.Int32
}

// CloseWhenCut has a TCP connection closed once the same data has been sent again so many times in a row.
func CloseWhenCut(conn net.Conn, resends int) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		return &watchedConn{TCPConn: tcp, mostResends: resends}
	}
	return conn
}

func (c *watchedConn) Write(p []byte) (int, error) {
	c.writing.Add(1)
	defer c.writing.Add(-1)
	c.watch()
	return c.TCPConn.Write(p)
}

func (c *watchedConn) watch() {
	if !c.watching.Swap(true) {
		time.AfterFunc(lookAfter, c.look)
	}
}

func (c *watchedConn) look() {
	c.watching.Store(false)
	writing := c.writing.Load() > 0
	switch pending, resends := unacknowledged(c.TCPConn); {
	case resends >= c.mostResends:
		c.SetLinger(0)
		c.Close()
	case pending || writing:
		c.watch()
	}
}
