package line

// Members on slow links take minutes over a surge. What is sent to them waits in queues from which it cannot be
// called back, though another gateway has it counted meanwhile, or the member dies and a spare should have it.
// So a lane keeps only some seconds of work with its members, in short batches if they are slow. The rest
// waits in line, and each gateway takes its own part of it first, so that two seldom send the same ballot.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

// A lane gives its members backlog of work at a time, but leastBacklog ballots however slow they are, and at first.
const backlog, leastBacklog = 10 * time.Second, 16

// A passage is a batch's way through the members.
type passage struct {
	began time.Time
	took  time.Duration
	// among is how many of the lane's ballots were with them when it began, with its own.
	among int
}

// carries returns how many ballots may be with the members at this pace, and in a batch.
func (p passage) carries() (ballots, batch int) {
	ballots = max(int(float64(p.among)*backlog.Seconds()/max(p.took, pause).Seconds()), leastBacklog)
	if p.took < slow {
		return ballots, min(ballots, ballot.MaxBatch)
	}
	return ballots, min(ballots/2, ballot.MaxBatch)
}

// isWithMembers leaves out a batch whose last signatures are overdue, or that some have no room for. Others may pass it.
func (b *Batch) isWithMembers(now time.Time) bool {
	stuck := b.crowded != nil || b.noRoom != nil || (b.signers != nil && now.Sub(b.lastSigned) >= backlog)
	return b.stage <= certifying && !stuck
}

func (l *lane) withMembers(now time.Time) (ballots int) {
	for _, b := range l.batches {
		if b.isWithMembers(now) {
			ballots += len(b.Ballots)
		}
	}
	return ballots
}

// pending is the passage so far of the oldest batch that is with the members, and that no other has passed.
func (l *lane) pending(now time.Time) (p passage) {
	for _, b := range l.batches {
		if b.stage == certifying && b.isWithMembers(now) && !b.passage.began.Before(l.committee.latest.began) {
			return passage{b.passage.began, now.Sub(b.passage.began), b.passage.among}
		}
	}
	return p
}

// sendsAll reports whether the lane keeps nothing back. A poll's only gateway repeats no other's
// work. And while many polls wait for the gateway's own window, each must use its turn.
func (l *lane) sendsAll() bool {
	return l.Gateways < 2 || (l.lines.holdsBack() && len(l.lines.lanes) >= manyLanes)
}

// allowance returns how many ballots the lane's next batch may have. It is zero while the members have enough to do.
func (l *lane) allowance(now time.Time) int {
	if l.sendsAll() {
		return ballot.MaxBatch
	}
	latest, pending := l.committee.latest, l.pending(now)
	most, batch := latest.carries()
	if pending.took >= slow {
		mostNow, batchNow := pending.carries()
		most, batch = min(most, mostNow), min(batch, batchNow)
	}
	// The wait may be none of this lane's making, so it is never kept from what it needs to finish its part.
	round := max(latest.took, pending.took)
	spare := l.SealsBy.Sub(now) - round - backlog
	if spare <= 0 {
		return ballot.MaxBatch
	}
	ownPart := max(float64(l.countedHere+1)/float64(l.seenCounted+1), 1/float64(l.Gateways))
	needed := ownPart * float64(len(l.queue)) * round.Seconds() / max(spare, pause).Seconds()
	switch {
	case l.withMembers(now) >= max(most, int(needed)):
		return 0
	case l.lines.holdsBack():
		return ballot.MaxBatch
	}
	return min(max(batch, int(needed)/2), ballot.MaxBatch)
}

// ownFirst sorts the ballots that may go with the queue's first by their distance, if the members are slow and a batch
// cannot take all. Voters who wait long go to all of the poll's gateways, which would otherwise send the same ones.
func (l *lane) ownFirst(now time.Time, size int) {
	if l.sendsAll() || len(l.queue) <= size || max(l.committee.latest.took, l.pending(now).took) < slow {
		return
	}
	var places []int
	var ballots []*Ballot
	for at, b := range l.queue {
		if b.state == queued && b.mayGoWith(l.queue[0]) {
			places, ballots = append(places, at), append(ballots, b)
		}
	}
	slices.SortFunc(ballots, func(a, b *Ballot) int { return cmp.Compare(l.distance(a), l.distance(b)) })
	for i, at := range places {
		l.queue[at] = ballots[i]
	}
}

// distance is from this gateway, on a ring over which the poll's gateways are spaced and its serials scattered.
func (l *lane) distance(b *Ballot) uint32 {
	const golden = 0x9e3779b9
	d := b.Serial*golden - uint32(l.Place)*(math.MaxUint32/uint32(l.Gateways))
	return min(d, -d)
}
