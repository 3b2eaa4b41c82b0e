package operator

import (
	"cmp"
	"log/slog"
	"net/url"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// IdentityFile is the name of the operator's identity key in its keys folder.
const IdentityFile = "identity.key"

// What the zero durations of a [Config] stand for.
const (
	DefaultEpoch       = 24 * time.Hour
	DefaultSpareDelay  = 250 * time.Millisecond
	DefaultBackupDelay = 150 * time.Millisecond
)

// Config is what an operator runs with. Genesis, KeysDir and DataDir are required.
type Config struct {
	Genesis *genesis.Genesis
	// KeysDir holds [IdentityFile], the epoch keys, polls' openings, and the record of answered totals.
	KeysDir string
	// DataDir holds the pieces of ballots that version 2 stored, if any. Nothing is added to it.
	DataDir string

	// Stake is taken from the operator's account; by default, the network's minimum.
	Stake uint64
	// Ledgers are the replicas' addresses, if not those in the genesis file.
	Ledgers []string
	// Proxy, if set, carries every outgoing connection.
	Proxy *url.URL
	// Network, if set, takes the place of TCP for the connections that the node opens.
	Network transport.Network

	// Epoch is how long one lattice key is offered to new jobs.
	Epoch time.Duration
	// SpareDelay is how long spare members wait before they deal or give a share.
	// Like BackupDelay, it grows with the round trip to the ledger.
	SpareDelay time.Duration
	// BackupDelay is how long each backup waits for the publisher before it.
	BackupDelay time.Duration

	// OwnsProcess lets the operator set GOMAXPROCS and a floor for its heap.
	// An idle operator then keeps to one processor, and was back at 10 MB some 45 s after a poll; the gain was not
	// measured by itself (journal/idle-operators.md). It is off because those settings are the whole process's.
	// Turn it on if the operator is alone in it, as the command does.
	OwnsProcess bool

	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Ready, if set, is called once at the start with a function that returns
	// nil whenever the operator is registered, follows the ledger and can write to its folders.
	Ready func(check func() error)
}

func (c Config) withDefaults() Config {
	c.Epoch = cmp.Or(c.Epoch, DefaultEpoch)
	c.SpareDelay = cmp.Or(c.SpareDelay, DefaultSpareDelay)
	c.BackupDelay = cmp.Or(c.BackupDelay, DefaultBackupDelay)
	c.Log = cmp.Or(c.Log, slog.Default())
	return c
}
