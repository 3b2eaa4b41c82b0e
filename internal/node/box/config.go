package box

import (
	"crypto/ed25519"
	"log/slog"
	"net/url"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// HeapCeiling is the heap that the process of a box that runs apart should keep to while it can.
const HeapCeiling = 1500 << 20

// InnerHeap is what a box adds to that of the replica that it is inside.
const InnerHeap = 900 << 20

// Config describes one box. Its shard and its keeper follow from its key.
type Config struct {
	Genesis  *genesis.Genesis
	Identity ed25519.PrivateKey
	Dir      string
	// MayBeOld says that the folder may be an earlier copy, as on a machine that is new or restored. See [Box.Copied].
	MayBeOld bool
	// Ledgers, in the genesis file's order, take the place of the addresses in it.
	Ledgers []string
	// Proxy, if set, carries the connections that the box opens, and Network takes the place of TCP for them.
	Proxy   *url.URL
	Network transport.Network
	// Disk, if set, takes the place of the machine's.
	Disk vfs.FS
	// Eras, if set, keeps the records of the network's eras in place of the folder.
	Eras erawatch.Storage
	// Tunables, if set, take the place of [Defaults].
	Tunables *Tunables
	// Log defaults to slog.Default.
	Log *slog.Logger
	// Metrics, if set, is given the box's metrics.
	Metrics prometheus.Registerer
}

// Tunables cost time or room if they are wrong, and never a ballot.
type Tunables struct {
	// Gather is for how long lacking ciphertexts add up before they are fetched. A seal does not wait for it.
	Gather time.Duration
	// Retry is the first pause after anything fails, and LongestRetry the last.
	Retry, LongestRetry time.Duration
	// Rejoin is the pause between a starting box's questions to a ledger that is out. It does not grow, since receipts wait for it.
	Rejoin time.Duration
	// Stall is how much longer than the last a write may take before the box says that its disk hangs.
	Stall time.Duration
	// TidyEvery is the time between two rounds of deleting.
	TidyEvery time.Duration
	// OldRest is the longest time between two rounds of fetching and deleting batches from before edition 3.
	OldRest time.Duration
	// ScrubRest is the time between two readings of every ballot, and ScrubRate their bytes a second.
	ScrubRest time.Duration
	ScrubRate int
	// A segment takes no more once it is so large, or so old.
	SegmentBytes int64
	SegmentAge   time.Duration

	// Quota is the bytes that each of the network's gateways may have stored, and the ledger not taken.
	// All polls' own gateways share one such quota, of which each may have OwnQuota.
	Quota, OwnQuota int64
	// The box takes no ballot with under a tenth of its disk free, or under MostReserve if that is less.
	MostReserve uint64

	// AddAfter is how many of a poll's rows are left for its seal, before they are added to running sums.
	// SumBytes bounds those sums. Half of it is kept for polls of LargePoll rows, which gain most.
	AddAfter, LargePoll uint64
	SumBytes            int64
	// Decrypting is how many polls of a rush may at first be between their total and their end. If zero, it goes by [line.Places].
	Decrypting int
}

// Defaults returns the tunables of a real network.
func Defaults() *Tunables {
	return &Tunables{
		Gather: 250 * time.Millisecond, Retry: 250 * time.Millisecond, LongestRetry: 30 * time.Second, Stall: 3 * time.Second,
		Rejoin: 50 * time.Millisecond, TidyEvery: 5 * time.Second, ScrubRest: 24 * time.Hour, ScrubRate: 32 << 20,
		SegmentBytes: 256 << 20, SegmentAge: 10 * time.Minute, OldRest: time.Hour,
		Quota: 1 << 30, OwnQuota: 128 << 20, MostReserve: 16 << 30,
		AddAfter: 8, LargePoll: 1024, SumBytes: 256 << 20,
	}
}
