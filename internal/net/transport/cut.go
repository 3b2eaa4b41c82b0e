package transport

// The kernel waits twice as long each time that it sends lost data again. After a cut of 15 s its next try is ten
// seconds off, and every call queues behind that data. So such a connection is closed, and the next call dials anew.
// TCP_USER_TIMEOUT would also end one whose server is only paused, or whose link has a long queue.

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// callResends in a row take 3 s on a quick path, and longer on a slow one.
	callResends = 4
	// lookAfter is the time between looks at a connection, while anything that it has sent is unacknowledged.
	lookAfter = 500 * time.Millisecond
	// A connection whose upload has gone on for slowUpload is kept for longestWait, which outlasts the kernel's seventh resend.
	slowUpload, longestWait = 2 * time.Second, 30 * time.Second
)

// A watchedConn closes itself once its path loses all that is sent. An idle one has no timer.
type watchedConn struct {
	quietConn
	watching atomic.Bool
	writing  atomic.Int32
	written  atomic.Uint64

	mu     sync.Mutex
	upload upload
}

func (c *watchedConn) Write(p []byte) (int, error) {
	c.writing.Add(1)
	defer c.writing.Add(-1)
	c.written.Add(uint64(len(p)))
	c.watch()
	return c.quietConn.Write(p)
}

func (c *watchedConn) watch() {
	if !c.watching.Swap(true) {
		time.AfterFunc(lookAfter, c.look)
	}
}

func (c *watchedConn) look() {
	c.watching.Store(false)
	writing := c.writing.Load() > 0
	c.mu.Lock()
	defer c.mu.Unlock()
	state := stateOf(c.TCPConn)
	worthWaiting := c.upload.note(time.Now(), c.written.Load(), state.acknowledged)
	switch {
	case state.resends >= callResends && !worthWaiting:
		c.SetLinger(0)
		c.Close()
	case state.pending || writing:
		c.watch()
	}
}

// A sendState is what the kernel knows of a connection's way out.
type sendState struct {
	// pending is set if the other machine has not acknowledged all, and resends is how often in a row that has been sent again.
	pending      bool
	resends      int
	acknowledged uint64 // bytes
}

// An upload is a time in which a connection has never caught up with what was written. A quick one does between any two looks.
type upload struct {
	began, moved          time.Time
	written, acknowledged uint64
}

// note reports whether a close would throw away a slow upload that may yet go on.
func (u *upload) note(now time.Time, written, acknowledged uint64) (worthWaiting bool) {
	if acknowledged >= u.written {
		u.began = now
	}
	if acknowledged > u.acknowledged {
		u.moved = now
	}
	u.written, u.acknowledged = written, acknowledged
	return u.moved.Sub(u.began) >= slowUpload && now.Sub(u.moved) < longestWait
}
