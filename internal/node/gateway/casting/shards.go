package casting

// What a gateway knows of each shard: whether it is out, and whether voters wait for it.

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A shardState is guarded by the desk's lock.
type shardState struct {
	// droppedAt is when the shard last failed to keep some ballots, unless the log has taken a row of it since.
	droppedAt time.Time
	// workedAt is when it last passed a probe, or the log took a row of it.
	workedAt time.Time
	// silent says that it failed its last probe, and probing that another is under way.
	silent, probing bool
	// crowdedUntil is when the last of the voters who found no room should be back.
	crowdedUntil time.Time
	// crowd is the latest time in which the log shows that most gateways said so.
	crowd *api.Crowded
	// outFromMs and outUntilMs bound the latest time in which it or the ledger was out. WasOut says that this goes on.
	outFromMs, outUntilMs int64
	wasOut                bool
	// lateMs is when the keepers last left the questions of a doubt unanswered.
	lateMs int64
}

func (d *desk) shard(number uint32) *shardState {
	if d.shards[number] == nil {
		d.shards[number] = new(shardState)
	}
	return d.shards[number]
}

func (d *desk) shardOf(poll uint64) *shardState {
	return d.shard(lineOf(d.env.follower.Known(poll)).Shard)
}

// failsStores reports whether it has lately let ballots be dropped. A voter who waits uploads again well within V.
func (s *shardState) failsStores() bool { return time.Since(s.droppedAt) < intake.V }

func (s *shardState) tookRows() { s.droppedAt, s.workedAt = time.Time{}, time.Now() }

// keptWaiting notes that a timely voter has found no room, and will stay away for some time.
func (s *shardState) keptWaiting(pause time.Duration) {
	if until := time.Now().Add(pause + intake.W); until.After(s.crowdedUntil) {
		s.crowdedUntil = until
	}
}

// timeLeft is until a poll is sealed whoever is awaited.
func (d *desk) timeLeft(record *api.Job) time.Duration {
	return d.shard(lineOf(record).Shard).timeLeft(record, d.nowMs())
}

// timeLeft allows for an outage only once the poll has outlived its usual last moment. Until then, it may be this gateway's alone.
func (s *shardState) timeLeft(record *api.Job, nowMs int64) time.Duration {
	lastMs := s.lastMomentMs(record)
	if lastMs <= nowMs {
		lastMs = max(lastMs, records.LastMoment(record, s.outUntilMs-max(s.outFromMs, record.ClosesMs())))
	}
	return time.Duration(lastMs-nowMs) * time.Millisecond
}

// mindOutages notes for each shard whether it, or the ledger, is out now.
func (d *desk) mindOutages(nowMs int64) {
	ledgerIsOut := d.lacksSigners || time.Since(d.inTouch) >= intake.W
	for _, s := range d.shards {
		s.mindOutage(ledgerIsOut || s.silent, nowMs)
	}
}

func (s *shardState) mindOutage(isOut bool, nowMs int64) {
	if isOut && !s.wasOut {
		s.outFromMs = nowMs
	}
	if s.wasOut = isOut; isOut {
		s.outUntilMs = nowMs
	}
}

// lastMomentMs counts a crowd's time only as far as the log shows it, since this gateway's may be the only one.
func (s *shardState) lastMomentMs(record *api.Job) int64 {
	crowdedMs := max(0, s.crowd.GetUntilMs()-max(s.crowd.GetFromMs(), record.ClosesMs()))
	return records.LastMoment(record, min(crowdedMs, records.MostCrowdedMs(record.Spec())))
}

// troubledShards returns what a beat says of them, in order. Failed stores count only while a seal waits: they may
// be those of one poll that has used up its room, which must not stop the sale of others.
func (d *desk) troubledShards() (out, crowded []uint32) {
	for _, number := range slices.Sorted(maps.Keys(d.shards)) {
		s := d.shards[number]
		if s.silent || (s.failsStores() && d.core.FirstCloseIn(number) <= d.nowMs()) {
			out = append(out, number)
		}
		if time.Now().Before(s.crowdedUntil) && d.env.edition.isAtLeast(genesis.FifthEdition) {
			crowded = append(crowded, number)
		}
	}
	return out, crowded
}

// dueProbes returns the shards that should be tried now, and whether some seal is late.
//
// A seal keeps its patience only while all gateways find its shard out, so a late one's is tried even with no voter.
// Nor is a poll sold into such a shard, so one that is for sale is tried once nothing has shown for W that it works.
func (d *desk) dueProbes(shards []genesis.Shard, sells bool) (due []uint32, sealIsLate bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, listed := range shards {
		number := uint32(i)
		s, isLate := d.shard(number), d.core.FirstCloseIn(number) <= d.nowMs()-d.env.Retry.Milliseconds()
		switch sealIsLate = sealIsLate || isLate; {
		case s.probing:
		case !isLate && (!sells || listed.Closed):
			s.silent = false
		case isLate || s.silent || time.Since(s.workedAt) >= intake.W:
			s.probing, due = true, append(due, number)
		}
	}
	d.lacksSigners = d.lacksSigners && sealIsLate
	return due, sealIsLate
}

// probed takes a failure that the ledger shared for no news, unless a seal waits. No poll can be sold
// while the ledger is away, and the report would only have the first ones refused once both are back.
func (d *desk) probed(shard uint32, works, ledgerAnswered bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.shard(shard)
	if s.probing = false; works {
		s.silent, s.workedAt = false, time.Now()
	} else if ledgerAnswered || d.core.FirstCloseIn(shard) <= d.nowMs() {
		s.silent = true
	}
}

// probe also tries the ledger, in the middle third of its time, which any outage of both that fails it must cover.
func (p *Path) probe(ctx context.Context, shard uint32) {
	ofLedger, cancel := context.WithTimeout(ctx, 2*intake.W/3)
	defer cancel()
	var ledgerAnswered atomic.Bool
	control := time.AfterFunc(intake.W/3, func() {
		_, err := p.env.keepers().Ledger.Status(ofLedger)
		ledgerAnswered.Store(err == nil)
	})
	defer control.Stop()
	works := p.bundler.InReach(ctx, shard)
	p.desk.probed(shard, works, ledgerAnswered.Load())
}

func (p *Path) probeShards(ctx context.Context) {
	sleep.Every(ctx, p.env.Retry, func(time.Duration) {
		sells := p.env.edition.isAtLeast(genesis.FifthEdition) && p.polls.ofNetwork()
		due, sealIsLate := p.desk.dueProbes(p.polls.latest().AllShards(), sells)
		for _, shard := range due {
			go p.probe(ctx, shard)
		}
		if sealIsLate {
			p.probeSigners(ctx)
		}
	})
}
