//go:build unix

package limit

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// A crowdedLobby belongs to a process whose turns come only when the test says.
type crowdedLobby struct {
	*site
	input    *Input
	places   *Budget
	listener net.Listener
}

func runLobby(t *testing.T, places int, test func(*testing.T, *crowdedLobby)) {
	synctest.Test(t, func(t *testing.T) {
		l := &crowdedLobby{site: &site{conns: make(chan net.Conn, 100)}, places: NewBudget(places, places)}
		l.input = NewInput(&Queue{room: func() int { return 0 }, looking: true})
		l.input.idle = func() bool { return false }
		l.listener = ListenWithLobby(l.site, l.places, NewBudget(100, 100), l.input)
		defer l.listener.Close()
		test(t, l)
	})
}

// dial returns the callers' ends.
func (l *crowdedLobby) dial(from ...int) (ends []net.Conn) {
	for _, caller := range from {
		near, far := net.Pipe()
		l.conns <- connFrom{far, caller}
		ends = append(ends, near)
		synctest.Wait()
	}
	return ends
}

func (l *crowdedLobby) wantAdmitted(t *testing.T, from ...int) {
	t.Helper()
	var got []int
	for range from {
		conn, err := l.listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		got = append(got, conn.(*Conn).Conn.(connFrom).from)
		synctest.Wait()
	}
	if !slices.Equal(got, from) {
		t.Errorf("callers were let in as %v; want %v", got, from)
	}
}

func isClosed(end net.Conn) bool { return end.SetDeadline(time.Time{}) != nil }

func TestThoseInsideAreReadBeforeAHandshakeBegins(t *testing.T) {
	runLobby(t, 10, func(t *testing.T, l *crowdedLobby) {
		const inside = 5
		for caller := range inside {
			l.input.join(Key([]byte{byte(caller)}), begun)
		}
		l.dial(1, 2, 3)
		admitted := make(chan net.Conn, 3)
		go func() {
			for conn, err := l.listener.Accept(); err == nil; conn, err = l.listener.Accept() {
				admitted <- conn
			}
		}()
		for turn := 0; turn <= inside+3; turn++ {
			if synctest.Wait(); len(admitted) != max(0, turn-inside) {
				t.Fatalf("after %d turns, %d were let in", turn, len(admitted))
			}
			l.input.queue.mu.Lock()
			l.input.queue.call(1)
			l.input.queue.mu.Unlock()
		}
	})
}

func TestALobbysCallersTakeTurnsAndItsNewestHasEveryOther(t *testing.T) {
	runLobby(t, 10, func(t *testing.T, l *crowdedLobby) {
		l.dial(1, 1, 1, 2, 3)
		time.Sleep(stale)
		l.dial(4)
		l.wantAdmitted(t, 1, 4, 2, 3, 1, 1)
		l.dial(5, 6, 7)
		time.Sleep(stale)
		l.dial(8)
		l.wantAdmitted(t, 5, 8, 6, 7)
	})
}

func TestCallersWhoDialAgainDoNotHideANewcomer(t *testing.T) {
	runLobby(t, 100, func(t *testing.T, l *crowdedLobby) {
		l.dial(1, 2, 3, 4, 5)
		time.Sleep(inOrderUpTo)
		l.input.lobby.Load().newcomers.noteGaveUp(Remote(connFrom{from: 7}.RemoteAddr().String()))
		l.dial(6, 7, 4, 5)
		l.wantAdmitted(t, 1, 6)
	})
}

func TestALobbyHasThePlacesThatAreFreeBehindIt(t *testing.T) {
	runLobby(t, 2, func(t *testing.T, l *crowdedLobby) {
		const behind = 5
		pool := NewBudget(behind, behind)
		l.input.lobby.Load().strangers = pool
		l.places.BorrowFrom(pool)
		l.dial(1, 2, 3, 4, 5, 6, 7, 8, 9)
		for admitted := range behind {
			if l.places.Used() != 2+behind-admitted || pool.Used() != admitted {
				t.Fatalf("with %d let in, %d wait and %d are inside", admitted, l.places.Used(), pool.Used())
			}
			l.listener.Accept()
			synctest.Wait()
		}
	})
}

func TestALongWaitInALobbyFavoursNotThoseWhoAreAboutToGiveUp(t *testing.T) {
	const callers = 90
	runLobby(t, callers, func(t *testing.T, l *crowdedLobby) {
		for caller := range callers {
			l.dial(caller)
		}
		time.Sleep(2 * inOrderUpTo)
		latest := 0
		for range callers / 3 {
			conn, _ := l.listener.Accept()
			latest = max(latest, conn.(*Conn).Conn.(connFrom).from)
		}
		if latest < callers/3 {
			t.Error("only the oldest were let in")
		}
	})
}

func TestALobbyThatIsFullOfDifferentCallersTurnsNobodyAway(t *testing.T) {
	runLobby(t, 2, func(t *testing.T, l *crowdedLobby) {
		ends := l.dial(1, 2, 3, 4, 5)
		time.Sleep(time.Minute)
		if len(l.conns) != 2 || slices.ContainsFunc(ends, isClosed) {
			t.Fatalf("%d connections were left to the kernel, or some were closed", len(l.conns))
		}
		if delay, _ := l.input.TakeDelay(0); delay != time.Minute {
			t.Errorf("the delay is %v", delay)
		}
		for range ends {
			l.listener.Accept()
		}
		if l.places.Used() != 0 || l.input.LobbyWait() != 0 || slices.ContainsFunc(ends, isClosed) {
			t.Errorf("%d places are still held, or some connections were closed", l.places.Used())
		}
	})
}

func TestAFlooderWhoFillsALobbyKeepsNobodyOut(t *testing.T) {
	const places = 2 * fewInLobby
	runLobby(t, places, func(t *testing.T, l *crowdedLobby) {
		flood := l.dial(slices.Repeat([]int{1}, 3*places)...)
		l.dial(2)
		if open := slices.DeleteFunc(flood, isClosed); len(l.conns) > 0 || len(open) != places-1 {
			t.Fatalf("%d connections were left to the kernel, and the flooder has %d", len(l.conns), len(open))
		}
		time.Sleep(stale)
		l.wantAdmitted(t, 1, 2)
	})
}

func TestClosingALobbyClosesThoseWhoWait(t *testing.T) {
	var ends []net.Conn
	runLobby(t, 2, func(t *testing.T, l *crowdedLobby) {
		ends = l.dial(1, 2, 3)
		t.Cleanup(func() {
			if synctest.Wait(); len(slices.DeleteFunc(ends, isClosed)) > 0 {
				t.Error("a connection is still open")
			}
		})
	})
}

// Those who never begin their handshakes fill the pool behind the lobby, from one address, from the voter's own, or from one each.
func TestSilentConnectionsKeepNobodyInALobby(t *testing.T) {
	for _, from := range []func(int) int{func(int) int { return 1 }, func(int) int { return 2 }, func(i int) int { return 10 + i }} {
		runLobby(t, 10, func(t *testing.T, l *crowdedLobby) {
			for i := range 100 {
				l.dial(from(i))
				l.wantAdmitted(t, from(i))
			}
			time.Sleep(stale)
			l.dial(2, 3, 4)
			time.Sleep(stale)
			l.wantAdmitted(t, 2, 4, 3)
			if _, turnedAway := l.input.TakeDelay(time.Minute); turnedAway {
				t.Error("somebody was turned away")
			}
		})
	}
}
