package erawatch

import (
	"cmp"
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// ErrEnded is the cause with which the end of an era cancels work.
var ErrEnded = errors.New("the network has entered a later era")

// An Era is what a node builds on while one is the present. It never changes.
type Era struct {
	*era.Era
	// Evidence takes this era's checkpoints, and no others.
	Evidence *evidence.Network
	Scope    intake.Scope
	// LossMs is the time of the last loss, or zero. What a node learned under another value may no longer be in the log.
	LossMs int64

	watch *Watch
	life  context.Context
	end   func()
}

func (w *Watch) newEra() *Era {
	present := w.network.Era()
	e := &Era{
		Era: present, Evidence: w.network.In(present), LossMs: w.network.Eras().LossMs(present),
		Scope: intake.Scope{Network: w.network.ID, Era: present.ID}, watch: w,
	}
	e.life, e.end = context.WithCancel(context.Background())
	return e
}

// Seek has every replica asked for later records soon.
func (e *Era) Seek() { sleep.Wake(e.watch.unknown) }

// Ended reports whether the node has left this era.
func (e *Era) Ended() bool { return e.life.Err() != nil }

// During returns a context that also ends with the era, by [ErrEnded].
func (e *Era) During(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(e.life, func() { cancel(ErrEnded) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// Ledger returns a client of this era's replicas. It sets the options' Addresses and OnOutage, and by default it succeeds the watch's last.
func (e *Era) Ledger(options ledgerclient.Options) *ledgerclient.Client {
	options.Addresses, options.OnOutage = e.addresses(), func() { sleep.Wake(e.watch.out) }
	options.Succeeds = cmp.Or(options.Succeeds, e.watch.ledger.Load())
	ledger := ledgerclient.New(e.Network, options)
	e.watch.ledger.Store(ledger)
	return ledger
}

// addresses keeps each configured one with its replica's key, until a charter gives that replica another.
func (e *Era) addresses() []string {
	addresses := make([]string, len(e.Network.Replicas))
	for i, address := range e.watch.cfg.Ledgers {
		filed := e.watch.filed.Network.Replicas[i]
		if seat := e.Network.Roster().Seat(filed.Key); seat >= 0 && e.Network.Replicas[seat].Address == filed.Address {
			addresses[seat] = address
		}
	}
	return addresses
}
