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
