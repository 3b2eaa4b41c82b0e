package replica

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"sync"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/peer"
)

// A valve holds up all the bytes to and from one replica, with its connections
// left open. To its peers that is the same as its process being paused.
type valve struct {
	mu   sync.Mutex
	open chan struct{}
}

func newValve() *valve {
	v := &valve{open: make(chan struct{})}
	v.release()
	return v
}

func (v *valve) shut() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.open = make(chan struct{})
}

func (v *valve) release() { close(v.passage()) }

func (v *valve) passage() chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.open
}

type valvedConn struct {
	net.Conn
	valve  *valve
	closed context.Context
	close  func()
}

// wait ends when the connection is closed, as a socket's blocked write does.
func (c valvedConn) wait() {
	select {
	case <-c.valve.passage():
	case <-c.closed.Done():
	}
}

func (c valvedConn) Close() error {
	c.close()
	return c.Conn.Close()
}

func (c valvedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.wait()
	return n, err
}

func (c valvedConn) Write(p []byte) (int, error) {
	c.wait()
	return c.Conn.Write(p)
}

// around puts the valve on every connection to or from a member's first address.
func (v *valve) around(member int) func(*Config) {
	return func(cfg *Config) {
		newClient, paused, own := cfg.NewClient, cfg.Members[member], cfg.Identity
		cfg.NewClient = func(peer ed25519.PublicKey) *http.Client {
			client := newClient(peer)
			client.Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if err == nil && (address == paused.Address || own.Equal(paused.Identity)) {
					closed, cancel := context.WithCancel(context.Background())
					conn = valvedConn{conn, v, closed, cancel}
				}
				return conn, err
			}
			return client
		}
	}
}

func TestPausedReplicaHoldsUpNothingAndCatchesUp(t *testing.T) {
	t.Parallel()
	v := newValve()
	c := newCluster(t, 3, smallLog, v.around(0))
	v.shut()
	blobs := map[Hash][]byte{}
	for range 40 {
		data := randomBytes(530_000)
		hash := c.put(1, data)
		blobs[hash] = data
		c.propose(2, verbKeep, hash[:])
		c.write(1, 1, 14_000)
	}
	// Outlast its sessions, so that nothing reaches it from a queue.
	for _, p := range c.processes[1:] {
		c.eventually("giving up on it", func() error {
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			_, err := p.network.Do(ctx, 0, "GET", "blobs", nil)
			return unless(errors.Is(err, peer.ErrUnreachable), "got %v", err)
		})
	}
	v.release()
	c.check()
	for hash, data := range blobs {
		c.eventually("repair", func() error { return c.holds(0, hash, data) })
	}
}

func TestReplacedProcessStopsWhenItWakes(t *testing.T) {
	t.Parallel()
	v := newValve()
	c := newCluster(t, 3, v.around(2))
	c.write(2, 5, 100)
	v.shut()
	old := c.processes[2]
	cfg := &c.configs[2]
	cfg.Dir, cfg.Address, cfg.NewClient = t.TempDir(), freeAddress(t), transport.Dialer{Identity: c.keys[2]}.Client
	c.start(2)
	c.check()
	v.release()
	<-old.done
	if !errors.Is(old.err, ErrSuperseded) {
		t.Errorf("the old process stopped with %v", old.err)
	}
	c.write(2, 5, 100)
	c.check()
}
