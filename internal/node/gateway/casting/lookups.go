package casting

// A voter who waits for a look-up has no ticket yet, so the result must warn if the keepers hold one up at a close.
// Only a fault that the gateway sees for itself counts, or any caller could put a warning on a result.

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/node/gateway/awaited"
	"github.com/quorumglass/quorumglass/internal/node/gateway/logbook"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A doubt is whether the keepers have held up the look-ups of one poll or roll.
type doubt struct {
	shard uint32
	// hold keeps the poll from being cleared meanwhile, if the doubt arose before its close.
	hold *awaited.Arrival
	// hindered is the first of them that has failed, or was slow.
	hindered *logbook.LookUp
}

// lookUp notes that a voter may be waiting for the ledger's word on a poll or a roll, and returns what takes the outcome.
func (d *desk) lookUp(need Need, number uint64) (end func(error)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tick()
	begin := d.book.LookUp
	if need == ToChange {
		begin = d.book.LookUpBallot
	}
	l := begin(number)
	d.doubt(number, nil)
	return func(err error) {
		d.mu.Lock()
		defer d.mu.Unlock()
		failed := api.ReasonOf(err) == api.Reason_REASON_UNAVAILABLE
		hindered := failed || d.nowMs()-l.BeganMs() >= d.env.Beat.Milliseconds()
		d.tick()
		if d.book.LookedUp(l, err == errPastCopy || (failed && d.isOutOfTouch()) || (hindered && d.keepersWereLate(number, l))); hindered {
			d.doubt(number, l)
		}
	}
}

// keepersWereLate reports whether a poll's have left the gateway's own questions unanswered since a look-up began.
func (d *desk) keepersWereLate(id uint64, l *logbook.LookUp) bool {
	record := d.pollOf(id)
	return record != nil && d.shard(lineOf(record).Shard).lateMs > l.BeganMs()
}

// pollOf returns the poll that has some number. For a standing roll's, it returns the one with which its voters have least time.
func (d *desk) pollOf(number uint64) *api.Job {
	if record := d.env.follower.Known(number); record != nil {
		return record
	}
	return d.env.follower.Known(d.env.agendas.NextToClose(number, d.nowMs()))
}

func (d *desk) doubt(id uint64, hindered *logbook.LookUp) {
	record := d.pollOf(id)
	if !takesBallots(record) {
		return
	}
	if d.doubts[id] == nil {
		d.doubts[id] = &doubt{shard: lineOf(record).Shard, hold: d.core.Arrive(record.Id, d.nowMs(), 0)}
		if d.book.MissedSince(id, d.nowMs()-d.env.Retry.Milliseconds()) { // a seal that it could delay warns already
			d.core.Checked(d.doubts[id].hold)
		}
		sleep.Wake(d.doubted)
	}
	if d.doubts[id].hindered == nil {
		d.doubts[id].hindered = hindered
	}
}

// takeDoubts returns them by shard and poll, and ends those whose look-ups have all been answered.
func (d *desk) takeDoubts() (byShard map[uint32]map[uint64]*doubt, nearAClose bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	byShard, asked := map[uint32]map[uint64]*doubt{}, d.book.Asked()
	for id, open := range d.doubts {
		switch shard := open.shard; {
		case open.hindered == nil && !asked[id]:
			d.core.Checked(open.hold)
		case byShard[shard] == nil:
			byShard[shard] = map[uint64]*doubt{id: open}
		default:
			byShard[shard][id] = open
		}
	}
	clear(d.doubts)
	return byShard, d.core.ClosesIn(d.nowMs()-intake.W.Milliseconds(), d.nowMs()+intake.W.Milliseconds())
}

// settleDoubts takes the outcome of the questions that the gateway put at some time.
func (d *desk) settleDoubts(doubts map[uint64]*doubt, askedMs int64, answered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.tick()
	asked := d.book.Asked()
	for id, open := range doubts {
		if !answered {
			d.shard(open.shard).lateMs = d.nowMs()
			d.book.HeldUp(id, askedMs)
		}
		for _, each := range []*doubt{open, d.doubts[id]} { // the second has arisen meanwhile
			if each != nil && each.hindered != nil {
				d.book.LookedUp(each.hindered, d.keepersWereLate(id, each.hindered))
			}
		}
		if asked[id] {
			d.doubt(id, nil)
		}
		d.core.Checked(open.hold)
	}
}

// checkLookUps finds out why some have failed or are waiting. Beats still get through if only boxes are lacking, or signers.
func (p *Path) checkLookUps(ctx context.Context) {
	for gap := p.env.Step; sleep.For(ctx, gap) == nil; {
		select {
		case <-p.desk.doubted:
		case <-ctx.Done():
		}
		byShard, nearAClose := p.desk.takeDoubts()
		askedMs := p.desk.nowMs()
		var checks sync.WaitGroup
		for shard, doubts := range byShard {
			checks.Go(func() { p.desk.settleDoubts(doubts, askedMs, p.keepersAnswer(ctx, shard)) })
		}
		checks.Wait()
		if gap = p.env.Retry; nearAClose {
			gap = p.env.Step
		}
	}
}

// keepersAnswer reports whether Q replicas, and Q boxes of a shard, answer about as promptly as a knock must be answered.
func (p *Path) keepersAnswer(ctx context.Context, shard uint32) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	const roundTrips = 4 // a box may need a new connection
	go hedge.Expire(ctx, p.env.Beat+roundTrips*p.env.keepers().Ledger.RoundTrip()+time.Since(p.env.input.Since()), cancel)
	boxes, err := p.env.keepers().archive.Shard(shard)
	if err != nil {
		return false
	}
	var inReach bool
	var probes sync.WaitGroup
	probes.Go(func() { inReach = p.bundler.InReach(ctx, shard) })
	for box := range boxes.Keepers() {
		if !boxes.Health.IsSuspect(box) { // until it is, a download waits for one that is silent
			probes.Go(func() { boxes.Health.Passes(ctx, box) })
		}
	}
	_, err = p.env.follower.Latest(ctx)
	probes.Wait()
	return err == nil && inReach && ctx.Err() == nil
}

// miss notes that somebody who named a poll was turned away for want of the ledger.
func (d *desk) miss(id uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if takesBallots(d.env.follower.Known(id)) {
		d.book.LookedUp(d.book.LookUp(id), true)
	}
}

// A Need is why a voter would ask the ledger about a number.
type Need int

const (
	// ToOpen is for all that comes before a first ballot: a roll's list of polls, and their records, keys and details.
	ToOpen Need = iota
	// ToChange is for the ballot that a change replaces.
	ToChange
)

// LookUp must surround a question that the gateway cannot answer from memory, and without which a voter may get no ticket.
func (p *Path) LookUp(need Need, number uint64) (end func(error)) {
	switch record, closed := p.env.follower.Known(number), p.env.agendas.Closed(number); {
	case need == ToOpen && p.env.agendas.IsStanding(number):
	case need == ToOpen && closed.Roll != 0:
		number = closed.Roll
	case record == nil || record.Final != nil || !p.polls.serves(record):
		return func(error) {}
	case need == ToOpen: // one who names no poll opens all of the roll's
		number = record.RollID()
	case record.Spec().GetChanges() == 0:
		return func(error) {}
	}
	return p.desk.lookUp(need, number)
}

// probeSigners finds out whether look-ups must fail for want of Q replicas, while fewer still take beats.
func (p *Path) probeSigners(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, intake.W)
	defer cancel()
	_, err := p.env.follower.Latest(ctx)
	p.desk.mu.Lock()
	defer p.desk.mu.Unlock()
	p.desk.lacksSigners = err != nil
}
