package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// A replica that had thousands of handshakes to make could not finish its peers', and its
// callers gave theirs up after 5 s and began again.
func TestHandshakesWaitTheirTurnButForAPeers(t *testing.T) {
	t.Parallel()
	public, identity, _ := ed25519.GenerateKey(nil)
	server := NewServer(http.NotFoundHandler(), identity)
	waiting, turn := make(chan struct{}, 1), make(chan struct{})
	QueueHandshakes(server, func(context.Context, *limit.Conn) error {
		waiting <- struct{}{}
		<-turn
		return nil
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go Serve(t.Context(), server, limit.Listen(listener, limit.NewBudget(8, 8)))
	call := func(d Dialer) error {
		client := d.Client(public)
		defer client.CloseIdleConnections()
		response, err := client.Get("https://" + listener.Addr().String())
		if err == nil {
			response.Body.Close()
		}
		return err
	}

	called := make(chan error)
	go func() { called <- call(Dialer{}) }()
	<-waiting
	if err := call(Dialer{Peer: true}); err != nil {
		t.Errorf("a peer: %v", err)
	}
	time.Sleep(headerTimeout + time.Second)
	close(turn)
	if err := <-called; err != nil {
		t.Errorf("the caller that waited: %v", err)
	}
}

// Those that skip the queue take the processors from all that wait in it.
func TestOnlyAFewHandshakesSkipTheQueueAsPeers(t *testing.T) {
	t.Parallel()
	public, identity, _ := ed25519.GenerateKey(nil)
	server := NewServer(http.NotFoundHandler(), identity)
	var queued atomic.Bool
	QueueHandshakes(server, func(context.Context, *limit.Conn) error {
		queued.Store(true)
		return nil
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	const flood = 1000
	go Serve(t.Context(), server, limit.Listen(listener, limit.NewBudget(flood, flood)))
	config := ClientTLS(public, nil)
	config.ServerName = peerName
	for made := 0; !queued.Load(); made++ {
		conn, err := tls.Dial("tcp", listener.Addr().String(), config)
		if err != nil || made == flood {
			t.Fatalf("a stranger made %d handshakes, and none waited its turn: %v", made, err)
		}
		conn.Close()
	}
}
