package casting

// Voters' own downloads of pictures can fill a gateway's link. Knocks and beats are small, and still pass. How fast a reply
// leaves is for its reader to choose, so near a close the gateway times its own traffic to the replicas: dials, and a large transfer.

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// heavyDemand is how many bytes of details must have gone out, with no pause of V, before the link is timed.
	heavyDemand = 4 << 20
	// ballastSize fits in any question to a replica, and a timing has up to mostBallasts.
	ballastSize, mostBallasts = 60 << 10, 4
	// mostNeeded bounds what one voter is taken to need. An election's contests may be for many constituencies.
	mostNeeded = 1 << 20
)

// A demand has the details that voters have lately been sent. It is safe for concurrent use.
type demand struct {
	mu   sync.Mutex
	sent map[detailsHash]sending
}

type sending struct {
	size, times int
	last        time.Time
}

func (d *demand) note(hash detailsHash, size int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sent == nil {
		d.sent = map[detailsHash]sending{}
	}
	d.sent[hash] = sending{size, d.sent[hash].times + 1, time.Now()}
}

// ifHeavy returns nil while they come to little.
func (d *demand) ifHeavy() map[detailsHash]sending {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.sent, func(_ detailsHash, s sending) bool { return time.Since(s.last) >= intake.V })
	total := 0
	for _, s := range d.sent {
		total += s.size * s.times
	}
	if total < heavyDemand {
		return nil
	}
	return maps.Clone(d.sent)
}

// mindLink has the look-ups of a roll miss if the link is full just before a close, while its voters are fetching large details.
func (p *Path) mindLink(ctx context.Context) {
	k := p.newKnocker()
	var usual dialTimes
	var timedAt time.Time
	began := time.Now()
	for sleep.For(ctx, p.env.Retry-time.Since(began)) == nil {
		began = time.Now()
		sent := p.demand.ifHeavy()
		if (sent == nil || usual == nil) && time.Since(timedAt) >= usualLasts && p.hasLargeDetails() {
			usual, timedAt = k.timeDials(ctx), time.Now()
		}
		rolls, needed := p.closingAmong(sent)
		if len(rolls) == 0 {
			continue
		}
		if miss := p.desk.mayMiss(rolls); k.isLinkFull(ctx, usual, needed) {
			miss()
			p.env.Log.Warn("this gateway's link is too full to send voters their polls' details in time, so results that close now will warn; add a gateway, or use smaller pictures")
		}
	}
}

// hasLargeDetails reports whether the open polls' come to enough to fill a link.
func (p *Path) hasLargeDetails() bool {
	size := 0
	for _, id := range p.polls.details.polls() {
		if record := p.env.follower.Known(id); takesBallots(record) {
			size += int(record.Spec().GetDetailsSize())
		}
	}
	return size >= ballastSize
}

// closingAmong returns the rolls that are about to have a close and whose voters are fetching large details, and the most bytes that one voter needs.
func (p *Path) closingAmong(demanded map[detailsHash]sending) (rolls []uint64, most int) {
	needed, closing, nowMs := map[uint64]int{}, map[uint64]bool{}, p.desk.nowMs()
	for hash, sent := range demanded {
		counted := map[uint64]bool{}
		for id, roll := range p.polls.details.pollsWith(hash) {
			record := p.env.follower.Known(id)
			if leftMs := record.ClosesMs() - nowMs; takesBallots(record) && leftMs > 0 && leftMs <= 2*intake.W.Milliseconds() {
				closing[roll] = true
			}
			if !counted[roll] {
				counted[roll], needed[roll] = true, needed[roll]+sent.size
			}
		}
	}
	for roll := range closing {
		if needed[roll] >= ballastSize {
			rolls, most = append(rolls, roll), max(most, needed[roll])
		}
	}
	return rolls, min(most, mostNeeded)
}

// mayMiss returns what has the look-ups of some rolls miss, from now until it is called.
func (d *desk) mayMiss(rolls []uint64) (miss func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tick()
	var dated []*logbook.LookUp
	for _, roll := range rolls {
		l := d.book.LookUp(roll)
		d.book.LookedUp(l, false) // it waits for no keeper, so an outage is nothing to it
		dated = append(dated, l)
	}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.tick()
		for _, l := range dated {
			d.book.LookedUp(l, true)
		}
	}
}

// isLinkFull goes by more replicas than may be faulty.
func (k knocker) isLinkFull(ctx context.Context, usual dialTimes, needed int) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepers, signs := k.env.keepers(), make(chan bool, 2)
	witnesses := keepers.Relayed.Pool.Len() - keepers.Era.Network.Signers + 1
	go func() { signs <- k.hasQueue(ctx, usual, witnesses) }()
	go func() { signs <- k.isShareSmall(ctx, keepers, witnesses, needed) }()
	if <-signs {
		return true
	}
	return <-signs
}

// isShareSmall is for a link that gives each connection its turn, and so keeps no dial waiting.
// Its witnesses are the farthest of the first Q to answer, since the nearest may be on this side of the link.
func (p *Path) isShareSmall(ctx context.Context, k *keepers, witnesses, needed int) bool {
	answers, slow := p.nearestReplicas(ctx, k), make(chan bool, witnesses)
	if len(answers) < witnesses {
		return false
	}
	for _, answer := range answers[len(answers)-witnesses:] {
		go func() { slow <- p.isSlowTo(ctx, k, answer, needed) }()
	}
	for range witnesses {
		if !<-slow {
			return false
		}
	}
	return true
}

// A distance is how long a replica took over a small question.
type distance struct {
	replica   int
	roundTrip time.Duration
}

// nearestReplicas returns the first Q to answer, in their order, or as many as do within W.
func (p *Path) nearestReplicas(ctx context.Context, k *keepers) (nearest []distance) {
	began, answers := time.Now(), make(chan distance, k.Relayed.Pool.Len())
	for replica := range cap(answers) {
		go func() {
			if _, err := k.Relayed.GetStatus(hedge.Pin(ctx, replica), new(api.GetStatusRequest)); err == nil {
				answers <- distance{replica, time.Since(began)}
			}
		}()
	}
	for late := time.After(intake.W); len(nearest) < k.Era.Network.Signers; {
		select {
		case answer := <-answers:
			nearest = append(nearest, answer)
		case <-late:
			return nearest
		}
	}
	return nearest
}

// isSlowTo reports whether a replica's connection carries less in W than is needed. One that refuses shows nothing.
func (p *Path) isSlowTo(ctx context.Context, k *keepers, to distance, needed int) bool {
	const roundTrips = 5 // a connection that has been idle starts slowly
	ballasts := min(needed/ballastSize, mostBallasts)
	allowed := intake.W*time.Duration(ballasts*ballastSize)/time.Duration(needed) + roundTrips*to.roundTrip
	timed, expire := context.WithCancel(hedge.Pin(ctx, to.replica))
	defer expire()
	go hedge.Expire(timed, allowed+time.Since(p.env.input.Since()), expire)
	var calls errgroup.Group
	for range ballasts {
		calls.Go(func() error {
			_, err := k.Relayed.GetStatus(timed, withBallast())
			return err
		})
	}
	return calls.Wait() != nil && timed.Err() != nil && ctx.Err() == nil
}

// withBallast returns a question with a field that no version knows, and every replica skips.
func withBallast() *api.GetStatusRequest {
	request := new(api.GetStatusRequest)
	field := protowire.AppendTag(nil, protowire.MaxValidNumber, protowire.BytesType)
	request.ProtoReflect().SetUnknown(protowire.AppendBytes(field, make([]byte, ballastSize)))
	return request
}
