package stream

import (
	"cmp"
	"errors"
	"net"
	"sync"
	"sync/atomic"
)

const (
	// gatherSize is what one system call writes. It fits in a processor's cache.
	gatherSize = 256 << 10
	// maxGreeting is ample for a handshake and a hello. TLS itself would let a
	// stranger make us hold forty times as much.
	maxGreeting = 8 << 10
)

var gatherBuffers = sync.Pool{New: func() any { return new([gatherSize]byte) }}

// A socket is the connection beneath TLS.
type socket struct {
	net.Conn
	// received counts bytes rather than frames, so that a slow link is not taken for a silent one.
	received atomic.Int64
	greeted  bool
	// proxied means that the kernel knows only of the proxy's health.
	proxied bool

	mu     sync.Mutex
	buffer *[gatherSize]byte // set only during gather
	held   int
}

func (w *socket) Read(p []byte) (int, error) {
	if !w.greeted && w.received.Load() > maxGreeting {
		return 0, errors.New("stream: the handshake is too long")
	}
	n, err := w.Conn.Read(p)
	w.received.Add(int64(n))
	return n, err
}

// gather sends what write writes in few system calls. Left alone, TLS makes one
// for each record of 16 KiB, and wakes the other end as often.
func (w *socket) gather(write func() error) error {
	buffer := gatherBuffers.Get().(*[gatherSize]byte)
	defer gatherBuffers.Put(buffer)
	w.mu.Lock()
	w.buffer = buffer
	w.mu.Unlock()

	err := write()

	w.mu.Lock()
	defer w.mu.Unlock()
	err = cmp.Or(err, w.flush())
	w.buffer = nil
	return err
}

func (w *socket) Write(record []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.buffer == nil {
		return w.Conn.Write(record)
	}
	if len(record) > gatherSize-w.held {
		err := w.flush()
		if err != nil {
			return 0, err
		}
	}
	w.held += copy(w.buffer[w.held:], record)
	return len(record), nil
}

// flush needs w.mu held.
func (w *socket) flush() error {
	_, err := w.Conn.Write(w.buffer[:w.held])
	w.held = 0
	return err
}
