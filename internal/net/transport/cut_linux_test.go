package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// firstConn passes on the first connection that it accepts.
type firstConn struct {
	net.Listener
	first chan net.Conn
}

func (l firstConn) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	select {
	case l.first <- conn:
	default:
	}
	return conn, err
}

// The old connection's packets are lost, as they are to a kernel that will not send them again for many seconds.
func TestCallsWaitOnAConnectionThatACutHasBackedOff(t *testing.T) {
	t.Parallel()
	public, private, _ := ed25519.GenerateKey(nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	accepted := make(chan net.Conn, 1)
	go Serve(t.Context(), NewServer(http.NotFoundHandler(), private), firstConn{listener, accepted})
	client := Dialer{}.Client(public)
	defer client.CloseIdleConnections()
	// HTTP/2's own pings would give the connection up after 30 s.
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	call := func() error {
		request, _ := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+listener.Addr().String(), nil)
		_, err := client.Do(request)
		return err
	}
	if err := call(); err != nil {
		t.Fatal(err)
	}
	raw, _ := (<-accepted).(*net.TCPConn).SyscallConn()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	if err != nil {
		bugtest.Lack(t, "socket filters")
	}
	for call() != nil {
		if ctx.Err() != nil {
			t.Fatal("no call has got through")
		}
	}
}

// A paused server's kernel acknowledges until its window is full, and so does the proxy of a slow link.
func TestAConnectionOutlastsAServerThatDoesNotRead(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := Dialer{}.dial(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.SetWriteDeadline(time.Now().Add(6 * time.Second))
	for err == nil {
		_, err = conn.Write(make([]byte, 1<<20))
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error(err)
	}
}
