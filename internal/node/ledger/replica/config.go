package replica

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DefaultBlobGrace is what a zero Config.BlobGrace stands for.
const DefaultBlobGrace = 10 * time.Minute

// A Member is one of a network's replicas.
type Member struct {
	Identity ed25519.PublicKey
	Address  string // host:port
}

// Config describes one replica. Found needs only the first four fields.
type Config struct {
	// Dir is the replica's data folder. It is created if it is missing.
	Dir string
	// Network identifies the network on the disk and in every peer request.
	Network [32]byte
	// Members lists the 1, 3 or 5 replicas, in the same order everywhere. The
	// addresses are first guesses: replicas tell each other where they are.
	Members []Member
	// Identity says which member this is.
	Identity ed25519.PublicKey

	// Address is where peers and clients reach this replica, if that is no
	// longer the address in Members.
	Address string
	// NewClient returns an HTTP/2 client that presents this replica's identity,
	// talks only to the given one, and shares no connection with any other.
	NewClient func(peer ed25519.PublicKey) *http.Client
	// Application is the state machine.
	Application Application

	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// BlobGrace is the least time for which a blob with no reference is kept.
	BlobGrace time.Duration
	// LogBytes is roughly how much applied log is kept for peers that lag.
	// One that lags by more gets a snapshot. It defaults to 256 MiB.
	LogBytes uint64
	// LogAge, if set, is roughly the longest that applied log is kept, however little.
	LogAge time.Duration
	// FS is the disk, and defaults to the operating system's.
	FS vfs.FS
	// WallClock defaults to time.Now.
	WallClock func() time.Time
}

// withDefaults checks the Config, and also returns its place in Members.
func (cfg Config) withDefaults() (_ Config, self int, err error) {
	if n := len(cfg.Members); n != 1 && n != 3 && n != 5 {
		return cfg, 0, fmt.Errorf("replica: a network has 1, 3 or 5 replicas, not %d", n)
	}
	self = slices.IndexFunc(cfg.Members, func(m Member) bool { return m.Identity.Equal(cfg.Identity) })
	if self < 0 || len(cfg.Identity) != ed25519.PublicKeySize {
		return cfg, 0, fmt.Errorf("replica: identity %x is not one of the network's replicas", cfg.Identity)
	}
	cfg.Address = cmp.Or(cfg.Address, cfg.Members[self].Address)
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	cfg.BlobGrace = cmp.Or(cfg.BlobGrace, DefaultBlobGrace)
	cfg.LogBytes = cmp.Or(cfg.LogBytes, 256<<20)
	if cfg.FS == nil {
		cfg.FS = vfs.Default
	}
	if cfg.WallClock == nil {
		cfg.WallClock = time.Now
	}
	return cfg, self, nil
}
