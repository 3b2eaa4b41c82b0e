package stream

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

// The listener stands for a gateway that has no time to shake hands, though its kernel takes connections.
func TestABusyGatewayIsDialledOnce(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	key, identity := newKey()
	link := NewLink(NewDialer(identity, nil, true), &api.Gateway{Key: key, Address: listener.Addr().String()}, nil, func() {})
	link.SetNeed(Closing)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go link.Run(ctx)

	first, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	listener.SetDeadline(time.Now().Add(4 * beat))
	second, err := listener.Accept()
	if err == nil {
		second.Close()
		t.Error("it dialled again while its first handshake was waiting")
	}
}

// A filter that drops every packet makes of a connection what a power cut would.
func TestTheKernelFindsADeadStreamNearAClose(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	key, identity := newKey()
	_, member := newKey()
	link := NewLink(NewDialer(member, nil, true), &api.Gateway{Key: key, Address: listener.Addr().String()}, nil, func() {})
	link.SetNeed(Closing)
	go link.Run(t.Context())
	accept := func() *Stream {
		// Without the probes it would take over two minutes.
		listener.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute))
		conn, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { conn.Close() })
		s, _, err := NewAcceptor(identity).Accept(conn)
		if err != nil {
			t.Fatal(err)
		}
		go s.Serve(nil)
		return s
	}

	cut(t, accept())
	accept()
}

// The operator's socket drops all that comes, so it never hears that its ping has arrived. Its kernel would try for a quarter of an hour.
func TestAnOperatorGivesUpAStreamThatACutHasBackedOff(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	key, identity := newKey()
	_, member := newKey()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			NewAcceptor(identity).Accept(conn)
			<-t.Context().Done()
		}
	}()
	s, err := NewDialer(member, nil, true).Dial(t.Context(), &api.Gateway{Key: key, Address: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	ended := make(chan error, 1)
	go func() { ended <- s.Serve(nil) }()

	cut(t, s)
	s.Hello("")
	select {
	case <-ended:
	case <-time.After(100 * time.Second):
		t.Error("the operator still waits on the stream")
	}
}

// cut has one end of a stream drop every packet that comes.
func cut(t *testing.T, s *Stream) {
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	if !s.socket.control(func(fd int) bool {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll) == nil
	}) {
		bugtest.Lack(t, "socket filters")
	}
}
