package transport

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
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
	if c.Conn != nil {
		return c.Conn.Write(p)
	}
	return len(p), nil
}

// writes may be asked while a late flush is still to come.
func (c *recordingConn) writes() []int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.sizes)
}

func (c *recordingConn) Close() error {
	c.closed = true
	return nil
}

func TestGatheringKeepsEveryByteInOrder(t *testing.T) {
	const full = fullRecord
	for name, test := range map[string]struct{ records, atOnce, later []int }{
		"short records":         {records: []int{30, 40}, atOnce: []int{30, 40}},
		"a message":             {records: []int{full, full, 30, 40}, atOnce: []int{2*full + 30, 40}},
		"a full last record":    {records: []int{30, full, full}, atOnce: []int{30}, later: []int{2 * full}},
		"more than is gathered": {records: append(slices.Repeat([]int{full}, 11), 30), atOnce: []int{maxGathered, full + 30}},
		"not a record at all":   {records: []int{full, 2 * maxGathered}, atOnce: []int{full, 2 * maxGathered}},
	} {
		synctest.Test(t, func(t *testing.T) {
			wire := new(recordingConn)
			conn := &gatheringConn{Conn: wire}
			var sent []byte
			for _, size := range test.records {
				record := make([]byte, size)
				rand.Read(record)
				sent = append(sent, record...)
				if n, err := conn.Write(record); n != size || err != nil {
					t.Fatalf("%s: wrote %d of %d bytes: %v", name, n, size, err)
				}
				clear(record) // TLS uses its buffer again
			}
			if got := wire.writes(); !slices.Equal(got, test.atOnce) {
				t.Errorf("%s: the writes were %v, want %v", name, got, test.atOnce)
			}
			time.Sleep(gatherWait)
			synctest.Wait()
			if want := slices.Concat(test.atOnce, test.later); !slices.Equal(wire.sizes, want) || !bytes.Equal(wire.data, sent) {
				t.Errorf("%s: in the end the writes were %v, want %v and the same bytes", name, wire.sizes, want)
			}
		})
	}
}

func TestLostRecordEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		broken := errors.New("broken")
		wire := &recordingConn{err: broken}
		conn := &gatheringConn{Conn: wire}
		conn.Write(make([]byte, fullRecord))
		time.Sleep(gatherWait)
		synctest.Wait()
		wire.err = nil
		if _, err := conn.Write([]byte("next")); !errors.Is(err, broken) || len(wire.data) > 0 || !wire.closed {
			t.Errorf("the next write got %v, %d bytes were sent, and closed is %v", err, len(wire.data), wire.closed)
		}
	})
}

// Nothing would break if crypto/tls cut its records otherwise, but nothing would be gathered.
func TestTLSWritesFullRecords(t *testing.T) {
	public, identity, _ := ed25519.GenerateKey(nil)
	near, far := net.Pipe()
	defer near.Close()
	go io.Copy(io.Discard, tls.Server(far, ServerTLS(identity)))
	wire := &recordingConn{Conn: near}
	client := tls.Client(wire, ClientTLS(public, nil))
	if _, err := client.Write(make([]byte, 16<<10)); err != nil {
		t.Fatal(err)
	}
	if last := wire.sizes[len(wire.sizes)-1]; last != fullRecord {
		t.Errorf("a full record has %d bytes, not %d", last, fullRecord)
	}
}
