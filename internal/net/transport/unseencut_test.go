package transport

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
)

// The first connection stays silent, as one does that a cut has backed off, and no kernel tells of resends.
func TestBugCallsWaitOnACutConnectionThatTheKernelDoesNotReport(t *testing.T) {
	if bugtest.Open(t, `though a new connection would have served`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const address = "10.0.0.1:1"
		network := memnet.New(20 * time.Millisecond)
		defer network.Close()
		public, private, _ := ed25519.GenerateKey(nil)
		listener, err := network.NewHost().Listen(address)
		if err != nil {
			t.Fatal(err)
		}
		go NewServer(http.NotFoundHandler(), private).ServeTLS(listener, "", "")
		first, later, dialled := network.NewHost(), network.NewHost(), new(atomic.Bool)
		client := Dialer{Network: func(ctx context.Context, address string) (net.Conn, error) {
			if dialled.Swap(true) {
				return later.Dial(ctx, address)
			}
			return first.Dial(ctx, address)
		}}.Client(public)
		client.Timeout = time.Second
		call := func() error {
			_, err := client.Head("https://" + address)
			return err
		}
		if err := call(); err != nil {
			t.Fatal(err)
		}
		network.Cut(first)
		began := time.Now()
		for call() != nil && time.Since(began) < time.Minute {
			time.Sleep(100 * time.Millisecond)
		}
		if waited := time.Since(began); waited > 10*time.Second {
			t.Errorf("calls failed for %v, though a new connection would have served", waited)
		}
	})
}
