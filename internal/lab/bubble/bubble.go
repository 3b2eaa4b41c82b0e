// Package bubble runs a whole network of real nodes inside a test: in one process, on the simulated
// time of [testing/synctest], and on a [memnet.Network]. TLS, Raft, the disks and the proofs are real.
//
// Computing and syncing take no simulated time. So a test may assert how long something took, however
// busy the machine is, but cannot show a shortage of processors. Runs do not replay exactly.
//
// Time moves only while every goroutine waits for a channel, a timer, a [sync.Cond] or a [sync.WaitGroup].
// A test that hangs has most likely found code that holds a mutex while it waits for the network.
package bubble

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// Patience is the simulated time for which this package waits for anything that is due.
const Patience = 2 * time.Minute

// Config describes a network. The zero value is the least that can run a poll.
type Config struct {
	// The defaults are one replica, one gateway and three operators.
	Replicas, Gateways, Operators int
	// Shards is how many have their boxes apart, after any that Genesis lists. It needs edition 3.
	Shards int
	// Genesis may change the edition, Q (Signers) or any setting before the founding.
	// It is given the toy profile, nominal prices, and the gateways and accounts.
	Genesis func(*genesis.Genesis)
	// Dir, if set, holds a network as package devnet lays it out, and takes the place of the fields above.
	Dir string

	// RoundTrip is between any two machines. The default is 80 ms.
	RoundTrip time.Duration
	// Time is when the test begins. The default is now.
	Time time.Time
	// GatewayAddress, if set, gives the one at which a gateway listens, and leaves that of its URL to a proxy.
	GatewayAddress func(listed string) string
	// Stopped leaves it to the test to start the nodes.
	Stopped bool

	// These may change a node's configuration, each time that it starts.
	Replica  func(*Node, *ledger.Config)
	Gateway  func(*Node, *gateway.Config)
	Operator func(*Node, *operator.Config)
	// Box is also called for the box inside each replica.
	Box func(*Node, *box.Config)
}

// A Network is what [Run] gives a test. Its methods, and those of its nodes and polls, fail
// the test where they return no error, and are then only for the test's own goroutine.
type Network struct {
	Dir     string
	Genesis *genesis.Genesis
	// Treasury is a funded account.
	Treasury ed25519.PrivateKey

	Replicas, Gateways, Operators []*Node
	// Boxes are those that run apart, by shard and then in the replicas' order.
	Boxes []*Node

	// Net can cut off several nodes together, and has room for a test's own servers.
	Net *memnet.Network
	// Client goes through the gateways, and Ledger straight to the replicas.
	Client *client.Client
	Ledger *ledgerclient.Client

	t      *testing.T
	config Config
	nodes  []*Node
	// newcomers counts the nodes that handovers have added.
	newcomers int
}

// Run founds and starts a network, and calls test. A node that ends
// by itself fails the test. A test that fails shows the end of each node's log.
func Run(t *testing.T, config Config, test func(*testing.T, *Network)) {
	t.Helper()
	if raceDetector && testing.Short() {
		t.Skip("the race detector itself now and then crashes on simulated time (journal/ci.md); leave out -short, and set GOMAXPROCS=1, to run this under it")
	}
	start := cmp.Or(config.Time, time.Now())
	if config.Dir == "" {
		config.Dir = t.TempDir()
		if err := found(config); err != nil {
			t.Fatal("founding:", err)
		}
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(start.Round(0)))
		n := &Network{Dir: config.Dir, Net: memnet.New(cmp.Or(config.RoundTrip, 80*time.Millisecond)), t: t, config: config}
		t.Cleanup(n.close)
		n.check(n.load())
		n.Client = n.NewClient()
		n.Ledger = ledgerclient.New(n.Genesis, ledgerclient.Options{Dialer: transport.Dialer{Network: n.Net.NewHost().Dial}})
		t.Cleanup(n.Ledger.Close)
		if !config.Stopped {
			n.Start()
		}
		test(t, n)
	})
}

func (n *Network) close() {
	n.Kill()
	n.Net.Close()
	time.Sleep(time.Hour) // time stops with the test, and some goroutines end only on a timer
	if n.t.Failed() {
		for _, node := range n.nodes {
			n.t.Logf("the log of %s ends:\n%s", node.Name, node.log.tail())
		}
	}
}

func (n *Network) check(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// Nodes returns every node, with those from [Network.Add].
func (n *Network) Nodes() []*Node { return slices.Clone(n.nodes) }

// Start starts every node that is not running, and waits until all are ready.
func (n *Network) Start() {
	n.t.Helper()
	for _, node := range n.nodes {
		node.Start()
	}
	for _, node := range n.nodes {
		node.AwaitReady()
	}
}

// Kill is [Node.Kill] for all nodes at one moment.
func (n *Network) Kill() {
	var all sync.WaitGroup
	for _, node := range n.nodes {
		all.Go(node.Kill)
	}
	all.Wait()
}

// Await asks until done returns nil, and fails the test with its last error after [Patience].
func (n *Network) Await(done func(context.Context) error) {
	n.t.Helper()
	ctx := n.Context()
	for err := done(ctx); err != nil; err = done(ctx) {
		if time.Sleep(100 * time.Millisecond); ctx.Err() != nil {
			n.check(fmt.Errorf("after %v: %w", Patience, err))
		}
	}
}

// Context returns one that ends after [Patience]. The clients try again for as long as they are let.
func (n *Network) Context() context.Context {
	ctx, cancel := context.WithTimeout(n.t.Context(), Patience)
	n.t.Cleanup(cancel)
	return ctx
}

// NewClient returns a client of all the gateways, on a machine of its own.
func (n *Network) NewClient() *client.Client {
	n.t.Helper()
	config := client.Config{Genesis: n.Genesis, HTTPClient: n.NewHTTPClient()}
	for _, g := range n.Genesis.Gateways {
		config.Gateways = append(config.Gateways, g.URL)
	}
	c, err := client.New(config)
	n.check(err)
	n.t.Cleanup(c.Close)
	return c
}

// NewHTTPClient returns a plain client on a machine of its own.
func (n *Network) NewHTTPClient() *http.Client {
	host := n.Net.NewHost()
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, 30*time.Second) // as in http.DefaultTransport
		defer cancel()
		return host.Dial(ctx, address)
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial}}
}
