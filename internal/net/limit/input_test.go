//go:build unix

package limit

import (
	"io"
	"net"
	"testing"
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
	if conn.Close(); input.ahead.Load() != 0 {
		t.Errorf("a closed connection holds %d bytes", input.ahead.Load())
	}
}
