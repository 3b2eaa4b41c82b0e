package lab

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/relay"
	"github.com/quorumglass/quorumglass/internal/lab/track"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// linksPerSwitch keeps a relay process, at two files a link, well within the
// common limit of 20,000 or so.
const linksPerSwitch = 3000

// A session is one process's part in a run.
type session struct {
	Options
	plan    *plan.Plan
	scratch *scratch
	network *devnet.Network
	// local holds the nodes that this process runs, which may be none.
	local []*devnet.Node
	// listenAnywhere is for machines that may not own the address they are known by.
	listenAnywhere bool
	// nodeCores, if set, are the only cores that the nodes may use. The gateways may have others.
	nodeCores, gatewayCores []int
	// nodeNiceness, if set, has the nodes give way to the lab.
	nodeNiceness int

	registrar  ed25519.PrivateKey
	requesters []ed25519.PrivateKey // one for each poll, so that each fee can be seen to move
	names      history.Names

	// children play the voters who have devices.
	children children

	relay *relay.Relay
	// direct reaches the replicas whatever is cut, and ledger as any client would.
	direct, ledger *track.Ledger
	eras           *erawatch.Watch
	tracker        *track.Tracker
	log            *history.Log
}

func newSession(p *plan.Plan, options Options) *session {
	if options.Progress == nil {
		options.Progress = func(string, ...any) {}
	}
	return &session{Options: options, plan: p, names: history.Names{}}
}

// makeScratch makes room for so many of the run's nodes.
func (s *session) makeScratch(nodes map[devnet.Kind]int) (err error) {
	s.scratch, err = newScratch(s.Dir, diskNeed(s.plan, nodes))
	return err
}

// open opens the network in dir, founding it if there is none.
func (s *session) open(dir string, address func(*devnet.Node) (string, error)) (err error) {
	w := s.plan.Workload
	s.network, err = devnet.New(devnet.Config{
		Binary: s.Binary, Dir: dir, Retention: s.Retention, Address: address, Flags: s.flags,
		Profile: w.Profile, Ledgers: w.Network.Ledgers, Gateways: w.Network.Gateways, Stakes: s.plan.Stakes(),
		Shards: w.Network.Shards, Niceness: s.nodeNiceness, HTTPS: w.Devices != nil,
		Cores: s.nodeCores, GatewayCores: s.gatewayCores, Priced: true, FoundFlags: append(s.priceFlags(), "--signers", strconv.Itoa(w.Network.Quorum())),
	})
	if err != nil {
		return err
	}
	for _, operator := range s.network.Operators {
		s.names[string(operator.Identity)] = operator.Name
	}
	for i, keeper := range s.paidKeepers() {
		s.names[string(keeper)] = fmt.Sprint("keeper-", i+1)
	}
	s.registrar = s.deriveKey("registrar")
	s.requesters = make([]ed25519.PrivateKey, len(s.plan.Polls))
	for i := range s.requesters {
		name := fmt.Sprintf("requester-%d", i)
		s.requesters[i] = s.deriveKey(name)
		s.names[string(keyfile.Public(s.requesters[i]))] = name
	}
	return nil
}

// paidKeepers returns the accounts that get a part of each poll's charge.
func (s *session) paidKeepers() (accounts [][]byte) {
	for _, replica := range s.network.Genesis.Replicas {
		accounts = append(accounts, replica.Keeper)
	}
	return accounts
}

// deriveKey gives every machine the same key from the network's folder. The
// workload's seed has no part in it.
func (s *session) deriveKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256(append(s.network.Treasury.Seed(), name...))
	return ed25519.NewKeyFromSeed(seed[:])
}

func (s *session) flags(node *devnet.Node) []string {
	var flags []string
	if proxy := s.proxy(node.Name, node.Kind == devnet.Operator); proxy != nil {
		flags = append(flags, "--proxy", proxy.String())
	}
	if _, port, _ := net.SplitHostPort(node.Address); s.listenAnywhere && node.Kind != devnet.Operator {
		flags = append(flags, "--listen", ":"+port)
	}
	if s.Flags != nil {
		flags = append(flags, s.Flags(node)...)
	}
	return flags
}

func (s *session) roundTrip() time.Duration {
	if s.RealLatency {
		return 0
	}
	return history.Duration(s.plan.Workload.Network.RoundTripMs / 1000)
}

func (s *session) relaysEverything() bool { return s.plan.Cuts() || s.roundTrip() > 0 }

func (s *session) holdsWrites() bool {
	return s.plan.TargetsCombiners() || (s.Script != nil && !s.Script.Direct)
}

// proxy returns nil for those who need not go through the relay. To hold back a
// combiner, only operators need.
func (s *session) proxy(name string, isOperator bool) *url.URL {
	if s.relay == nil || !(isOperator || s.relaysEverything()) {
		return nil
	}
	return s.relay.Proxy(name)
}

// connect starts the relay, if the workload needs one, and makes the ledger clients.
func (s *session) connect() error {
	if s.relaysEverything() || s.holdsWrites() {
		config, err := s.relayConfig()
		if err != nil {
			return err
		}
		if s.relay, err = relay.Start(config); err != nil {
			return err
		}
	}
	var err error
	if s.eras, err = erawatch.Open(erawatch.Config{Genesis: s.network.Genesis, Log: slog.New(slog.DiscardHandler)}); err != nil {
		return err
	}
	s.direct = track.NewLedger(s.eras, ledgerclient.Options{})
	s.ledger = track.NewLedger(s.eras, ledgerclient.Options{Dialer: transport.Dialer{Proxy: s.proxy(relay.Client, false)}})
	requesters := make([][]byte, len(s.requesters))
	for i, key := range s.requesters {
		requesters[i] = keyfile.Public(key)
	}
	s.tracker = track.New(s.ledger, requesters)
	return nil
}

func (s *session) relayConfig() (relay.Config, error) {
	var links int
	for _, node := range s.local {
		links += len(s.network.Ledgers) + len(s.network.Boxes)
		if node.Kind != devnet.Ledger {
			links += len(s.network.Gateways)
		}
	}
	config := relay.Config{Switches: 1 + links/linksPerSwitch, RoundTrip: s.roundTrip()}
	if !s.holdsWrites() {
		return config, nil
	}
	members := slices.DeleteFunc(slices.Clone(s.local), func(node *devnet.Node) bool { return node.Kind != devnet.Operator })
	for _, node := range slices.Concat(s.network.Ledgers, s.network.Boxes, members) {
		key, err := keyfile.Read(filepath.Join(node.KeysDir, "identity.key"))
		switch {
		case err != nil:
			return config, err
		case node.Kind == devnet.Operator:
			config.Members = append(config.Members, key)
		default:
			config.Replicas = append(config.Replicas, relay.Replica{Address: node.Address, Key: key})
		}
	}
	return config, nil
}

// begin starts the history of a run whose time zero is start.
func (s *session) begin(part string, start time.Time) {
	g := s.network.Genesis
	run := history.Run{
		Part: part, Start: history.NewClock(start).Start, Workload: s.plan.Workload,
		DrawCharge: g.DrawCharge, DrawWindow: float64(g.DrawWindowMs) / 1000,
		AwayAfter: float64(g.AwayAfterMs) / 1000, Retention: g.Retention().Seconds(), Edition: int(g.Edition),
	}
	for _, keeper := range s.paidKeepers() {
		run.Keepers = append(run.Keepers, s.names.Of(keeper))
	}
	for _, node := range s.network.Nodes() {
		entry := history.Node{Name: node.Name, Kind: string(node.Kind), Host: hostOf(node)}
		if node.Kind == devnet.Box {
			entry.Shard = node.Index / len(s.network.Ledgers)
		}
		run.Nodes = append(run.Nodes, entry)
	}
	s.log = history.NewLog(s.History, run)
}

func hostOf(node *devnet.Node) string {
	host, _, _ := net.SplitHostPort(node.Address)
	return host
}

// close undoes as much as was done.
func (s *session) close() (err error) {
	if s.log != nil {
		err = s.log.Flush()
	}
	s.children.close()
	// The run is over, so there is no use in a graceful stop.
	forEach(s.local, 64, (*devnet.Node).Kill)
	if s.direct != nil {
		s.direct.Close()
		s.ledger.Close()
	}
	if s.relay != nil {
		s.relay.Close()
	}
	if s.KeepLogs != "" {
		err = errors.Join(err, s.keepLogs())
	}
	if s.scratch != nil {
		err = errors.Join(err, s.scratch.remove())
	}
	return err
}

func (s *session) keepLogs() error {
	if err := os.MkdirAll(s.KeepLogs, 0o755); err != nil {
		return err
	}
	for _, node := range s.local {
		if log, err := os.ReadFile(node.LogPath); err == nil {
			if err := os.WriteFile(filepath.Join(s.KeepLogs, filepath.Base(node.LogPath)), log, 0o644); err != nil {
				return err
			}
		}
	}
	return nil
}
