// Package follow reads the cosigned log as it grows, for gateways and boxes. It believes
// no replica: it checks all that one sends, and leaves one that is silent, lags or lies.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// Config describes a follower. The first two fields must be set.
type Config struct {
	// Ledger must talk to the replicas themselves.
	Ledger  *ledgerclient.Client
	Network *evidence.Network
	// Patience is for how long a replica may be silent, or behind another. The default is a second.
	Patience time.Duration
	// Spread should differ between followers, so that those of a replica that fails do not all go to the same one.
	Spread int
	// CacheBytes bounds the polls' keys that are kept. The default is 128 MiB.
	CacheBytes int
	// Keeps, if set, says which of the jobs that are requested are worth their memory. Any other is fetched if it is asked for.
	Keeps func(*api.Requested) bool
	// Trim, if set, is called between runs now and then, to drop what the caller keeps of final jobs.
	Trim func()
	Log  *slog.Logger
}

// mostDoublings bounds how far patience grows while no replica gets a response through, as on a slow link.
const mostDoublings = 3

var (
	errSilent     = errors.New("it is silent")
	errLags       = errors.New("another has more of the signed log")
	errHandedOver = errors.New("its era has ended")
	errOtherLog   = errors.New("its signed log does not begin with what was read")
)

// A Follower is safe for concurrent use.
type Follower struct {
	cfg  Config
	jobs *jobs
	read atomic.Pointer[tlog.Tree]
	// heard is when a replica last sent a response that was not false.
	heard atomic.Pointer[time.Time]
	// leave ends the stay at the present replica.
	leave atomic.Pointer[context.CancelCauseFunc]
}

// New returns a follower that awaits [Follower.Run].
func New(cfg Config) *Follower {
	cfg.Patience, cfg.CacheBytes = cmp.Or(cfg.Patience, time.Second), cmp.Or(cfg.CacheBytes, 128<<20)
	cfg.Log = cmp.Or(cfg.Log, slog.Default())
	f := &Follower{cfg: cfg, jobs: newJobs(cfg)}
	f.read.Store(new(tlog.Tree))
	f.jobs.ledger.Store(cfg.Ledger)
	return f
}

// HandOver has the follower go on, from where it is, at the replicas of the next era.
func (f *Follower) HandOver(ledger *ledgerclient.Client) {
	f.jobs.ledger.Store(ledger)
	if leave := f.leave.Load(); leave != nil {
		(*leave)(errHandedOver)
	}
}

// Read returns how many of the log's leaves have been handled, or were skipped at the start.
func (f *Follower) Read() uint64 { return uint64(f.read.Load().N) }

// HeardWithin reports whether the stream has spoken so lately. One that is not kept up is silent, and one that lags is left.
func (f *Follower) HeardWithin(period time.Duration) bool {
	heard := f.heard.Load()
	return heard != nil && time.Since(*heard) <= period
}

// Latest returns a cosigned log that has all that Q replicas had signed when it was called. Its errors may pass.
func (f *Follower) Latest(ctx context.Context) (tlog.Tree, error) {
	tree, _, err := f.LatestSigned(ctx)
	return tree, err
}

// LatestSigned is [Follower.Latest], with the checkpoint of that log.
func (f *Follower) LatestSigned(ctx context.Context) (tlog.Tree, string, error) {
	var mu sync.Mutex
	var longest tlog.Tree
	var signed string
	ledger := f.jobs.ledger.Load()
	ask := func(ctx context.Context) (bool, error) {
		tree, text, err := f.checkpoint(ctx, ledger)
		mu.Lock()
		defer mu.Unlock()
		if tree.N > longest.N {
			longest, signed = tree, text
		}
		return true, err
	}
	_, err := ledgerclient.Agreed(ctx, ledger, ask, func(answered bool) bool { return answered })
	mu.Lock()
	defer mu.Unlock()
	return longest, signed, err
}

func (f *Follower) checkpoint(ctx context.Context, ledger *ledgerclient.Client) (tlog.Tree, string, error) {
	response, err := ledger.GetCheckpoint(ctx, new(api.GetCheckpointRequest))
	if err != nil {
		return tlog.Tree{}, "", err
	}
	tree, err := f.cfg.Network.Checkpoint(response.Checkpoint)
	return tree, response.Checkpoint, err
}

// Run gives handle every leaf after from, once and in order. From is zero, or from [Follower.Latest], or some run's
// After; with no Hash it is just an index. A slow handler only slows the stream. Call Run once.
//
// It begins at the replica that ctx prefers, or else at the client's home. It returns when ctx ends,
// when handle fails, or with [ledgerclient.ErrLogLost] or a [DroppedError].
func (f *Follower) Run(ctx context.Context, from tlog.Tree, handle func(*evidence.Run) error) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	f.jobs.forgetOpen() // they may have had milestones since they were fetched, and before from
	f.read.Store(&from)
	deliver := func(run *evidence.Run) error {
		defer f.jobs.retire(f.jobs.advance(run))
		if err := handle(run); err != nil {
			stop(err)
			return err
		}
		f.read.Store(new(run.After))
		f.jobs.trim()
		return nil
	}

	// Strictly in turn: a liar passes every probe, and may be the only one that does.
	first := f.jobs.ledger.Load().Pool.Order(ctx)[0]
	for turn, failures := 0, 0; ctx.Err() == nil; turn++ {
		ledger := f.jobs.ledger.Load()
		pool := ledger.Pool
		replica := (first + f.stepsAt(turn, pool.Len())) % pool.Len()
		rounds := min(failures/pool.Len(), mostDoublings)
		heard, err := f.stay(ctx, ledger, replica, f.cfg.Patience<<rounds, deliver)
		f.cfg.Log.Debug("no longer following the log at a replica", "replica", replica+1, "why", err)
		if failures++; heard || errors.Is(err, errHandedOver) {
			failures = 0
		}
		if read := f.read.Load(); read.Hash != (tlog.Hash{}) && (errors.Is(err, errOtherLog) || api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND) {
			if err := f.checkKept(ctx, ledger, *read); errors.Is(err, ledgerclient.ErrLogLost) {
				return err
			}
		}
		if api.ReasonOf(err) == api.Reason_REASON_GONE {
			if err := f.checkHorizon(ctx, ledger); err != nil {
				return err
			}
		}
		sleep.For(ctx, pool.Backoff(hedge.LeastPause<<rounds))
	}
	return context.Cause(ctx)
}

// stepsAt returns how far from its first replica the follower goes at some turn. Each round has every replica once.
func (f *Follower) stepsAt(turn, replicas int) int {
	if turn %= replicas; turn == 0 {
		return 0
	}
	return 1 + (turn-1+f.cfg.Spread)%(replicas-1)
}

// checkKept is brief, since a liar can bring it about.
func (f *Follower) checkKept(ctx context.Context, ledger *ledgerclient.Client, read tlog.Tree) error {
	ctx, cancel := context.WithTimeout(ctx, ledger.Pool.Allow(f.cfg.Patience))
	defer cancel()
	_, err := ledger.Kept(ctx, f.cfg.Network, read)
	return err
}

// stay follows one replica for as long as it serves well, and reports whether it ever did.
func (f *Follower) stay(ctx context.Context, ledger *ledgerclient.Client, replica int, patience time.Duration, deliver func(*evidence.Run) error) (heard bool, err error) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	if f.leave.Store(&leave); ledger != f.jobs.ledger.Load() {
		return false, errHandedOver
	}
	var waits stopwatch
	watching.Go(func() { leave(f.awaitLag(ctx, ledger, replica, patience, &waits)) })

	pool := ledger.Pool
	silence := time.AfterFunc(pool.Allow(patience), func() { leave(errSilent) })
	defer silence.Stop()
	waits.start()
	err = ledger.StreamLog(ctx, replica, f.Read(), func(response *api.FollowLogResponse) error {
		// The handler's time is not the replica's fault.
		silence.Stop()
		waits.stop()
		err := f.take(response, deliver)
		if err == nil {
			heard = true
			f.heard.Store(new(time.Now()))
		}
		waits.start()
		silence.Reset(pool.Allow(patience))
		return err
	})
	return heard, cmp.Or(context.Cause(ctx), err)
}

func (f *Follower) take(response *api.FollowLogResponse, deliver func(*evidence.Run) error) error {
	if response.Proof == nil {
		return nil
	}
	run, err := f.cfg.Network.Run(response)
	switch read := f.read.Load(); {
	case err != nil:
		return err
	case run.Before.N != read.N:
		return fmt.Errorf("it sent event %d in place of %d", run.Before.N, read.N)
	case read.N > 0 && read.Hash != tlog.Hash{} && run.Before.Hash != read.Hash:
		return errOtherLog
	}
	return deliver(run)
}
