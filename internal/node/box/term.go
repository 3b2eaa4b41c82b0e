package box

import (
	"context"
	"math/bits"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A term is a box in one era, which says who its replicas and its peers are, and what it signs under.
type term struct {
	*Box
	era         *erawatch.Era
	ledger      *ledgerclient.Client
	boxes       *boxclient.Client
	forerunners *forerunners
	// These are closed once the settings in force list the box, and once it knows the ledger's time.
	listed, timed chan struct{}
	// Each opening leaves these to the next: whether its index failed, and how long to bear with a disk that takes no writes.
	badIndex bool
	diskRest time.Duration
}

// newTerm is given the client of the term before, or nil.
func (b *Box) newTerm(last *ledgerclient.Client) *term {
	t := &term{Box: b, era: b.eras.Present(), listed: make(chan struct{}), timed: make(chan struct{})}
	dialer := transport.Dialer{Identity: b.cfg.Identity, Proxy: b.cfg.Proxy, Network: b.cfg.Network, Peer: true}
	t.ledger = t.era.Ledger(ledgerclient.Options{Dialer: dialer, Succeeds: last})
	t.boxes = boxclient.New(t.era.Network, dialer, t.ledger.Pool.URL)
	t.forerunners = dialForerunners(t.era.Evidence.Eras(), t.era.Era, dialer)
	b.settings.enter(t.era.Network, t.boxes)
	return t
}

// run works until ctx or the era ends. It fails only if the folder is another box's.
func (t *term) run(ctx context.Context) error {
	defer t.ledger.Close()
	defer t.boxes.Close()
	if t.forerunners != nil {
		defer t.forerunners.Close()
	}
	var duties sync.WaitGroup
	defer duties.Wait()
	ctx, stop := t.era.During(ctx)
	defer stop()
	duties.Go(func() { t.era.AwaitEnd(ctx, t.ledger) })
	duties.Go(func() { t.join(ctx) })
	duties.Go(func() { t.findReplicas(ctx) })
	return t.keepOpen(ctx)
}

// findReplicas asks each replica in turn where the others are, until the box has joined. That takes Q of them, and only a status tells of those that have moved.
func (t *term) findReplicas(ctx context.Context) {
	for replica := 0; sleep.For(ctx, t.tunables.Retry) == nil && !t.idle(); replica++ {
		select {
		case <-t.listed:
			return
		default:
		}
		asking, cancel := context.WithTimeout(hedge.Pin(ctx, replica%t.ledger.Pool.Len()), intake.W)
		t.ledger.Status(asking) // the client learns from any answer
		// One that has left still answers, so the client sees no outage, though Q may never be found in this era.
		if known, err := t.ledger.GetEras(asking, new(api.GetErasRequest)); err == nil {
			t.eras.Take(known.Records...) // it passes over any that is false
		}
		cancel()
	}
}

// holdersNow renumbers a bundle's holders by their seats in this era, and leaves out those who have gone.
// All who have come since are holders too, or one handover after another would wear the copies away.
// If Q has risen and those are too few, others make it up, in turns that spread the load.
func (t *term) holdersNow(leaf uint64, holders uint32) (now uint32) {
	if leaf >= t.era.FirstLeaf() {
		return holders
	}
	lineage, err := t.era.Evidence.Eras().Lineage(t.era.Era)
	if err != nil {
		return 1<<len(t.era.Network.Replicas) - 1 // with nothing to say who signed for it, all keep it
	}
	for seat, replica := range t.era.Network.Replicas {
		if then := lineage.At(leaf).Network.Roster().Seat(replica.Key); then < 0 || holders>>then&1 == 1 {
			now |= 1 << seat
		}
	}
	seats := uint64(len(t.era.Network.Replicas))
	for turn := leaf; bits.OnesCount32(now) < t.era.Network.Signers; turn++ {
		now |= 1 << (turn % seats)
	}
	return now
}
