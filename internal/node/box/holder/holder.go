// Package holder is a box's part in its shard's committees: it checks dealings and shares, syncs them,
// signs for them, and gives them out. What it knows of a poll comes from the cosigned log.
package holder

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/verify"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A Store keeps pieces' attachments. It is safe for concurrent use.
type Store interface {
	// Fit refuses if the box can take no work of a kind.
	Fit(api.Worked_Kind) error
	// Keep returns once the pieces and their expiry are synced, or with [store.ErrLacking] if it lacks one that has no data.
	Keep(ctx context.Context, pieces []store.Piece, expiresMs int64) error
	// KeepTime is what that may take, on a disk that is slow and does not hang.
	KeepTime() time.Duration
	// Read looks only on the disk. Get asks the shard's other boxes too.
	Read(*api.Row) ([]byte, error)
	Get(context.Context, *api.Row) ([]byte, error)
	// Taken reports whether a leaf that the box has read names a piece, and Pieces returns all of a job's that one does.
	Taken(*api.Row) bool
	Pieces(job uint64) ([]*api.Row, error)
}

// A Log is the cosigned log, as the box follows it.
type Log interface {
	// Record returns what the milestones of any job prove. It may ask the replicas.
	Record(ctx context.Context, job uint64) (*api.Job, error)
	// IsOpen reports whether the leaves that the box has read show an open job of its shard.
	IsOpen(job uint64) bool
	// CatchUp returns once the box has read all that was cosigned when it was called, or ctx has ended.
	CatchUp(context.Context)
	// NowMs estimates ledger time, and refuses while the box has yet to learn that.
	NowMs(context.Context) (int64, error)
}

// Config describes a holder in one era. Every field must be set.
type Config struct {
	Network       records.Network
	Scope         intake.Scope
	Shard, Keeper uint32
	Identity      ed25519.PrivateKey
	RetentionMs   int64
	Store         Store
	Log           Log
	Ledger        *ledgerclient.Client
	// Processors are shared with the box's ballots.
	Processors *sched.Scheduler
	// ScratchDir may get a file with no name, unless the disk is short of room.
	ScratchDir    string
	IsShortOfRoom func() bool
	Metrics       *Metrics
	Logger        *slog.Logger
}

// A Holder is safe for concurrent use.
type Holder struct {
	cfg      Config
	polls    *Polls
	sources  *sources
	verifier *verify.Verifier
	seats    seats
	liars    *liars
	delays   delays
	// doubtLog has the box find out whether it is behind in the log.
	doubtLog chan struct{}
}

// New returns a holder that knows of no poll, and awaits [Holder.Run]. Its calls to the replicas end with life.
func New(life context.Context, cfg Config) *Holder {
	h := &Holder{cfg: cfg, polls: newPolls(cfg.Store, cfg.Log), sources: newSources(life, cfg), liars: newLiars(), doubtLog: make(chan struct{}, 1)}
	h.verifier = verify.New(cfg.Network, cfg.Processors, h.sources.blobs.read, cfg.ScratchDir).WithDealings(h.sources.dealing).Sparing(cfg.IsShortOfRoom)
	return h
}

// Polls returns what must be told of the shard's leaves.
func (h *Holder) Polls() *Polls { return h.polls }

// Run gets ahead of the work that is to come, and frees what is no longer needed, until ctx ends.
func (h *Holder) Run(ctx context.Context) {
	defer h.verifier.Close()
	var duties sync.WaitGroup
	defer duties.Wait()
	for _, duty := range []func(context.Context){h.prepareKeys, h.prepareCloses, h.mindLog} {
		duties.Go(func() { duty(ctx) })
	}
	sleep.Every(ctx, trimEvery, func(time.Duration) { h.trim() })
}

// What was worked out for a job that has ended stays for linger after its last use. Observers ask within moments of each other.
const trimEvery, linger = time.Second, 30 * time.Second

func (h *Holder) trim() {
	h.verifier.DropIdle()
	h.verifier.DropEnded(h.polls.isOpen, linger)
	h.sources.dropEnded(h.polls.isOpen)
	h.seats.sweep()
}

// CachedBytes is roughly the memory that keys, slices and totals take.
func (h *Holder) CachedBytes() int { return h.verifier.CachedBytes() + h.sources.summed.Bytes() }
