package ledger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/node/ledger/leap"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const treasuryFunds = 1_000_000

// These tests mostly wait for ledger time to pass, so even two processors can
// run several at once. A -parallel flag is parsed later, and still counts.
func TestMain(m *testing.M) {
	flag.Set("test.parallel", "8")
	m.Run()
}

func newKey() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	return must(key, err)
}

// A cluster is a network whose replicas run inside the test, on real sockets and disks.
type cluster struct {
	*world
	replicas []*running
	shard    *standIn
	barred   []int // by every replica that starts
}

type running struct {
	dir      string
	listener *sharedListener
	adjust   func(*replica.Config)
	opened   func(*node)
	machine  func() leap.Machine

	metrics *prometheus.Registry
	stop    func()
	ended   chan error
}

func newCluster(t *testing.T, size int, amend func(*genesis.Genesis)) *cluster {
	t.Helper()
	c := foundCluster(t, size, amend)
	for i := range size {
		c.start(i)
	}
	return c
}

// foundCluster starts no replica.
func foundCluster(t *testing.T, size int, amend func(*genesis.Genesis)) *cluster {
	t.Helper()
	treasury, dir := newKey(), t.TempDir()
	g := genesis.New("test", "toy")
	g.Accounts = []genesis.Account{{Key: genesis.Hex(keyfile.Public(treasury)), Balance: treasuryFunds}}
	g.AwayAfterMs = time.Hour.Milliseconds() // a world's members send no heartbeats
	g.MinWindowMs = 100
	if amend != nil {
		amend(g)
	}
	c := new(cluster)
	var addresses []string
	for i := range size {
		listener := listenShared(t)
		addresses = append(addresses, listener.Addr().String())
		c.replicas = append(c.replicas, &running{dir: filepath.Join(dir, fmt.Sprintf("replica-%d", i+1)), listener: listener})
	}
	if err := ceremony.Found(dir, g, addresses); err != nil {
		t.Fatal(err)
	}
	c.world = newWorld(t, g, treasury)
	c.shard = newStandIn(c.world)
	for _, r := range c.replicas {
		c.boxes = append(c.boxes, must(keyfile.Read(filepath.Join(r.dir, "keys", home.IdentityFile))))
	}
	return c
}

// newClusterWithGateway has three replicas and three operators. The world's gateway is the network's, and not each poll's own.
func newClusterWithGateway(t *testing.T) *cluster {
	key := newKey()
	c := newCluster(t, 3, func(g *genesis.Genesis) {
		g.Signers, g.Gateways = 2, []genesis.Gateway{{Key: genesis.Hex(keyfile.Public(key)), URL: "https://127.0.0.1:1"}}
	})
	c.actAsGateway(key)
	c.register(3)
	return c
}

func (c *cluster) start(i int) {
	r := c.replicas[i]
	ctx, cancel := context.WithCancel(context.Background())
	ended, done := make(chan error, 1), make(chan struct{})
	r.metrics, r.ended = prometheus.NewRegistry(), ended
	adjust := r.adjust
	cfg := Config{
		Genesis:           c.genesis,
		KeysDir:           filepath.Join(r.dir, "keys"),
		DataDir:           filepath.Join(r.dir, "data"),
		Barred:            c.barred,
		Box:               c.shard.handler(uint32(i + 1)),
		Listener:          r.listener.lend(),
		Log:               slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
		Metrics:           r.metrics,
		Machine:           r.machine,
		testingOnlyOpened: r.opened,
		testingOnlyAdjust: func(cfg *replica.Config) {
			if cfg.WallClock = c.now; adjust != nil {
				adjust(cfg)
			}
		},
	}
	go func() {
		defer close(done)
		ended <- Run(ctx, cfg)
	}()
	r.stop = sync.OnceFunc(func() {
		cancel()
		<-done
		select {
		case err := <-ended:
			if err != nil && !errors.Is(err, ErrNewEra) {
				c.t.Errorf("replica %d: %v", i+1, err)
			}
		default: // the test has taken the error
		}
	})
	c.t.Cleanup(r.stop)
}

// metric returns the sum of a counter's or gauge's series on one replica.
func (c *cluster) metric(i int, name string) (sum float64) {
	for _, family := range must(c.replicas[i].metrics.Gather()) {
		if family.GetName() == metricPrefix+name {
			for _, m := range family.Metric {
				sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	return sum
}

// A sharedListener keeps its port through a replica's restarts, so that no other
// test can take it. While no replica has it on loan, it hangs up on callers.
type sharedListener struct {
	net.Listener
	mu   sync.Mutex
	loan *loan
}

type loan struct {
	addr   net.Addr
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func listenShared(t *testing.T) *sharedListener {
	l := &sharedListener{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	t.Cleanup(func() { l.Close() })
	l.lend().Close()
	go func() {
		for {
			conn, err := l.Accept()
			if err != nil {
				return
			}
			l.mu.Lock()
			loan := l.loan
			l.mu.Unlock()
			select {
			case loan.conns <- conn:
			case <-loan.closed:
				conn.Close()
			}
		}
	}()
	return l
}

func (l *sharedListener) lend() net.Listener {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.loan = &loan{addr: l.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	return l.loan
}

func (l *loan) Addr() net.Addr { return l.addr }

func (l *loan) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *loan) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

// eventually waits for a condition, for longer than a loaded machine should need.
func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	eventuallyWithin(t, time.Minute, what, holds)
}

func eventuallyWithin(t testing.TB, limit time.Duration, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
