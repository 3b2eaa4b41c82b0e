package transport

import (
	"crypto/ed25519"
	"errors"
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// The machine takes the first message and then loses its power. The caller sends nothing more, so
// it would not hear of the machine's return, and it makes no other connection meanwhile.
func TestAHandshakeDoesNotWaitForAMachineThatHasGone(t *testing.T) {
	t.Parallel()
	public, _, _ := ed25519.GenerateKey(nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	called := make(chan error, 1)
	go func() {
		_, err := Dialer{}.Client(public).Get("https://" + listener.Addr().String())
		called <- err
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	conn.Read(make([]byte, 1))
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	})
	if err != nil {
		bugtest.Lack(t, "socket filters")
	}
	if err := <-called; !errors.Is(err, unix.ETIMEDOUT) {
		t.Errorf("the call ended with %v, and not because the machine was silent", err)
	}
}
