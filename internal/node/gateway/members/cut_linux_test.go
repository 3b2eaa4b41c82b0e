package members

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// tap passes on the connections that it accepts.
type tap struct {
	net.Listener
	accepted chan net.Conn
}

func (l tap) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}

// The gateway's socket drops all that comes, so it never hears that its batch has arrived. Its kernel would try for a quarter of an hour.
func TestBugAStreamOutlastsACutThatHasBackedItOff(t *testing.T) {
	t.Parallel()
	accepted := make(chan net.Conn, 1)
	f := startWith(t, func(l net.Listener) net.Listener { return tap{l, accepted} })
	f.connect(f.dialer, f.gateway.Address, 'a')
	<-f.changes
	raw, err := (<-accepted).(syscall.Conn).SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	if err != nil {
		bugtest.Lack(t, "socket filters")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Second)
	defer cancel()
	if f.Certify(ctx, f.operator, 1, nil); ctx.Err() != nil {
		t.Error("the gateway still waits on the stream")
	}
}
