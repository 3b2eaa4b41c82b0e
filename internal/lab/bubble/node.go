package bubble

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A Node is one machine, over all of its restarts.
type Node struct {
	// Index counts the nodes of one kind from 0, and Name from 1.
	Index            int
	Name             string
	KeysDir, DataDir string
	Host             *memnet.Host

	network *Network
	program Program
	log     lastLines
	process atomic.Pointer[Process] // nil while it is stopped
}

// A Program runs a node until ctx ends. Its listeners and connections are closed for it.
type Program func(ctx context.Context, p *Process) error

// A Process is one run of a node, and has what that node's configuration needs.
type Process struct {
	*Node
	Log     *slog.Logger
	Metrics *prometheus.Registry

	token        []byte // from a replica's last process, at a handover
	online       context.Context
	unplug, stop context.CancelFunc
	mayEnd       atomic.Bool
	severed      sync.Once
	ended        chan struct{}
	ready        atomic.Pointer[func() error]
}

// Dial is the node's transport.Network. Goroutines that outlive the process cannot use it.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.online, cancel)()
	return p.Host.Dial(ctx, address)
}

// SetReady takes the check that [Node.Ready] makes.
func (p *Process) SetReady(check func() error) { p.ready.Store(&check) }

// Add adds a stopped node of any kind, on a machine of its own. It does not make its folders.
func (n *Network) Add(kind string, index int, program Program) *Node {
	name := nodeName(kind, index)
	node := &Node{
		Index: index, Name: name, KeysDir: filepath.Join(n.Dir, name, "keys"), DataDir: filepath.Join(n.Dir, name, "data"),
		Host: n.Net.NewHost(), network: n, program: program,
	}
	n.nodes = append(n.nodes, node)
	return node
}

// Identity reads the node's key.
func (n *Node) Identity() (ed25519.PrivateKey, error) {
	return keyfile.Read(identityPath(n.network.Dir, n.Name))
}

// Start starts the node, unless it is running. It does not wait until it is ready.
func (n *Node) Start() { n.start(nil) }

func (n *Node) start(token []byte) {
	p := &Process{Node: n, token: token, Log: slog.New(slog.NewTextHandler(&n.log, nil)), Metrics: prometheus.NewRegistry(), ended: make(chan struct{})}
	var ctx context.Context
	ctx, p.stop = context.WithCancel(context.Background())
	p.online, p.unplug = context.WithCancel(context.Background())
	if !n.process.CompareAndSwap(nil, p) {
		return
	}
	go func() {
		defer close(p.ended)
		err := n.program(ctx, p)
		afresh := errors.Is(err, ledger.ErrNewEra) || (errors.Is(err, replica.ErrDamaged) && p.mayEnd.Load())
		if afresh && ctx.Err() == nil { // at which the command starts itself again
			defer n.start(ledger.TokenOf(err))
			p.sever()
		}
		// A node that is killed loses its listener, and may say so.
		if killed := p.online.Err() != nil; !killed && ((ctx.Err() == nil && !p.mayEnd.Load()) || (err != nil && !errors.Is(err, context.Canceled))) {
			n.network.t.Errorf("%s ended: %v", n.Name, err)
		}
		p.sever()
		n.process.CompareAndSwap(p, nil)
	}()
}

func (p *Process) sever() {
	p.severed.Do(func() {
		p.unplug()
		p.Host.Reset()
		p.stop()
	})
}

// MayEnd lets the running process end by itself with no error, as an operator does that has left. A replica may give up its database.
func (n *Node) MayEnd() { n.process.Load().mayEnd.Store(true) }

// Stop asks the node to shut down, and waits until it has.
func (n *Node) Stop() {
	if p := n.process.Load(); p != nil {
		p.stop()
		<-p.ended
	}
}

// Kill is a crash as others see it: the node's connections close, and it says nothing more.
// But goroutines cannot be killed, so it still closes its files in good order.
func (n *Node) Kill() {
	if p := n.process.Load(); p != nil {
		p.sever()
		// A gateway would take 30 s to give up its ballots, and has no files to wait for.
		if !slices.Contains(n.network.Gateways, n) {
			<-p.ended
		}
		n.process.CompareAndSwap(p, nil)
	}
}

// Restart kills the node and starts it again.
func (n *Node) Restart() {
	n.Kill()
	n.Start()
}

// Wipe kills the node and deletes its data folder, and that of any box inside it. It keeps its keys.
func (n *Node) Wipe() {
	n.network.t.Helper()
	n.Kill()
	n.network.check(errors.Join(os.RemoveAll(n.DataDir), os.RemoveAll(keeper.BoxDir(n.DataDir))))
}

// Cut parts the node from everybody, even over a restart, until [Node.Heal].
func (n *Node) Cut() { n.network.Net.Cut(n.Host) }

// Heal undoes [Node.Cut].
func (n *Node) Heal() { n.network.Net.Heal(n.Host) }

// Ready is the node's own check of whether it can serve.
func (n *Node) Ready() error {
	p := n.process.Load()
	if p == nil || p.ready.Load() == nil {
		return fmt.Errorf("%s has not started", n.Name)
	}
	if err := (*p.ready.Load())(); err != nil {
		return fmt.Errorf("%s is not ready: %w", n.Name, err)
	}
	return nil
}

// AwaitReady waits for [Node.Ready].
func (n *Node) AwaitReady() {
	n.network.t.Helper()
	n.network.Await(func(context.Context) error { return n.Ready() })
}

// lastLines keeps the end of a log. Each write is a line.
type lastLines struct {
	mu    sync.Mutex
	lines []string
}

func (l *lastLines) Write(line []byte) (int, error) {
	const most = 20
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lines = append(l.lines[max(0, len(l.lines)+1-most):], string(line))
	return len(line), nil
}

func (l *lastLines) tail() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return strings.Join(l.lines, "")
}

// Metric returns the sum of a counter's or a gauge's values in the node's present run, or a histogram's count.
func (n *Node) Metric(name string) (sum float64) {
	n.network.t.Helper()
	p := n.process.Load()
	if p == nil {
		return 0
	}
	families, err := p.Metrics.Gather()
	n.network.check(err)
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, m := range family.Metric {
			sum += m.GetCounter().GetValue() + m.GetGauge().GetValue() + float64(m.GetHistogram().GetSampleCount())
		}
	}
	return sum
}
