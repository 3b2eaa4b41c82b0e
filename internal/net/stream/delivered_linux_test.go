package stream

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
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
