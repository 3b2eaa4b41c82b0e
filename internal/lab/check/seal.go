package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// These are in seconds.
const (
	// A poll takes batches for half of its decryption window, and no more than maxGrace.
	maxGrace = 300.0
	// The seal is due so long after the last thing that could hold it up.
	sealWithin, sealWithinIfStruck = 2.0, 4.0
	// If every gateway has failed, it waits until one has been back for steadyAfter, or for longestAbsence with a quorum.
	steadyAfter, longestAbsence = 3.0, 15.0
	// A gateway that is paused or cut off for no longer than blink stays steady.
	blink = 1.0
	// A machine is overloaded when this share of its cores is busy, in a sample
	// that ends no more than sampleSlack from the time in question.
	saturated, sampleSlack = 0.9, 1.0
)

// grace is G, and doubt D.
func (p *Poll) grace() float64 { return min(p.Group.Windows.Decrypt/2, maxGrace) }
func (p *Poll) doubt() float64 { return max(0, p.grace()/10-steadyAfter) }

// sealsBy returns the poll's last moment, if the network served at those times and no others.
func (p *Poll) sealsBy(served spans) float64 {
	last := p.Closes + p.grace()
	for _, out := range served.complement() {
		if out.From < last {
			last += max(0, out.To-max(out.From, p.Closes))
		}
	}
	return min(last, p.Deadline()-p.grace())
}

// surelyOut returns the outages that the ledger must have seen, given when the lab had a quorum running.
func surelyOut(quorum spans) (out spans) {
	for _, span := range quorum.complement() {
		if span.length() > sealWithinIfStruck {
			out = append(out, Span{span.From + sealWithinIfStruck, span.To})
		}
	}
	return out
}

// sealDue returns when the poll should have been sealed.
func (j *judge) sealDue(p *Poll) float64 {
	settled := p.Closes
	for _, cast := range p.Acknowledged {
		settled = max(settled, cast.Answered)
	}
	able := intersection(j.quorumFor(p), j.heldOpen().complement())
	due, last := able.firstStretch(settled, sealWithin), j.lastMoment(p, j.quorumFor(p))
	if j.hasNoTurnLeft(p) {
		return min(j.quorumFor(p).firstStretch(settled, sealWithin), last)
	}
	inDoubt := Span{p.Closes, due}
	if p.doubt() > 0 {
		inDoubt.From -= steadyAfter + p.doubt()
	}
	for gateway, troubled := range j.troubled {
		switch {
		case j.isLongDead(p, gateway, inDoubt.To):
			due = max(due, able.firstStretch(settled, sealWithinIfStruck))
		case troubled.touches(inDoubt):
			due = max(due, able.firstStretch(settled, sealWithinIfStruck+p.doubt()))
		}
		if troubled.touches(inDoubt) || troubled.touches(Span{p.Closes - steadyAfter, p.Closes}) {
			due = max(due, able.firstStretch(j.awaitsGatewaysUntil(p), sealWithin))
		}
	}
	return min(due, last)
}

// awaitsGatewaysUntil returns the close, unless every gateway was out then, or only just back.
func (j *judge) awaitsGatewaysUntil(p *Poll) float64 {
	able := j.quorumFor(p)
	until := able.after(p.Closes, longestAbsence)
	if p.doubt() > 0 {
		until = p.Deadline()
	}
	for gateway := range j.troubled {
		for _, live := range j.beating(gateway) {
			// One that fails again before a seal is due may not have cleared the poll, and none can while the ledger is out.
			if steady := max(p.Closes, live.From+steadyAfter); able.firstStretch(steady, sealWithin) <= live.To {
				until = min(until, steady)
			}
		}
	}
	return until
}

// beating returns when a gateway was live, or away too briefly for the ledger to notice.
func (j *judge) beating(gateway string) spans {
	dead := j.struck(gateway, workload.Action.EndsProcess)
	return slices.DeleteFunc(j.live[gateway].complement(), func(away Span) bool { return away.length() <= blink && !dead.touches(away) }).complement()
}

// heldOpen returns when a gateway that never releases a poll was live. No replica can tell it from one that has a line.
func (j *judge) heldOpen() spans {
	var held spans
	for _, fault := range j.history.Faults {
		if fault.Holds {
			held = union(held, intersection(spans{spanOf(fault)}, j.anyOf(1, fault.Nodes)))
		}
	}
	return held
}

// seal checks that a poll with a key was sealed, not before its close, and was
// cut short only for a reason.
func (j *judge) seal(p *Poll) {
	switch r := p.Record; {
	case r.Keyed == nil:
	case r.Sealed == nil:
		if r.Closed != nil || lackedBallots(r) {
			j.violateIn(p, Timeliness, "stopped taking ballots, and has no seal")
		}
	case *r.Sealed < p.Closes-tolerance:
		j.violateIn(p, Timeliness, "was sealed at %.3f s, before its closing time of %.3f s", *r.Sealed, p.Closes)
	case slices.ContainsFunc(r.Warnings, isOfNoGateway) && !p.refusedAny(overWeight):
		j.violateIn(p, Receipts, "warns that it was full, and refused no ballot as %s", overWeight)
	case !r.CutShort && !slices.ContainsFunc(r.Warnings, func(w history.Warning) bool { return !isOfNoGateway(w) }):
	case !j.faultedBeforeSeal(p) && !j.overloaded(p) && !j.keptWaiting(p) && !p.hadSleepers():
		j.violateIn(p, Receipts, "was cut short, with no fault and no overload; its seal names %+v", r.Warnings)
	}
}

// isOfNoGateway tells the ledger's own count of the ballots that found a poll full.
func isOfNoGateway(w history.Warning) bool { return w.Gateway == "" }

func (p *Poll) refusedAny(reason string) bool {
	return slices.ContainsFunc(p.Casts, func(cast history.Cast) bool {
		return cast.Refusal == reason || slices.ContainsFunc(cast.Tries, func(try history.Try) bool { return try.Refusal == reason })
	})
}

// faultedBeforeSeal reports whether a node that takes the poll's ballots
// was under a fault between its request and its seal.
func (j *judge) faultedBeforeSeal(p *Poll) bool {
	life := Span{p.Record.Requested, *p.Record.Sealed}
	return slices.ContainsFunc(j.history.Run.Nodes, func(node history.Node) bool {
		return j.takesBallots(p, node) && union(j.struck(node.Name, anyFault), j.troubled[node.Name]).touches(life)
	})
}

// overloaded reports whether some machine's cores were all in use between the
// poll's close and its seal, or one of its voters found a line full.
func (j *judge) overloaded(p *Poll) bool {
	busy := slices.ContainsFunc(j.history.Samples, func(s history.Sample) bool {
		return s.Busy >= saturated && s.At >= p.Closes-sampleSlack && s.At <= *p.Record.Sealed+sampleSlack
	})
	return busy || slices.ContainsFunc(p.Casts, func(cast history.Cast) bool {
		return slices.ContainsFunc(cast.Tries, func(try history.Try) bool { return try.Refusal == overloaded })
	})
}
