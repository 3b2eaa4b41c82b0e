package transport

import (
	"bytes"
	"crypto/rand"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// A recordingConn keeps what is written to it, or fails with err.
type recordingConn struct {
	net.Conn

	mu     sync.Mutex
	sizes  []int
	data   []byte
	err    error
	closed bool
}

func (c *recordingConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	c.sizes, c.data = append(c.sizes, len(p)), append(c.data, p...)
	return len(p), nil
}

func (c *recordingConn) Close() error {
	c.closed = true
	return nil
}

func TestGatheringKeepsEveryByteInOrder(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		wire := new(recordingConn)
		conn := &gatheringConn{Conn: wire}
		sizes := slices.Concat(slices.Repeat([]int{30, 40, 1 << 10}, 300), []int{maxGathered, 30, 2 * maxGathered, 40})
		sent := make([]byte, 1<<20)
		rand.Read(sent)
		rest := sent
		for _, size := range sizes {
			record := slices.Clone(rest[:size])
			if n, err := conn.Write(record); n != size || err != nil {
				t.Fatalf("wrote %d of %d bytes: %v", n, size, err)
			}
			rest = rest[size:]
			clear(record) // TLS uses its buffer again
		}
		synctest.Wait()
		if !bytes.Equal(wire.data, sent[:len(sent)-len(rest)]) {
			t.Error("the bytes have changed, or some wait for a timer")
		}
		if len(wire.sizes) > len(sizes)/10 || slices.Max(wire.sizes) > 2*maxGathered {
			t.Errorf("%d records went in writes of %v", len(sizes), wire.sizes)
		}
	})
}

func TestADeadlineEndsAWriteThatIsHeldUp(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	conn := &gatheringConn{Conn: near}
	conn.Write([]byte("never read"))
	far.Read(make([]byte, 1))
	conn.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
	if _, err := conn.Write([]byte("next")); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the next write got %v", err)
	}
}

func TestLostRecordEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broken := errors.New("broken")
		wire := &recordingConn{err: broken}
		conn := &gatheringConn{Conn: wire}
		conn.Write([]byte("first"))
		synctest.Wait()
		wire.err = nil
		if _, err := conn.Write([]byte("next")); !errors.Is(err, broken) || len(wire.data) > 0 || !wire.closed {
			t.Errorf("the next write got %v, %d bytes were sent, and closed is %v", err, len(wire.data), wire.closed)
		}
	})
}
