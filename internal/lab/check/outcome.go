package check

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// neverBegan judges a poll that the ledger never took.
func (j *judge) neverBegan(p *Poll) {
	switch {
	case p.Request == nil:
		j.violateIn(p, FairRun, "was never requested")
	case p.Request.Job != 0: // promise 1 has dealt with it
	case responsive(intersection(j.quorum, j.someGateway), Span{p.Request.Sent, p.FirstCloses}):
		j.violateIn(p, Timeliness, "could not be requested: %s", p.Request.Error)
	default:
		p.Excused = true
	}
}

// A task is a stage that needs a threshold of members.
type task struct {
	name   string
	window Span
	// begins is when members could set to work.
	begins  float64
	timeout string // the failure that it ends in
	answers []history.Contribution
	// quorum is when the ledger could do its part, and whole when no fault hindered that.
	quorum, whole spans
}

func (j *judge) keyGen(p *Poll) task {
	drawn := *p.Record.Drawn
	t := task{"key", Span{drawn, min(drawn+p.Group.Windows.KeyGen, p.FirstCloses)}, drawn, keyGenTimeout, p.Record.Dealings, j.quorum, j.ledgerWhole}
	if j.inFifthAt(t.window.To) { // dealings then go through its boxes
		t.quorum, t.whole = j.quorumFor(p), j.wholeFor(p)
	}
	return t
}

func (j *judge) decryption(p *Poll) task {
	begins := j.sealDue(p)
	if p.Record.Sealed != nil {
		begins = min(begins, *p.Record.Sealed)
	}
	return task{"decryption", Span{p.Closes, p.Deadline()}, begins, decryptionTimeout, p.Record.Shares, j.quorumFor(p), j.wholeFor(p)}
}

// outcome checks promise 4: the poll went as far as its live members could take
// it and no further, and if it failed, then for the right reason and on time.
func (j *judge) outcome(p *Poll) {
	r := p.Record
	before := len(j.Violations)
	if r.Drawn != nil && r.Keyed != nil {
		j.finished(p, j.keyGen(p))
	}
	switch {
	case r.Drawn == nil:
		j.failedToDraw(p)
	case r.Keyed == nil:
		j.failedIn(p, j.keyGen(p))
	case len(p.Acknowledged) < p.Group.MinBallots || (len(p.Acknowledged) == 0 && lackedBallots(r)):
		if r.Failure == committeeUnreachable && r.Sealed != nil {
			j.violateIn(p, Timeliness, "blames its committee, which takes no ballots")
		}
		outThroughout := r.Failure == ledgerUnavailable && r.Sealed != nil && *r.Sealed >= p.Deadline()-tolerance && len(r.Absent) == 0 &&
			!j.ledgerWhole.covers(Span{p.Deadline() - p.grace() - failWithin, p.Deadline()})
		if !lackedBallots(r) && !outThroughout {
			j.violateIn(p, Timeliness, "is below its minimum, and ended as %s %s", r.Stage, r.Failure)
		}
		j.failedBetween(p, p.Closes, j.sealDue(p))
	case !p.Complete():
		j.failedIn(p, j.decryption(p))
	default:
		j.finished(p, j.decryption(p))
		j.endedBy(p, p.Deadline())
		p.WaitedForThreshold = j.waitedForThreshold(p)
	}
	if r.Closed != nil && *r.Closed < p.Closes-tolerance {
		j.violateIn(p, Timeliness, "closed at %.3f s, before its closing time of %.3f s", *r.Closed, p.Closes)
	}
	p.Excused = !p.Complete() && len(j.Violations) == before
}

func lackedBallots(r *history.Record) bool {
	return r.Failure == tooFewBallots || r.Failure == committeeUnreachable
}

// finished checks a task that the ledger says was done.
func (j *judge) finished(p *Poll, t task) {
	if _, possible := j.members(p.Record.Committee, t); possible < p.Group.Threshold {
		j.violateIn(p, Timeliness, "passed its %s window, in which only %d members were ever live", t.name, possible)
	}
	inTime := count(t.answers, func(answer history.Contribution) bool { return answer.At <= t.window.To+tolerance })
	if inTime < p.Group.Threshold {
		j.violateIn(p, Timeliness, "passed its %s window, in which only %d members answered", t.name, inTime)
	}
}

func (j *judge) failedIn(p *Poll, t task) {
	r := p.Record
	if owed, _ := j.members(r.Committee, t); owed >= p.Group.Threshold {
		j.violateIn(p, Timeliness, "failed as %s, though %d members were live in its %s window", r.Failure, owed, t.name)
	}
	switch {
	case r.Failure == t.timeout:
		j.namesTheAbsent(p, t)
		if t.quorum.within(t.window) == 0 && t.window.length() > failWithin {
			j.violateIn(p, Timeliness, "blames its members for a %s window in which the ledger had no quorum", t.name)
		}
	case r.Failure != ledgerUnavailable || t.whole.covers(Span{t.window.From - failWithin, t.window.To}):
		j.violateIn(p, Timeliness, "missed its %s window, and ended as %s %s", t.name, r.Stage, r.Failure)
	case len(r.Absent) > 0:
		j.violateIn(p, Timeliness, "blames %v for the ledger's outage", r.Absent)
	}
	j.failedOnTime(p, t.window.To)
}

func (j *judge) namesTheAbsent(p *Poll, t task) {
	silent := slices.DeleteFunc(slices.Clone(p.Record.Committee), func(member string) bool {
		return slices.ContainsFunc(t.answers, func(answer history.Contribution) bool { return answer.Member == member })
	})
	if !slices.Equal(slices.Sorted(slices.Values(silent)), slices.Sorted(slices.Values(p.Record.Absent))) {
		j.violateIn(p, Timeliness, "names %v as absent, and those that did not answer are %v", p.Record.Absent, silent)
	}
}

func (j *judge) failedToDraw(p *Poll) {
	r := p.Record
	window := Span{r.Requested, min(r.Requested+cmp.Or(r.DrawWindow, j.history.Run.DrawWindow), p.FirstCloses)}
	switch r.Failure {
	case notEnoughOperators:
		// An operator that was heard from in this time cannot have been marked away.
		recent := Span{r.Requested - j.history.Run.AwayAfter - owedAfter, r.Requested}
		present := count(j.history.Run.Nodes, func(node history.Node) bool {
			return node.Kind == history.Operator && j.live[node.Name].covers(recent)
		})
		if present >= p.Group.Committee {
			j.violateIn(p, Timeliness, "failed as %s, though %d operators were present", r.Failure, present)
		}
		j.endedBy(p, window.To)
	case randomnessTimeout, ledgerUnavailable:
		if responsive(j.quorum, window) {
			j.violateIn(p, Timeliness, "failed as %s, though the ledger had a quorum to draw with", r.Failure)
		}
		j.failedOnTime(p, window.To)
	default:
		j.violateIn(p, Timeliness, "has no committee, and ended as %s %s", r.Stage, r.Failure)
	}
}

func (j *judge) failedOnTime(p *Poll, deadline float64) { j.failedBetween(p, deadline, deadline) }

// failedBetween checks that a poll failed no sooner than it might, and was seen to soon after it had to.
func (j *judge) failedBetween(p *Poll, earliest, deadline float64) {
	if ended := *p.Record.Ended; ended < earliest-tolerance {
		j.violateIn(p, Timeliness, "failed at %.3f s, before its deadline of %.3f s", ended, earliest)
	}
	j.endedBy(p, deadline)
	// The ledger's own stamp could say anything, so see when it showed from outside.
	limit := j.quorum.firstStretch(deadline, failWithin)
	first := slices.IndexFunc(p.sightings, func(s history.Sighting) bool { return s.Record.Final() })
	if seen := p.sightings[first].At; seen > limit {
		j.violateIn(p, Timeliness, "was first seen to have failed at %.2f s; its deadline was %.2f s, and the limit %.2f s", seen, deadline, limit)
	}
}

func (j *judge) endedBy(p *Poll, deadline float64) {
	if ended, limit := *p.Record.Ended, j.quorum.firstStretch(deadline, failWithin); ended > limit {
		j.violateIn(p, Timeliness, "ended at %.2f s; its deadline was %.2f s, and the limit %.2f s", ended, deadline, limit)
	}
}

// waitedForThreshold reports whether, at some time after the close, the members
// that had given a share and those that were live were too few between them.
func (j *judge) waitedForThreshold(p *Poll) bool {
	var useful []spans
	for _, member := range p.Record.Committee {
		set := j.live[member]
		for _, share := range p.Record.Shares {
			if share.Member == member {
				set = union(set, spans{{share.At, forever}})
			}
		}
		useful = append(useful, set)
	}
	lacking := atLeast(p.Group.Threshold, useful...).complement()
	// A share can be stamped just after the fault that stopped its sender.
	const inFlight = 0.25
	return lacking.within(Span{p.Closes, *p.Record.Ended}) > inFlight
}
