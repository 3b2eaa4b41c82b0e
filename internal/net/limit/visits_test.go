//go:build unix

package limit

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2/hpack"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/siding"
)

// framed returns the start of a connection of HTTP/2 that has so many stubs, and then requests to any other paths.
func framed(stubs int, others ...string) []byte {
	const typeData, typeHeaders, endsStream, endsHeaders = 0, 1, 1, 4
	sent := []byte(siding.Preface)
	for i, path := range append(slices.Repeat([]string{"/stub"}, stubs), others...) {
		var block bytes.Buffer
		headers := hpack.NewEncoder(&block)
		headers.WriteField(hpack.HeaderField{Name: ":method", Value: "POST"})
		headers.WriteField(hpack.HeaderField{Name: ":path", Value: path})
		sent = append(append(sent, 0, 0, byte(block.Len()), typeHeaders, endsHeaders, 0, 0, 0, byte(2*i+1)), block.Bytes()...)
		sent = append(sent, 0, 0, 1, typeData, endsStream, 0, 0, 0, byte(2*i+1), 'x')
	}
	return sent
}

// withStubs returns a proxy's connection whose preface has been read. It has been sent what [framed] gives.
func withStubs(t *testing.T, stubs int, aheadOfOthers int64, others ...string) (*Input, *Conn) {
	input, proxy, conn := connectToACrowd(t)
	t.Cleanup(func() { conn.Close() })
	input.Stubs, input.idle = &siding.Rule{Path: "/stub", MaxBody: 100, IsMoot: func([]byte) bool { return false }}, func() bool { return false }
	input.ahead.Store(aheadOfOthers)
	conn.reader.preface = siding.Preface
	if _, err := proxy.Write(framed(stubs, others...)); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadFull(conn, make([]byte, len(siding.Preface))); err != nil {
		t.Fatal(err)
	}
	return input, conn
}

func waitUntil(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("it never came about that %s", what)
		}
	}
}

func TestAnUploadWaitsForOnlyOneTurnOfAnotherConnectionsStubs(t *testing.T) {
	input, conn := withStubs(t, readsPerVisit, 0)
	queue := input.queue
	waitUntil(t, "no timer looks", func() (stalled bool) {
		queue.mu.Lock()
		defer queue.mu.Unlock()
		stalled, queue.looking = !queue.looking, true
		return stalled
	})
	upload := input.join(conn.caller, inOrder)
	var reads atomic.Int64
	go func() {
		for range readsPerVisit {
			conn.Read(make([]byte, 1))
			reads.Add(1)
		}
	}()
	defer func() { go queue.look() }()
	for isCalled := false; !isCalled; {
		waitUntil(t, "both connections wait", func() bool { return queue.Waiting() == 2 })
		queue.mu.Lock()
		queue.call(1)
		queue.mu.Unlock()
		select {
		case <-upload:
			isCalled = true
		default:
		}
		if reads.Load() > readsPerTurn {
			t.Fatalf("stubs have had %d reads, and the upload still waits", reads.Load())
		}
	}
}

func TestStubsAreSetAsideBeyondWhatOtherConnectionsMayReadAhead(t *testing.T) {
	const stubs, leastEach = 100, 200
	input, _ := withStubs(t, stubs, mostAhead)
	waitUntil(t, "all are read", func() bool { return input.ahead.Load() >= mostAhead+stubs*leastEach })
}

func TestBugAnUploadWaitsBehindStubsOnceTheirMemoryIsFull(t *testing.T) {
	if bugtest.Open(t, `\d+ stubs were read before the upload`) {
		return
	}
	const stubs = 100
	_, conn := withStubs(t, stubs, mostSorted, "/cast")
	var read []byte
	for buffer := make([]byte, 1<<10); !bytes.Contains(read, []byte("/cast")); time.Sleep(time.Millisecond) {
		n, err := conn.Read(buffer)
		if err != nil {
			t.Fatal(err)
		}
		read = append(read, buffer[:n]...)
	}
	if before := bytes.Count(read, []byte("/stub")); before > stubs/2 {
		t.Errorf("%d stubs were read before the upload", before)
	}
}
