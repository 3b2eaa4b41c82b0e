package limit

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAFullAcceptQueueIsADelayOnlyWhileProcessorsAreShort(t *testing.T) {
	inner, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer inner.Close()
	raw, _ := inner.SyscallConn()
	raw.Control(func(fd uintptr) { err = unix.Listen(int(fd), 1) })
	if err != nil {
		t.Fatal(err)
	}
	queue := acceptQueueOf(inner)
	for range 2 { // Linux keeps one more than it is asked to
		if _, full := queue.Unaccepted(); full {
			t.Error("a queue that has room is full")
		}
		conn, err := net.Dial("tcp", inner.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	for began, full := time.Now(), false; !full; _, full = queue.Unaccepted() {
		if time.Sleep(time.Millisecond); time.Since(began) > time.Minute {
			t.Fatal("the queue never filled")
		}
	}
	for busy, want := range map[time.Duration]time.Duration{0: 0, time.Hour: redialAfter} {
		input := NewInput(NewQueue())
		ListenWith(inner, NewBudget(1, 1), input)
		if delay, _ := input.TakeDelay(busy); delay != want {
			t.Errorf("busy for %v, the delay is %v; want %v", busy, delay, want)
		}
	}
}
