package replica

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/http"
	"testing"
	"time"
)

// A thinConn sends a MiB in five seconds.
type thinConn struct{ net.Conn }

func (c thinConn) Write(p []byte) (int, error) {
	time.Sleep(5 * time.Second * time.Duration(len(p)) >> 20)
	return c.Conn.Write(p)
}

func thinLinksTo(member int) func(*Config) {
	return func(cfg *Config) {
		newClient, far := cfg.NewClient, cfg.Members[member].Address
		cfg.NewClient = func(peer ed25519.PublicKey) *http.Client {
			client := newClient(peer)
			client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if err == nil && address == far {
					conn = thinConn{conn}
				}
				return conn, err
			}
			return client
		}
	}
}

// One chunk of the log takes longer than a stream may be silent, and than the gate waits for progress.
func TestAReplicaOnAThinLinkCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, thinLinksTo(2))
	c.leader()
	c.stop(2)
	c.write(0, 24, 50_000)
	c.start(2)
	if !c.serves(2, 2*time.Minute) {
		t.Fatalf("it is %s", c.processes[2].Status().Waiting)
	}
	c.check()
}

// On a quick link the chunks grow until they nearly fill a frame.
func TestAReplicaCopiesTheWidestChunks(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.leader()
	c.stop(2)
	c.write(0, 40, 500_000)
	c.start(2)
	if !c.serves(2, 2*time.Minute) {
		t.Fatalf("it is %s", c.processes[2].Status().Waiting)
	}
	c.check()
}
