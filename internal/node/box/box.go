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
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/box/store"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A Box outlasts the failures of its disk. Each ends one opening of its folder, and it then tries another.
type Box struct {
	cfg      Config
	tunables *Tunables
	log      *slog.Logger
	network  *evidence.Network
	ledger   *ledgerclient.Client
	boxes    *boxclient.Client
	settings *settings
	limits   *limits
	handle   func(http.ResponseWriter, *http.Request, []byte)
	metrics  *metrics

	// These are closed once the settings in force list the box; it knows the ledger's time; and its first opening serves or has failed.
	listed, timed, started chan struct{}
	endStart               func()

	mu      sync.Mutex
	current *opening
	whyNot  error // why there is none
}

// New returns a box that refuses every call until it runs. It does no I/O.
func New(cfg Config) (*Box, error) {
	network, err := evidence.NewNetwork(cfg.Genesis)
	if err != nil {
		return nil, err
	}
	if given, want := len(cfg.Ledgers), len(cfg.Genesis.Replicas); given != 0 && given != want {
		return nil, fmt.Errorf("%d addresses are given for %d replicas", given, want)
	}
	if cfg.Disk == nil {
		cfg.Disk = vfs.Default
	}
	dialer := transport.Dialer{Identity: cfg.Identity, Proxy: cfg.Proxy, Network: cfg.Network, Peer: true}
	b := &Box{
		cfg: cfg, tunables: cmp.Or(cfg.Tunables, Defaults()), log: cmp.Or(cfg.Log, slog.Default()), network: network,
		ledger: ledgerclient.New(cfg.Genesis, ledgerclient.Options{Dialer: dialer, Addresses: cfg.Ledgers}),
		limits: newLimits(), metrics: newMetrics(), whyNot: errIdle,
		listed: make(chan struct{}), timed: make(chan struct{}), started: make(chan struct{}),
	}
	b.endStart = sync.OnceFunc(func() { close(b.started) })
	b.boxes = boxclient.New(cfg.Genesis, dialer, b.ledger.Pool.URL)
	b.settings, b.handle = newSettings(cfg.Genesis, cfg.Identity, b.boxes), newHandler(b)
	if cfg.Metrics != nil {
		cfg.Metrics.MustRegister(b.collectors()...)
	}
	return b, nil
}

// Run works until ctx ends, and then returns nil. It returns sooner only if its folder is another box's.
func (b *Box) Run(ctx context.Context) error {
	defer b.ledger.Close()
	defer b.boxes.Close()
	b.set(nil, errors.New("it has yet to hear from the ledger"))
	var joining sync.WaitGroup
	defer joining.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	joining.Go(func() { b.join(ctx) })
	// A key's place never changes. So a box that the genesis lists reads its folder while the ledger is still starting.
	if b.settings.now().keeper == 0 {
		await(ctx, b.listed)
	}
	for worked := time.Now(); ctx.Err() == nil; {
		began := time.Now()
		err := b.work(ctx)
		b.endStart()
		if b.set(nil, err); ctx.Err() != nil {
			break
		}
		b.metrics.failures.Inc()
		b.log.Error("the ballot box has stopped", "why", err)
		if errors.Is(err, store.ErrForeign) {
			return err
		}
		if time.Since(began) > b.tunables.Stall {
			worked = time.Now()
		}
		// The pause adds little to an outage, and keeps a long one from filling the log.
		sleep.For(ctx, min(max(time.Since(worked)/10, b.tunables.Retry), b.tunables.LongestRetry))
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
	group.Go(func() error { return transport.Serve(ctx, server, limit.Listen(listener, connections[stranger])) })
	return group.Wait()
}

// join waits until the settings in force list the box, and then learns the ledger's time. A starting replica answers
// the first as soon as it can, and by then the second needs no retry. It returns early only if ctx ends.
func (b *Box) join(ctx context.Context) {
	for ctx.Err() == nil {
		switch err := b.settings.learn(ctx, b.ledger, b.network); {
		case err != nil:
			b.explain(err)
			sleep.For(ctx, b.tunables.Rejoin)
		case b.settings.now().keeper == 0:
			b.explain(errUnlisted)
			b.awaitAmendment(ctx)
		default:
			close(b.listed)
			if b.ledger.LearnTime(ctx) == nil {
				close(b.timed)
			}
			return
		}
	}
}

// awaitAmendment asks no more than whether the settings have changed, since a box may be unlisted for good.
func (b *Box) awaitAmendment(ctx context.Context) {
	for asked := 0; sleep.For(ctx, b.tunables.Retry) == nil; asked++ {
		if status, _ := b.ledger.Status(b.ledger.Elsewhere(ctx, asked)); status.GetSettings() > b.settings.now().number {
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
		if progress := o.store.Progress(); !progress.Level {
			err = fmt.Errorf("the ballot box is catching up, and knows of %d ballots that it lacks", progress.Missing)
		} else if o.upkeep.behind.Load() {
			err = cmp.Or(o.old.checkRoom(), errors.New("the ballot box is catching up on batches from before edition 3"))
		}
		err = cmp.Or(o.fit(), err)
	})
	return cmp.Or(closed, err)
}
