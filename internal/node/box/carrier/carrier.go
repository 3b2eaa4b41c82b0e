// Package carrier takes members' dealings and shares, which are called work, from a box to the ledger. It checks
// each piece, stores it at Q boxes in a batch with others, and sends the ledger one command with their words.
//
// A carrier has no duty that another must take over. All that it knows of a piece lasts as long as the call that
// brought it, and the member sends the same bytes to the next box if this one shows no progress.
// docs/jobs.md tells the whole, and journal/work-at-the-boxes.md why.
package carrier

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/box/holder"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/turnstile"
)

// A Holder is the box's own [holder.Holder].
type Holder interface {
	Open(context.Context, *api.SignedWrite) (*holder.Piece, error)
	Judge(*holder.Piece) (taken bool, err error)
	Check(ctx context.Context, p *holder.Piece, attachment []byte) error
	Keep(context.Context, []*holder.Piece) (*api.WorkWord, error)
	Poll(id uint64) (job *api.Job, changed <-chan struct{})
	Await(ctx context.Context, id uint64, stage api.Stage) (*api.Job, error)
	Proof(ctx context.Context, job uint64, member uint32, hash []byte) ([]byte, error)
	Trusts(signer []byte) bool
	Waiting() (done func())
}

// Boxes are those of the shard. Any of them may lie.
type Boxes interface {
	Key(keeper uint32) ed25519.PublicKey
	StoreWork(ctx context.Context, keeper uint32, dealings bool, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error)
}

// A Ledger gives only one replica's word. A later try begins at another replica.
type Ledger interface {
	SendWork(ctx context.Context, request *api.SubmitWorkRequest, try int) ([]api.Reason, error)
	Now() time.Time
	LogIsComing(until time.Time) bool
}

// Config describes a carrier in one era. Every field must be set.
type Config struct {
	Scope         intake.Scope
	Shard, Keeper uint32
	// Quorum is Q.
	Quorum int
	Holder Holder
	Boxes  Boxes
	// Health is that of the boxes, which it numbers from 0.
	Health *hedge.Health
	Ledger Ledger
	// InLine reports whether sealed polls wait for their turns, or the last of a long line are under way. It may not wait itself.
	InLine  func() bool
	Metrics *Metrics
	Log     *slog.Logger
}

// A Carrier is safe for concurrent use.
type Carrier struct {
	cfg              Config
	life             context.Context
	turnstile        turnstile.Turnstile
	dealings, shares *lane
	rounds           rounds
	company          company
}

// New returns a carrier whose calls end with life. It sends nothing until [Carrier.Run] is called.
func New(life context.Context, cfg Config) *Carrier {
	// A box decodes a copy of what it is sent, and lets each carrier have 96 MiB.
	return &Carrier{cfg: cfg, life: life, dealings: newLane(16<<20, func() bool { return false }), shares: newLane(24<<20, cfg.InLine)}
}

// Run sends batches until ctx ends.
func (c *Carrier) Run(ctx context.Context) {
	var lanes sync.WaitGroup
	for _, l := range []*lane{c.dealings, c.shares} {
		lanes.Go(func() { l.run(ctx, c.fly) })
	}
	lanes.Wait()
}

func (c *Carrier) laneOf(dealings bool) *lane {
	if dealings {
		return c.dealings
	}
	return c.shares
}

// during bounds a call, and ends it if the box stops.
func (c *Carrier) during(ctx context.Context, longest time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithTimeout(ctx, longest)
	stop := context.AfterFunc(c.life, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}
