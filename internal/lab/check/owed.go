package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// The rule on receipts, in seconds. It is the specification: see docs/promises.md.
const (
	// A ballot that was not in line must be sent earlyBy and so many round trips before the close; or
	// earlyByIfStruck before it, if its first gateway was under a fault.
	earlyBy, earlyRoundTrips = 1.0, 4
	earlyByIfStruck          = 3.0
	// A chance is leastChance of a working network, and a second more for each
	// backlogPerSecond ballots, for each shard, that were sent while it did not work.
	leastChance, backlogPerSecond = 3.0, 2000.0
	// The network does not yet work for warmUp after a part of it returns.
	warmUp = 2.0
)

// owedReceipts checks that every ballot that was owed a receipt got one, and
// notes how long each voter waited.
func (j *judge) owedReceipts(p *Poll) {
	works := intersection(j.quorumFor(p), j.someGateway).delayed(warmUp)
	var lost offenders
	for _, cast := range p.Casts {
		if cast.Kind != plan.Valid && cast.Kind != plan.Change {
			continue
		}
		due := max(cast.Scheduled, cast.Woke)
		if counted, ok := p.receiptFor(turnOf(cast)); ok {
			p.ReceiptWaits = append(p.ReceiptWaits, Wait{due, max(0, counted.Answered-due)})
			continue
		}
		if due < p.Closes-lostAfter {
			p.ReceiptWaits = append(p.ReceiptWaits, Wait{due, LostWait})
		}
		if cast.Start() < p.Closes {
			p.Lost++
			p.EarliestLost = max(p.EarliestLost, p.Closes-cast.Start())
		} else if cast.Scheduled < p.Closes {
			p.BegunLate++
		}
		if j.cameInTime(p, cast) && (cast.Woke == 0 || p.wokeInTime(cast)) && j.hadItsChance(p, cast, works) {
			p.LostOwed++
			what := "valid ballots that were owed a receipt and never acknowledged"
			if cast.Left > p.Closes-j.plan.Workload.Network.RoundTripMs/2000 {
				what += ", and that left the lab too late to arrive by the close"
			}
			lost.add(what, cast.Serial)
		}
	}
	j.violateAll(p, Receipts, &lost)
}

func (j *judge) cameInTime(p *Poll, cast history.Cast) bool {
	if cast.WasInLine() && !j.betrayed(p, cast) {
		return true
	}
	if j.FirstGatewayStruck(cast) {
		return cast.Sent <= p.Closes-earlyByIfStruck
	}
	return cast.WasInLine() || cast.Sent <= j.owedUntil(p)
}

// owedUntil returns the last time at which a ballot can be sent, and be owed a receipt with no ticket.
func (j *judge) owedUntil(p *Poll) float64 {
	roundTrip := j.plan.Workload.Network.RoundTripMs / 1000
	return p.Closes - earlyBy - earlyRoundTrips*roundTrip
}

// betrayed reports whether the only gateway that had a ballot in line before the close did not mean it.
func (j *judge) betrayed(p *Poll, cast history.Cast) (betrayed bool) {
	for _, try := range cast.Tries {
		switch {
		case try.InLine == nil:
		case slices.ContainsFunc(j.faults[try.Gateway], func(f history.Fault) bool { return f.Betrays }):
			betrayed = true
		case *try.InLine < p.Closes:
			return false
		}
	}
	return betrayed
}

func (j *judge) hadItsChance(p *Poll, cast history.Cast, works spans) bool {
	window := Span{cast.Sent, j.lastMoment(p, surelyOut(j.quorumFor(p)).complement())}
	worksForIt := intersection(works, spans{{-forever, j.strandedAt(p, cast)}})
	if worksForIt.covers(window) {
		return true
	}
	// Those that were sent earlier in the same outage are ahead of it in line.
	var backlog int
	for _, outage := range works.complement() {
		if outage.To > window.From {
			backlog += j.sentIn(Span{outage.From, min(outage.To, window.To)})
		}
	}
	shards := float64(max(1, len(j.shards)))
	return worksForIt.within(window) >= leastChance+float64(backlog)/backlogPerSecond/shards
}

// strandedAt returns when the network stopped working for a ballot for good: when
// every gateway, or two that had it in line, had been under a fault near the close.
func (j *judge) strandedAt(p *Poll, cast history.Cast) float64 {
	struckAt := func(gateway string) float64 { return j.troubled[gateway].next(p.Closes - earlyByIfStruck) }
	every := -forever
	for gateway := range j.troubled {
		every = max(every, struckAt(gateway))
	}
	holders := []float64{forever, forever}
	for _, try := range cast.Tries {
		if try.InLine != nil {
			holders = append(holders, max(*try.InLine, struckAt(try.Gateway)))
		}
	}
	slices.Sort(holders)
	return min(every, holders[1])
}

// sentIn counts the submissions, to any poll, that were first sent in a span.
func (j *judge) sentIn(span Span) int {
	if j.sendings == nil {
		for _, cast := range j.history.Casts {
			j.sendings = append(j.sendings, cast.Sent)
		}
		slices.Sort(j.sendings)
	}
	from, _ := slices.BinarySearch(j.sendings, span.From)
	to, _ := slices.BinarySearch(j.sendings, span.To)
	return max(0, to-from)
}
