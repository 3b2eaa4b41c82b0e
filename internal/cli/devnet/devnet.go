// Package devnet founds a network in a folder and runs its nodes as processes
// of the product's own binary. The devnet command, the lab and the tests share it.
package devnet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// TreasuryFunds is the opening balance of the account that pays for polls.
const TreasuryFunds = 1_000_000_000_000

var nominalPrices = []string{
	"--draw-charge=1", "--seat-fee=0", "--voter-fee=0", "--ledger-charge=0", "--member-charge=0", "--write-charge=0",
	"--doubling-polls=0", "--doubling-ledger-gib=0", "--doubling-member-gib=0",
}

// Config describes a network. Only Binary, Dir and Flags matter for a folder
// that holds one already.
type Config struct {
	Binary string
	Dir    string

	Profile  string
	Ledgers  int
	Gateways int
	// Shards is how many have each box as a process of its own. With none, one is inside the replicas.
	Shards int
	// Stakes has one entry for each operator.
	Stakes []uint64
	// Retention, if set, replaces the default.
	Retention time.Duration
	// Priced keeps the recommended prices. Otherwise a poll costs one coin, and the rest is free.
	Priced bool
	// HTTPS has the gateways serve that, with an ECDSA certificate. Clients need [Network.Trust].
	HTTPS bool
	// FoundFlags are further flags for the found command.
	FoundFlags []string

	// Address places a node, and is asked twice for a gateway. By default nodes get free ports on loopback.
	Address func(*Node) (string, error)
	// Flags returns further flags for a node, each time it starts.
	Flags func(*Node) []string
	// Cores, if set, are the only ones that nodes may run on. It needs Linux.
	Cores []int
	// GatewayCores, if set, take their place for the gateways.
	GatewayCores []int
	// Niceness, if set, is that of the nodes' processes. Windows ignores it.
	Niceness int
}

// EqualStakes returns Config.Stakes for n like operators.
func EqualStakes(n int) []uint64 { return slices.Repeat([]uint64{1000}, n) }

// Network is a founded network, whose nodes may or may not be running.
type Network struct {
	Dir         string
	Genesis     *genesis.Genesis
	GenesisPath string
	// Treasury is a funded account.
	Treasury     ed25519.PrivateKey
	TreasuryPath string

	Ledgers, Gateways, Operators []*Node
	// Boxes are those that run apart, by shard and then in the order of Ledgers.
	Boxes []*Node

	handingOver sync.Mutex
	roots       *x509.CertPool
}

// New opens the network in config.Dir, founding it if there is none. It starts
// no node.
func New(config Config) (*Network, error) {
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return nil, err
	}
	config.Dir = dir
	n := &Network{
		Dir:          dir,
		GenesisPath:  filepath.Join(dir, "genesis.json"),
		TreasuryPath: filepath.Join(dir, "treasury.key"),
	}
	manifestPath := filepath.Join(dir, "nodes.json")
	var nodes []*Node
	switch manifest, err := os.ReadFile(manifestPath); {
	case errors.Is(err, fs.ErrNotExist):
		if nodes, err = n.found(config); err != nil {
			return nil, fmt.Errorf("founding a network in %s: %w", dir, err)
		}
		manifest, _ = json.MarshalIndent(nodes, "", "  ")
		if err := durable.WriteFile(manifestPath, manifest, 0o644); err != nil {
			return nil, err
		}
	case err != nil:
		return nil, err
	default:
		if err := json.Unmarshal(manifest, &nodes); err != nil {
			return nil, fmt.Errorf("%s: %w", manifestPath, err)
		}
	}
	if n.Genesis, err = genesis.Load(n.GenesisPath); err != nil {
		return nil, err
	}
	if n.Treasury, err = keyfile.Read(n.TreasuryPath); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		node.locate(dir)
		node.config, node.genesisPath = &config, n.GenesisPath
		switch node.Kind {
		case Ledger:
			node.Identity = n.Genesis.Replicas[node.Index].Key
			n.Ledgers = append(n.Ledgers, node)
		case Box:
			keepers := len(n.Genesis.Replicas)
			node.Identity = n.Genesis.Shards[node.Index/keepers].Boxes[node.Index%keepers].Key
			n.Boxes = append(n.Boxes, node)
		case Gateway:
			n.Gateways = append(n.Gateways, node)
		case Operator:
			n.Operators = append(n.Operators, node)
		}
	}
	return n, n.loadCertificate()
}

// found makes the keys and runs the binary's own found command, so that the
// disks are in that binary's format.
func (n *Network) found(config Config) ([]*Node, error) {
	nodes, err := place(config)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(n.Dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	treasury, err := keyfile.Generate(n.TreasuryPath)
	if err != nil {
		return nil, err
	}
	args := []string{"found", "alone", n.Dir, "--name", "devnet", "--profile", cmp.Or(config.Profile, "standard"), "--allow-private",
		"--fund", fmt.Sprintf("%x=%d", keyfile.Public(treasury), TreasuryFunds)}
	// Tests and workloads force timeouts with short windows, and have few operators. FoundFlags can raise these.
	args = append(args, "--min-window", records.MinWindow.String(), "--min-committee=0", "--min-stake=1", "--stake-delay=0")
	// One machine has every key, so more than a majority would only let fewer be down.
	args = append(args, fmt.Sprint("--signers=", genesis.Majority(config.Ledgers)))
	pocketMoney := uint64(1_000_000) // for an operator's charges
	if !config.Priced {
		args, pocketMoney = append(args, nominalPrices...), 0
	}
	if config.Retention != 0 {
		args = append(args, "--retention", config.Retention.String())
	}
	if err := each(nodes, (*Node).makeIdentity); err != nil {
		return nil, err
	}
	if config.HTTPS {
		if err := makeCertificate(n.Dir, nodes); err != nil {
			return nil, err
		}
	}
	var shard []string
	for _, node := range nodes {
		switch node.Kind {
		case Ledger:
			args = append(args, "--replica", node.Address)
		case Box:
			if shard = append(shard, node.Address); len(shard) == config.Ledgers {
				args, shard = append(args, "--shard", strings.Join(shard, ",")), nil
			}
		case Gateway:
			args = append(args, fmt.Sprintf("--gateway=%x,%s", []byte(node.Identity), node.URL()))
		case Operator:
			args = append(args, fmt.Sprintf("--fund=%x=%d", []byte(node.Identity), node.Stake+pocketMoney))
		}
	}
	found := exec.Command(config.Binary, append(args, config.FoundFlags...)...)
	// Workloads overload a network on purpose. These are not flags, since a test of an upgrade founds with a build that lacks one.
	found.Env = append(found.Environ(), "QUORUMGLASS_CAPACITY=0", "QUORUMGLASS_BATCH_CAPACITY=0")
	if output, err := found.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return nodes, nil
}

func place(config Config) ([]*Node, error) {
	var nodes []*Node
	add := func(kind Kind, prefix string, index int, stake uint64) {
		nodes = append(nodes, &Node{Kind: kind, Index: index, Name: prefix + strconv.Itoa(index+1), Stake: stake, HTTPS: kind == Gateway && config.HTTPS})
	}
	for i := range config.Gateways {
		add(Gateway, "gateway-", i, 0)
	}
	for i := range config.Ledgers {
		add(Ledger, "replica-", i, 0)
	}
	for i := range config.Shards * config.Ledgers {
		add(Box, "box-", i, 0)
	}
	for i, stake := range config.Stakes {
		add(Operator, "operator-", i, stake)
	}
	address := config.Address
	if address == nil {
		address = PrivatePorts()
	}
	for _, node := range nodes {
		node.locate(config.Dir)
		var err error
		if node.Address, err = address(node); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// Nodes returns every node: replicas, boxes, gateways, operators.
func (n *Network) Nodes() []*Node { return slices.Concat(n.Ledgers, n.Boxes, n.Gateways, n.Operators) }

// Env returns the variables with which the command uses this network, and pays from its treasury.
func (n *Network) Env() []string {
	return []string{"QUORUMGLASS_GENESIS=" + n.GenesisPath, "QUORUMGLASS_GATEWAY=" + strings.Join(n.GatewayURLs(), ","), "QUORUMGLASS_KEY=" + n.TreasuryPath}
}

// GatewayURLs returns what clients need to reach the network.
func (n *Network) GatewayURLs() []string {
	var urls []string
	for _, gateway := range n.Gateways {
		urls = append(urls, gateway.URL())
	}
	return urls
}

// Operator returns the operator with the given identity, or nil.
func (n *Network) Operator(identity []byte) *Node {
	for _, node := range n.Operators {
		if string(node.Identity) == string(identity) {
			return node
		}
	}
	return nil
}

// Start starts every node, and returns once the boxes and gateways answer and all the
// operators are registered. After an error, call Stop.
func (n *Network) Start(ctx context.Context) error {
	first, isNew := n.Ledgers, true
	if _, err := os.Stat(n.Ledgers[0].LogPath); err == nil { // a ledger that has run before waits for its witnesses
		first, isNew = slices.Concat(n.Gateways, n.Ledgers), false
	}
	if err := each(first, (*Node).Start); err != nil {
		return err
	}
	if err := n.AwaitLedger(ctx, 0); err != nil {
		return err
	}
	if err := each(slices.Concat(n.Boxes, n.Gateways, n.Operators), (*Node).Start); err != nil {
		return err
	}
	if err := n.AwaitLedger(ctx, len(n.Operators)); err != nil {
		return err
	}
	if isNew && n.Genesis.Edition >= genesis.FifthEdition {
		if err := n.AwaitEdition(ctx, n.Genesis.Edition); err != nil {
			return err
		}
	}
	if err := n.awaitBoxes(ctx); err != nil {
		return err
	}
	return n.awaitGateways(ctx)
}

// Stop ends every node, the ledger last.
func (n *Network) Stop() {
	for _, nodes := range [][]*Node{slices.Concat(n.Boxes, n.Gateways, n.Operators), n.Ledgers} {
		for _, node := range nodes {
			node.terminate()
		}
		deadline := time.Now().Add(stopGrace)
		for _, node := range nodes {
			node.await(deadline)
		}
	}
}

func each(nodes []*Node, do func(*Node) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, node := range nodes {
		group.Go(func() error { return do(node) })
	}
	return group.Wait()
}
