package ledger

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A replica is out of the quorum from the moment that it is told to stop.
func TestAStoppingReplicaWaitsForItsCallsAndNotForIdleConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callTakes = 300 * time.Millisecond
		network, identity := memnet.New(10*time.Millisecond), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
		listener, err := network.NewHost().Listen("127.1.0.1:7400")
		if err != nil {
			t.Fatal(err)
		}
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		ended := make(chan error)
		go func() {
			ended <- newLimits().serve(ctx, Config{Listener: listener}, identity, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/last" {
					stop()
					time.Sleep(callTakes)
				}
			}))
		}()
		call := func(from *memnet.Host, path string) {
			client := transport.Dialer{Network: from.Dial}.Client(keyfile.Public(identity))
			t.Cleanup(client.CloseIdleConnections)
			response, err := client.Get("https://127.1.0.1:7400" + path)
			if err != nil {
				t.Fatalf("%s got no answer: %v", path, err)
			}
			response.Body.Close()
		}
		silent := network.NewHost()
		call(silent, "/first")
		network.Cut(silent)
		began := time.Now()
		call(network.NewHost(), "/last")
		if err := <-ended; err != nil || time.Since(began) > 2*callTakes {
			t.Errorf("it ended with %v, after %v of simulated time", err, time.Since(began))
		}
	})
}
