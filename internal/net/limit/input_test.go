//go:build unix

package limit

import (
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// connectToACrowd returns both ends of a connection to a process that has no room.
func connectToACrowd(t *testing.T) (*Input, net.Conn, *Conn) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { inner.Close() })
	input := NewInput(&Queue{room: func() int { return 0 }})
	caller, err := net.Dial("tcp", inner.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { caller.Close() })
	accepted, err := ListenWith(inner, NewBudget(1, 1), input).Accept()
	if err != nil {
		t.Fatal(err)
	}
	return input, caller, accepted.(*Conn)
}

func TestBytesAreDatedBeforeTheirTurn(t *testing.T) {
	input, caller, conn := connectToACrowd(t)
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
		first, began := input.join(Remote("192.0.2.1:1"), inOrder), time.Now()
		room.Store(leastCrowd)
		var readers sync.WaitGroup
		for range 4 * leastCrowd {
			readers.Go(func() {
				for range 50 {
					if turn := input.join(Remote("192.0.2.2:1"), inOrder); turn != nil {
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

func TestARequestThatEndsAmongIdleProcessorsHasTurnsGiven(t *testing.T) {
	input, _, conn := connectToACrowd(t)
	defer conn.Close()
	input.idle, input.queue.looking = func() bool { return false }, true // so no timer looks
	turn := input.join(Caller{}, inOrder)
	input.idle, input.queue.room = func() bool { return true }, func() int { return 1 }
	request := httptest.NewRequestWithContext(WithConn(t.Context(), conn), http.MethodGet, "/", nil)
	(&Allowance{Memory: NewBudget(1<<20, 1<<20)}).Serve(httptest.NewRecorder(), request, Caller{}, Route{Serve: Bodiless(http.NotFoundHandler())})
	select {
	case <-turn:
	default:
		t.Error("a connection still waits for its turn")
	}
}

func TestATurnIsGoodForAFewReadsThatFollowAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r reader
		read := func(reads int, apart time.Duration) map[precedence]int {
			turns := map[precedence]int{}
			for range reads {
				if as, needsTurn := r.countRead(); needsTurn {
					turns[as]++
					r.beginTurn()
				}
				time.Sleep(apart)
			}
			return turns
		}
		want := map[precedence]int{newcomer: 1, inOrder: 1, begun: 2*readsPerVisit/readsPerTurn - 2}
		if got := read(2*readsPerVisit, 0); !maps.Equal(got, want) {
			t.Errorf("a busy connection took the turns %v, want %v", got, want)
		}
		want = map[precedence]int{inOrder: 1, begun: readsPerTurn - 1}
		if got := read(readsPerTurn, turnLasts); !maps.Equal(got, want) {
			t.Errorf("one that rests between reads took %v, want %v", got, want)
		}
	})
}

// A gateway clears no poll that closed after its oldest bytes came.
func TestBugAStrangersFloodOverHTTP2PassesForWaitingVoters(t *testing.T) {
	if bugtest.Open(t, `a seal waits for a connection that has had no voter`) {
		return
	}
	const requests = 500
	input, stranger, conn := connectToACrowd(t)
	defer conn.Close()
	request := httptest.NewRequestWithContext(WithConn(t.Context(), conn), http.MethodGet, "/", nil)
	request.ProtoMajor = 2
	pages := &Allowance{Memory: NewBudget(Bulky, Bulky)}
	serve := func() {
		conn.Read(make([]byte, 1))
		pages.Serve(httptest.NewRecorder(), request, conn.caller, Route{Serve: Bodiless(http.NotFoundHandler())})
	}
	stranger.Write(make([]byte, requests+1))
	for range requests {
		serve()
	}
	closes := time.Now()
	time.Sleep(time.Second)
	if serve(); input.Oldest().Before(closes) {
		t.Errorf("a seal waits for a connection that has had no voter in %d requests", requests)
	}
}

// A voter's stub follows the last bytes of their handshake, which may wait for seconds.
func TestBytesThatComeWhileTheirConnectionWaitsAreDatedBeforeItsTurn(t *testing.T) {
	input, caller, conn := connectToACrowd(t)
	input.idle, input.queue.looking = func() bool { return false }, true // so only the test gives turns
	io.WriteString(caller, "1")
	dates := make(chan time.Time, 2)
	go func() {
		for range cap(dates) {
			io.ReadFull(conn, make([]byte, 1))
			dates <- conn.Came()
		}
	}()
	await := func(is func() bool) {
		for began := time.Now(); !is() && time.Since(began) < 10*time.Second; {
			time.Sleep(time.Millisecond)
		}
	}
	await(func() bool { return input.queue.Waiting() > 0 })
	sent := time.Now()
	io.WriteString(caller, "2")
	await(func() bool { return input.ahead.Load() > 0 })
	closes := time.Now()
	time.Sleep(10 * aheadEvery)
	io.WriteString(caller, "3")
	go input.queue.look()
	<-dates
	if came := <-dates; came.Before(sent) || came.After(closes) {
		t.Errorf("a byte is dated %v after it was sent, and its connection had a turn after %v", came.Sub(sent), closes.Sub(sent))
	}
}
