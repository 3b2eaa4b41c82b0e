package limit

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestACallerWhoHasLeftTheLobbyGetsNoHandshake(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	input := NewInput(NewQueue())
	listener := ListenWithLobby(inner, NewBudget(2, 2), NewBudget(2, 2), input)
	defer listener.Close()
	var callers [2]net.Conn
	for i := range callers {
		if callers[i], err = net.Dial("tcp", inner.Addr().String()); err != nil {
			t.Fatal(err)
		}
		defer callers[i].Close()
		io.WriteString(callers[i], "hello")
	}
	callers[0].Close()
	l := input.lobby.Load()
	firstHasLeft := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		first := l.arrivals.Front()
		return first != nil && hasHungUp(first.Value.(guest).conn.Conn)
	}
	for began := time.Now(); input.LobbyWait() < aheadEvery || !firstHasLeft(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the first caller was never seen to leave")
		}
	}
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if got, want := conn.RemoteAddr().String(), callers[1].LocalAddr().String(); got != want {
		t.Errorf("%s was let in; want %s", got, want)
	}
}

func TestAFullLobbyGivesAwayThePlacesOfThoseWhoHaveLeft(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	input := NewInput(NewQueue())
	defer ListenWithLobby(inner, NewBudget(1, 1), NewBudget(1, 1), input).Close()
	l := input.lobby.Load()
	// seated waits until a caller has the lobby's only place, in some state.
	seated := func(caller net.Conn, hungUp bool) {
		t.Helper()
		is := func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			for c := range l.guests {
				return c.RemoteAddr().String() == caller.LocalAddr().String() && hasHungUp(c.Conn) == hungUp
			}
			return false
		}
		for began := time.Now(); !is(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatalf("%v never had the place", caller.LocalAddr())
			}
		}
	}
	for range 2 {
		caller, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		seated(caller, false)
		caller.Close()
		seated(caller, true)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.newcomers.stack) != 1 {
		t.Errorf("a caller who dialled twice was new %d times", len(l.newcomers.stack))
	}
}
