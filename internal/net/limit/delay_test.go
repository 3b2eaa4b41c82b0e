//go:build unix

package limit

import (
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// A crowdedSite is a listener in memory, of a process that gives one turn at each look.
type crowdedSite struct {
	*site
	input    *Input
	listener net.Listener
}

func newCrowdedSite(connections int) *crowdedSite {
	s := &crowdedSite{site: &site{conns: make(chan net.Conn, 1), connections: NewBudget(connections, connections)}}
	s.input = NewInput(&Queue{room: func() int { return 0 }})
	s.input.idle = func() bool { return false }
	s.listener = ListenWith(s.site, s.connections, s.input)
	return s
}

// connect returns the server's end of a connection whose caller has sent a byte.
func (s *crowdedSite) connect(from int) *Conn {
	near, far := net.Pipe()
	s.conns <- connFrom{far, from}
	go near.Write([]byte{0})
	conn, _ := s.listener.Accept()
	return conn.(*Conn)
}

func TestACrowdsWaitCountsOnlyWhileProcessorsAreShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 3000
		s := newCrowdedSite(crowd)
		for _, busy := range []time.Duration{time.Hour, time.Millisecond} {
			for range crowd {
				conn := s.connect(1)
				go func() {
					defer conn.Close()
					conn.Read(make([]byte, 1))
				}()
			}
			time.Sleep((crowd + 2) * lookEvery)
			got, _ := s.input.TakeDelay(busy)
			if want := min(crowd*lookEvery, busy); got != want {
				t.Errorf("busy for %v, the delay is %v; want %v", busy, got, want)
			}
			if again, _ := s.input.TakeDelay(busy); again != 0 {
				t.Errorf("the delay is %v once the crowd has gone", again)
			}
		}
	})
}

func TestAConnectionsOwnBacklogIsADelayOnlyIfItCarriesVoters(t *testing.T) {
	const backlog = 2 * time.Second
	for name, c := range map[string]struct{ kept, proxied, want bool }{
		"a stranger's": {},
		"a voter's":    {kept: true, want: true},
		"a proxy's":    {proxied: true, want: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newCrowdedSite(1)
			s.input.Proxied = c.proxied
			conn := s.connect(1)
			defer conn.Close()
			if c.kept {
				conn.Keep(NewBudget(1, 1), conn.caller)
			}
			go io.Copy(io.Discard, conn.Conn)
			conn.ahead = []chunk{{[]byte{0}, time.Now().Add(-backlog)}}
			conn.Read(make([]byte, 1))
			if delay, _ := s.input.TakeDelay(time.Hour); (delay >= backlog) != c.want || (!c.want && delay > readsPerRequest*lookEvery) {
				t.Errorf("%s connection is %v behind, and the delay is %v", name, backlog, delay)
			}
		})
	}
}

func TestConnectionsThatAreNotAcceptedAreADelay(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux shows a listener's queue")
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	input := NewInput(NewQueue())
	listener := ListenWith(inner, NewBudget(2, 2), input)
	dial := func(want int) {
		conn, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		for began := time.Now(); ; time.Sleep(time.Millisecond) {
			if count, _ := input.delays.queue.Unaccepted(); count == want {
				return
			} else if time.Since(began) > time.Minute {
				t.Fatalf("the queue has %d connections; want %d", count, want)
			}
		}
	}
	const wait = 50 * time.Millisecond
	dial(1)
	input.TakeDelay(0)
	time.Sleep(wait)
	dial(2)
	if delay, _ := input.TakeDelay(0); delay < wait {
		t.Errorf("a connection has waited for %v, and the delay is %v", wait, delay)
	}
	conn, _ := listener.Accept()
	defer conn.Close()
	if delay, _ := input.TakeDelay(0); delay != 0 {
		t.Errorf("the delay is %v, though that connection has been accepted", delay)
	}
}

// crowd has so many connections of one caller wait for their first reads.
func (s *crowdedSite) crowd(size int) {
	for range size {
		conn := s.connect(1)
		go func() {
			defer conn.Close()
			conn.Read(make([]byte, 1))
		}()
	}
	synctest.Wait()
}

// talk returns the server's end of a connection whose caller always has a byte to send.
func (s *crowdedSite) talk() *Conn {
	near, far := net.Pipe()
	s.conns <- connFrom{far, 1}
	go func() {
		for err := error(nil); err == nil; {
			_, err = near.Write([]byte{0})
		}
	}()
	conn, _ := s.listener.Accept()
	return conn.(*Conn)
}

func TestANewcomerHasOneWholeTurnAheadOfACrowdsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 4000
		s := newCrowdedSite(3 * crowd)
		conn := s.talk()
		defer conn.Close()
		s.crowd(crowd)
		read := func(times int) time.Duration {
			began := time.Now()
			for range times {
				if _, err := conn.Read(make([]byte, 1)); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(began)
		}
		came := time.Now()
		time.Sleep(stale)
		conn.SetDeadline(time.Now().Add(crowd * lookEvery / 4))
		if took := read(readsPerVisit); took > 2*readsPerVisit*lookEvery {
			t.Errorf("its first turn took %v", took)
		}
		if oldest := s.input.Oldest(); oldest.After(came) {
			t.Errorf("the crowd has waited for %v, and the input shows %v", time.Since(came), time.Since(oldest))
		}
		if took := read(1); took < crowd*lookEvery/4 {
			t.Errorf("a read after its turn took %v, and so passed the crowd", took)
		}
		read(1) // its deadline has been put off
		time.Sleep(crowd * lookEvery)
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			t.Error("its deadline has been put off by more than its waits")
		}
	})
}

func TestNewcomersLeaveTheBacklogHalfOfTheTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const crowd = 100
		s := newCrowdedSite(10 * crowd)
		s.crowd(crowd)
		time.Sleep(lookEvery / 2)
		later := time.Now()
		for range 2 * crowd {
			s.crowd(2)
			time.Sleep(lookEvery)
		}
		if s.input.through.mu.Lock(); s.input.through.waiting.Front().Value.(time.Time).Before(later) {
			t.Error("some of the first crowd are still waiting")
		}
		s.input.through.mu.Unlock()
		time.Sleep(10 * crowd * lookEvery)
	})
}
