//go:build unix

package limit

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBytesAreDatedBeforeTheirTurn(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	input := NewInput(&Queue{room: func() int { return 0 }})
	caller, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	accepted, err := ListenWith(inner, NewBudget(1, 1), input).Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn := accepted.(*Conn)
	read := func(want string) time.Time {
		t.Helper()
		got := make([]byte, len(want))
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != want {
			t.Fatalf("read %q, %v; want %q", got, err, want)
		}
		return conn.Came()
	}

	io.WriteString(caller, "first second ")
	read("first ")
	between := time.Now()
	time.Sleep(time.Second)
	io.WriteString(caller, "third unread")
	if came, oldest := read("second "), input.Oldest(); came.After(between) || oldest.After(between) {
		t.Errorf("bytes that had come by %v are dated %v, and the oldest %v", between, came, oldest)
	}
	if came := read("third "); came.Sub(between) < time.Second {
		t.Errorf("bytes are dated %v before they were sent", time.Second-came.Sub(between))
	}
	time.Sleep(2 * time.Second)
	answered := time.Now()
	request := httptest.NewRequestWithContext(WithConn(t.Context(), conn), http.MethodGet, "/", nil)
	(&Allowance{Memory: NewBudget(Bulky, Bulky)}).Serve(httptest.NewRecorder(), request, conn.caller, Route{Serve: Bodiless(http.NotFoundHandler())})
	if came, oldest := read("un"), input.Oldest(); came.After(answered) || oldest.Before(answered) {
		t.Errorf("bytes that waited behind their sender's own request until %v are dated %v, and the oldest %v", answered, came, oldest)
	}
	if conn.Close(); input.ahead.Load() != 0 {
		t.Errorf("a closed connection holds %d bytes", input.ahead.Load())
	}
}

func TestAMomentsCrowdDoesNotKeepIdleProcessorsFromReading(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room atomic.Int64
		input := NewInput(&Queue{room: func() int { return int(room.Load()) }})
		input.idle = func() bool { return room.Load() > 0 }
		first, began := input.join(Remote("192.0.2.1:1")), time.Now()
		room.Store(leastCrowd)
		var readers sync.WaitGroup
		for range 4 * leastCrowd {
			readers.Go(func() {
				for range 50 {
					if turn := input.join(Remote("192.0.2.2:1")); turn != nil {
						<-turn
					}
				}
			})
		}
		readers.Wait()
		if <-first; time.Since(began) > lookEvery {
			t.Errorf("reads that take no time took %v", time.Since(began))
		}
		time.Sleep(2 * lookEvery) // for the queue's last look
	})
}
