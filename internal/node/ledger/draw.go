package ledger

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/ledger/backlog"
	"github.com/quorumglass/quorumglass/internal/node/ledger/drawing"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	partsTopic = "beacon"
	// partsQueue bounds the messages that wait while a beacon is combined.
	partsQueue = 256
	// drawRetry is how often parts are repeated, and how soon a new leader, or one
	// whose draw failed, looks for undrawn jobs.
	drawRetry = 100 * time.Millisecond
	// For each partsPerRetry, up to mostUnrepeated, one more retry passes between repeats.
	partsPerRetry, mostUnrepeated = 16, 4
	// A look at the line of undrawn jobs takes about a microsecond for each, and every entry calls for one. So
	// once there are more than shortLine, looks are spaced by perUndrawn for each, and a request's cost stays the same.
	shortLine, perUndrawn = 64, 20 * time.Microsecond
)

var errFalsePart = errors.New("its part of a beacon does not verify")

type heardParts struct {
	from  int
	parts []drawing.Part
}

func (n *node) hearParts(from int, data []byte) {
	parts, err := drawing.Decode(data)
	if err != nil {
		n.refuseFrom(from, faultyPart, err)
		return
	}
	select {
	case n.parts <- heardParts{from, parts}:
	default: // they are repeated
	}
}

// A drawer drives package drawing's table. It makes beacons a few at a time, by
// deadline, so a rush of requests leaves half of the processors free, and its first jobs start at once.
type drawer struct {
	*node
	table *drawing.Table
	// pacers has one for each shard, so that keys are made faster with more of them.
	pacers   map[uint32]*backlog.Pacer
	nextLook time.Time
	// unrepeated counts the retries since parts were last repeated.
	unrepeated int

	proposing sync.Map // of the ids under way
	proposals sync.WaitGroup
}

// draw has the replicas make each new job's beacon, and one of them propose it. A
// job that is given its beacon twice, by an old leader and a new, comes to no
// harm: it has only one.
func (n *node) draw(ctx context.Context) {
	d := &drawer{node: n, table: drawing.New(drawing.Config{
		Self:     n.replica.Status().Self,
		Replicas: len(n.genesis.Replicas),
		Part:     n.secrets.Beacon.Part,
		Combine:  n.checker.Beacons().Combine,
		Width:    n.drawWidth,
		Each:     sideBySide,
	})}
	d.pacers = map[uint32]*backlog.Pacer{}
	defer d.proposals.Wait()
	retry := time.NewTicker(drawRetry)
	defer retry.Stop()
	for ctx.Err() == nil {
		again := d.step(ctx)
		if rest := time.Until(d.nextLook); rest > 0 {
			sleep.For(ctx, rest)
		}
		select {
		case <-ctx.Done():
		case <-again:
		case <-n.state.Undrawn():
		case heard := <-n.parts:
			d.receive(heard)
		case <-retry.C:
			d.repeat()
		}
		for range len(n.parts) {
			d.receive(<-n.parts)
		}
	}
}

// step does what can be done now, and returns a channel that is ready when there may be more.
func (d *drawer) step(ctx context.Context) (again <-chan struct{}) {
	// In this order, no job is taken for drawn that was only not yet requested.
	newest, cosigned := d.state.Summary().Jobs, d.prover.Latest()
	line := d.state.AwaitingBeacon()
	d.nextLook = time.Now().Add(time.Duration(len(line)-shortLine) * perUndrawn)
	waiting := backlog.Front(line, d.checkedAt, d.replica.Now())
	d.tell(d.table.Update(waiting, newest, cosigned.Size))
	if len(waiting) == 0 {
		return nil
	}
	worked := d.combine()
	for worked && time.Now().Before(d.nextLook) {
		worked = d.combine()
	}
	if status := d.replica.Status(); status.Open && d.awaited() == nil {
		d.proposeDraws(ctx, waiting, status.Leader)
	}
	if !worked {
		return cosigned.Replaced
	}
	now := make(chan struct{})
	close(now)
	return now
}

func (d *drawer) combine() (worked bool) {
	worked, liars := d.table.Combine()
	for _, replica := range liars {
		d.refuseFrom(replica, faultyPart, errFalsePart)
	}
	return worked
}

// repeat takes longer over many parts. Most of those are of jobs that have their beacons everywhere, and wait for room.
func (d *drawer) repeat() {
	parts := d.table.Given()
	if d.unrepeated++; d.unrepeated > min(len(parts)/partsPerRetry, mostUnrepeated) {
		d.unrepeated = 0
		d.tell(parts)
	}
}

func (d *drawer) tell(parts []drawing.Part) {
	if d.astray() != nil {
		return
	}
	for some := range slices.Chunk(parts, drawing.MaxParts) {
		d.replica.Tell(partsTopic, drawing.Encode(some))
	}
}

func (d *drawer) receive(heard heardParts) { d.table.Receive(heard.from, heard.parts) }

func (d *drawer) proposeDraws(ctx context.Context, waiting []*api.Job, leader int) {
	for _, record := range waiting {
		beacon := d.table.Beacon(record.Id)
		if !d.table.Proposes(record.Id, leader, time.Now()) {
			continue
		}
		if _, underWay := d.proposing.LoadOrStore(record.Id, nil); underWay {
			continue
		}
		pacer := d.pacerOf(d.checkedAt(record))
		d.proposals.Go(func() {
			defer d.proposing.Delete(record.Id)
			if err := d.drawJob(ctx, pacer, record, beacon); err != nil && ctx.Err() == nil {
				d.log.Warn("could not draw a committee; will try again", "job", record.Id, "error", err)
				time.Sleep(drawRetry)
			}
		})
	}
}

func (d *drawer) pacerOf(shard uint32) *backlog.Pacer {
	if d.pacers[shard] == nil {
		d.pacers[shard] = backlog.NewPacer(func() backlog.View {
			atBoxes := d.workIsAtBoxes()
			own := d.state.Hub().Dealing(func(other uint32) bool { return other == shard || !atBoxes })
			return backlog.View{Open: own, Now: d.replica.Now(), RoundTrip: d.replica.Status().RoundTrip, Lag: d.load.Lag(), Behind: d.behind(shard)}
		})
	}
	return d.pacers[shard]
}

func (d *drawer) drawJob(ctx context.Context, pacer *backlog.Pacer, record *api.Job, beacon *api.Beacon) error {
	defer pacer.Wait(ctx, record, d.replica.Now())()
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	draw := &rulespb.Draw{Entries: []*rulespb.Draw_Entry{{Job: record.Id, Beacon: beacon}}}
	_, err := d.propose(ctx, &rulespb.Command{Kind: &rulespb.Command_Draw{Draw: draw}})
	return err
}

// sideBySide calls work with each number below count, all at once.
func sideBySide(count int, work func(i int)) {
	var others sync.WaitGroup
	defer others.Wait()
	for i := 1; i < count; i++ {
		others.Go(func() { work(i) })
	}
	work(0)
}
