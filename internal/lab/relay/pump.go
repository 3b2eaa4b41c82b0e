package relay

import (
	"context"
	"iter"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	bufferSize = 256 << 10
	// chunksInFlight bounds what one direction of a delayed link holds.
	chunksInFlight = 256
)

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// pump carries one direction of a link, and drops the link when that ends. Even
// the news of the end does not cross a cut.
func (s *Switch) pump(ctx context.Context, l *link, from, to *net.TCPConn) {
	chunks := read(from)
	if s.oneWay > 0 {
		chunks = delay(ctx, chunks, s.oneWay)
	}
	for chunk := range chunks {
		if !s.passable(ctx, l) {
			return
		}
		// If the far end has gone, keep reading: the other pump ends the link, once
		// it has delivered that end's last words.
		n, _ := to.Write(chunk)
		s.relayed.Add(uint64(n))
	}
	s.passable(ctx, l)
	l.drop()
}

// read yields what arrives on conn; a chunk is valid until the next. It takes a
// buffer only while there are bytes to hold, since thousands of links are idle.
// (io.Copy would splice, but keeps four more files open for each link.)
func read(conn *net.TCPConn) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		raw, err := conn.SyscallConn()
		for more := err == nil; more; {
			var buffer *[bufferSize]byte
			var n int
			raw.Read(func(fd uintptr) (done bool) {
				buffer = buffers.Get().(*[bufferSize]byte)
				if n, err = syscall.Read(int(fd), buffer[:]); n <= 0 {
					buffers.Put(buffer)
				}
				return err != syscall.EAGAIN
			})
			if n <= 0 {
				return
			}
			more = yield(buffer[:n])
			buffers.Put(buffer)
		}
	}
}

// delay yields each chunk, and the end, some time after it came.
func delay(ctx context.Context, chunks iter.Seq[[]byte], by time.Duration) iter.Seq[[]byte] {
	type parcel struct {
		data []byte
		due  time.Time
	}
	return func(yield func([]byte) bool) {
		wire := make(chan parcel, chunksInFlight)
		go func() {
			defer close(wire)
			for chunk := range chunks {
				select {
				case wire <- parcel{slices.Clone(chunk), time.Now().Add(by)}:
				case <-ctx.Done():
					return
				}
			}
			time.Sleep(by)
		}()
		for p := range wire {
			time.Sleep(time.Until(p.due))
			if !yield(p.data) {
				return
			}
		}
	}
}
