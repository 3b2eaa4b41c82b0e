// Package box is a ballot box: one keeper's part of a shard. It checks and syncs the ballots that gateways
// bring, and signs for them; fetches the others that the log takes; and signs each sealed poll's total.
//
// It believes only the cosigned log, and nothing else has it delete a ballot. docs/boxes.md tells the whole.
package box

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A Box outlasts the failures of its disk. Each ends one opening of its folder, and it then tries another.
type Box struct {
	cfg      Config
	tunables *Tunables
	log      *slog.Logger
	eras     *erawatch.Watch
	settings *settings
	limits   *limits
	handle   func(http.ResponseWriter, *http.Request, []byte)
	metrics  *metrics

	// started is closed once its first opening serves or has failed.
	started  chan struct{}
	endStart func()
	// copying is set until a box that began on an empty or old folder has first caught up.
	copying atomic.Bool

	mu      sync.Mutex
	current *opening
	whyNot  error // why there is none
}

// New returns a box that refuses every call until it runs. It reads only the records of the eras.
func New(cfg Config) (*Box, error) {
	if cfg.Disk == nil {
		cfg.Disk = vfs.Default
	}
	if cfg.Eras == nil {
		cfg.Eras = store.Eras{FS: cfg.Disk, Dir: cfg.Dir}
	}
	eras, err := erawatch.Open(erawatch.Config{Genesis: cfg.Genesis, Ledgers: cfg.Ledgers, Storage: cfg.Eras, Log: cfg.Log})
	if err != nil {
		return nil, err
	}
	b := &Box{
		cfg: cfg, tunables: cmp.Or(cfg.Tunables, Defaults()), log: cmp.Or(cfg.Log, slog.Default()), eras: eras,
		limits: newLimits(), metrics: newMetrics(), whyNot: errIdle, started: make(chan struct{}),
	}
	b.copying.Store(cfg.MayBeOld || store.IsCopying(cfg.Disk, cfg.Dir))
	b.endStart = sync.OnceFunc(func() { close(b.started) })
	b.settings, b.handle = newSettings(eras.Present().Network, cfg.Identity), newHandler(b)
	if cfg.Metrics != nil {
		cfg.Metrics.MustRegister(b.collectors()...)
	}
	return b, nil
}

// Run works until ctx ends, and then returns nil. It returns sooner only if its folder is another box's.
func (b *Box) Run(ctx context.Context) error {
	b.eras.Recall()
	for t := b.newTerm(nil); ; t = b.newTerm(t.ledger) {
		b.set(nil, errors.New("it has yet to hear from the ledger"))
		if err := t.run(ctx); err != nil || ctx.Err() != nil {
			return err
		}
	}
}

// keepOpen opens the folder again after each failure.
func (t *term) keepOpen(ctx context.Context) error {
	// A key's place never changes within an era. So a box that its first settings list reads its folder while the ledger is still starting.
	if t.settings.now().keeper == 0 {
		t.giveAway(ctx)
		await(ctx, t.listed)
	}
	for worked := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		err := t.work(ctx)
		t.endStart()
		if t.set(nil, err); ctx.Err() != nil {
			break
		}
		t.metrics.failures.Inc()
		t.log.Error("the ballot box has stopped", "why", err)
		if errors.Is(err, store.ErrForeign) {
			return err
		}
		if time.Since(began) > t.tunables.Stall {
			worked = time.Now()
		}
		// The pause adds little to an outage, and keeps a long one from filling the log.
		sleep.For(ctx, min(max(time.Since(worked)/10, t.tunables.Retry), t.tunables.LongestRetry))
	}
	return nil
}

// Serve is [Box.Run] for a box that has a port of its own. It closes the listener.
func (b *Box) Serve(ctx context.Context, listener net.Listener) error {
	defer listener.Close()
	group, ctx := errgroup.WithContext(ctx)
	connections := newConnections()
	server := transport.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { b.serve(w, r, connections) }), b.cfg.Identity)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	transport.QueueHandshakes(server, limit.NewQueue().Admit)
	group.Go(func() error { return b.Run(ctx) })
	group.Go(func() error {
		return transport.Serve(ctx, server, limit.Listen(transport.Gatherable(listener), connections[stranger]))
	})
	return group.Wait()
}

// join waits until the settings in force list the box, and then learns the ledger's time. A starting replica answers
// the first as soon as it can, and by then the second needs no retry. It returns early only if ctx ends.
func (t *term) join(ctx context.Context) {
	for ctx.Err() == nil {
		switch err := t.settings.learn(ctx, t.ledger, t.era.Evidence); {
		case err != nil:
			t.explain(err)
			sleep.For(ctx, t.tunables.Rejoin)
		case t.settings.now().keeper == 0:
			t.explain(errUnlisted)
			t.awaitAmendment(ctx)
		default:
			close(t.listed)
			if t.ledger.LearnTime(ctx) == nil {
				close(t.timed)
			}
			return
		}
	}
}

// awaitAmendment asks no more than whether the settings have changed, since a box may be unlisted for good.
func (t *term) awaitAmendment(ctx context.Context) {
	for asked := 0; sleep.For(ctx, t.tunables.Retry) == nil; asked++ {
		if status, _ := t.ledger.Status(t.ledger.Elsewhere(ctx, asked)); status.GetSettings() > t.settings.now().number {
			return
		}
	}
}

// await reports whether a step of the box's start is reached before ctx ends.
func await(ctx context.Context, step <-chan struct{}) bool {
	select {
	case <-step:
		return true
	case <-ctx.Done():
		return false
	}
}

var (
	errIdle     = errors.New("it has not started")
	errUnlisted = errors.New("no shard in the settings has its key")
)

// idle reports whether the network has no use for this box.
func (b *Box) idle() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return errors.Is(b.whyNot, errIdle) || errors.Is(b.whyNot, errUnlisted)
}

func (b *Box) set(current *opening, whyNot error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.current, b.whyNot = current, whyNot
}

// explain says why the box has yet to join, unless its folder has failed, which matters more.
func (b *Box) explain(whyNot error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	select {
	case <-b.started:
	default:
		b.whyNot = whyNot
	}
}

// use calls f with the folder kept open, or says why it is not.
func (b *Box) use(f func(*opening)) error {
	b.mu.Lock()
	o, whyNot := b.current, b.whyNot
	if o != nil {
		o.users.Add(1)
		defer o.users.Done()
	}
	b.mu.Unlock()
	if o == nil {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "this ballot box is not serving: %v", whyNot)
	}
	f(o)
	return nil
}

// Ready returns nil if the box takes ballots and is level. Until then it counts as a lost disk.
func (b *Box) Ready() (err error) {
	closed := b.use(func(o *opening) {
		if why := o.health.cutOff(); why != nil {
			err = why
		} else if lost := o.onlyLost(); lost != nil {
			err = lost
		} else if progress := o.store.Progress(); !progress.Level {
			err = fmt.Errorf("the ballot box is catching up, and knows of %d ballots that it lacks", progress.Missing)
		} else if o.upkeep.behind.Load() {
			err = cmp.Or(o.old.checkRoom(), errors.New("the ballot box is catching up on batches from before edition 3"))
		}
		err = cmp.Or(o.fit(), err)
	})
	return cmp.Or(closed, err)
}
