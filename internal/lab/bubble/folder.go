package bubble

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Stake is what each operator is given, and stakes.
const Stake = 1000

const treasuryFile = "treasury.key"

func nodeName(kind string, index int) string { return fmt.Sprint(kind, "-", index+1) }

func identityPath(dir, name string) string {
	return filepath.Join(dir, name, "keys", operator.IdentityFile)
}

func newKey(path string) (genesis.Hex, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	key, err := keyfile.Generate(path)
	if err != nil {
		return nil, err
	}
	return genesis.Hex(keyfile.Public(key)), nil
}

// found writes a new network into config.Dir.
func found(config Config) error {
	placed := 0
	address := func() string {
		placed++
		return fmt.Sprintf("127.255.%d.1:7400", placed)
	}
	g := genesis.New("bubble", "toy")
	g.AllowPrivate, g.MinWindowMs = true, records.MinWindow.Milliseconds()

	treasury, err := newKey(filepath.Join(config.Dir, treasuryFile))
	if err != nil {
		return err
	}
	g.Accounts = []genesis.Account{{Key: treasury, Balance: devnet.TreasuryFunds}}
	for i := range cmp.Or(config.Operators, 3) {
		key, err := newKey(identityPath(config.Dir, nodeName("operator", i)))
		if err != nil {
			return err
		}
		g.Accounts = append(g.Accounts, genesis.Account{Key: key, Balance: Stake})
	}
	for i := range cmp.Or(config.Gateways, 1) {
		key, err := newKey(identityPath(config.Dir, nodeName("gateway", i)))
		if err != nil {
			return err
		}
		g.Gateways = append(g.Gateways, genesis.Gateway{Key: key, URL: "http://" + address()})
	}
	var replicas []string
	for range cmp.Or(config.Replicas, 1) {
		replicas = append(replicas, address())
	}
	if config.Genesis != nil {
		config.Genesis(g)
	}
	if g.Edition < genesis.BoxEdition { // such a genesis needs addresses, though nothing dials them
		for i := range g.Gateways {
			g.Gateways[i].Address = address()
		}
	}
	shards := make([][]string, config.Shards)
	for i := range shards {
		for range replicas {
			shards[i] = append(shards[i], address())
		}
	}
	return keeper.Found(config.Dir, g, replicas, shards)
}

// load adds the nodes that the network's folder holds.
func (n *Network) load() (err error) {
	if n.Genesis, err = genesis.Load(filepath.Join(n.Dir, "genesis.json")); err != nil {
		return err
	}
	if n.Treasury, err = keyfile.Read(filepath.Join(n.Dir, treasuryFile)); err != nil {
		return err
	}
	n.Replicas = n.addAll("replica", n.runReplica)
	n.Boxes = n.addAll("box", n.runBox)
	n.Gateways = n.addAll("gateway", n.runGateway)
	n.Operators = n.addAll("operator", n.runOperator)
	return nil
}

func (n *Network) addAll(kind string, run Program) (nodes []*Node) {
	for {
		if _, err := os.Stat(filepath.Join(n.Dir, nodeName(kind, len(nodes)))); err != nil {
			return nodes
		}
		nodes = append(nodes, n.Add(kind, len(nodes), run))
	}
}

func (n *Network) runReplica(ctx context.Context, p *Process) error {
	return n.serveReplica(ctx, p, n.Genesis.Replicas[p.Index].Address)
}

func (n *Network) replicaAt(address string) Program {
	return func(ctx context.Context, p *Process) error { return n.serveReplica(ctx, p, address) }
}

func (n *Network) serveReplica(ctx context.Context, p *Process, address string) (err error) {
	config := ledger.Config{
		Genesis: n.Genesis, KeysDir: p.KeysDir, DataDir: p.DataDir,
		Network: p.Dial, Log: p.Log, Metrics: p.Metrics, Ready: p.SetReady, Token: p.token,
	}
	if config.Listener, err = p.Host.Listen(address); err != nil {
		return err
	}
	if n.config.Replica != nil {
		n.config.Replica(p.Node, &config)
	}
	inner := box.Config{Dir: keeper.BoxDir(p.DataDir), Disk: roomy{vfs.Default}}
	if n.config.Box != nil {
		n.config.Box(p.Node, &inner)
	}
	return keeper.Run(ctx, config, inner)
}

func (n *Network) runBox(ctx context.Context, p *Process) error {
	var listed []genesis.Box
	for _, shard := range n.Genesis.Shards {
		listed = append(listed, shard.Boxes...)
	}
	return n.BoxAt(listed[p.Index].Address)(ctx, p)
}

// BoxAt returns the program of a box that runs apart, for one that the genesis does not list.
func (n *Network) BoxAt(address string) Program {
	return func(ctx context.Context, p *Process) (err error) {
		config := box.Config{Genesis: n.Genesis, Dir: p.DataDir, Disk: roomy{vfs.Default}, Network: p.Dial, Log: p.Log, Metrics: p.Metrics}
		if config.Identity, err = p.Identity(); err != nil {
			return err
		}
		if n.config.Box != nil {
			n.config.Box(p.Node, &config)
		}
		b, err := box.New(config)
		if err != nil {
			return err
		}
		p.SetReady(b.Ready)
		listener, err := p.Host.Listen(address)
		if err != nil {
			return err
		}
		return b.Serve(ctx, listener)
	}
}

func (n *Network) runGateway(ctx context.Context, p *Process) (err error) {
	config := gateway.Config{
		Genesis: n.Genesis, KeysDir: p.KeysDir, Line: gateway.DefaultLine, Rate: gateway.DefaultRate,
		Network: p.Dial, Log: p.Log, Metrics: p.Metrics, Ready: p.SetReady,
	}
	if config.Identity, err = p.Identity(); err != nil {
		return err
	}
	address := strings.TrimPrefix(n.Genesis.Gateways[p.Index].URL, "http://")
	if n.config.GatewayAddress != nil {
		address = n.config.GatewayAddress(address)
	}
	if config.Listener, err = p.Host.Listen(address); err != nil {
		return err
	}
	if n.config.Gateway != nil {
		n.config.Gateway(p.Node, &config)
	}
	return gateway.Run(ctx, config)
}

func (n *Network) runOperator(ctx context.Context, p *Process) error {
	config := operator.Config{
		Genesis: n.Genesis, KeysDir: p.KeysDir, DataDir: p.DataDir, Stake: Stake,
		Network: p.Dial, Log: p.Log, Metrics: p.Metrics, Ready: p.SetReady,
	}
	if n.config.Operator != nil {
		n.config.Operator(p.Node, &config)
	}
	return operator.Run(ctx, config)
}
