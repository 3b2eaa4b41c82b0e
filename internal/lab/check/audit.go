package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// audit checks that the ballots were kept, unless more disks were lost than
// they are promised to survive.
func (j *judge) audit(p *Poll) {
	switch audit := p.Audit; {
	case audit == nil:
		if !p.Spared && j.lastSighting-*p.Record.Ended < j.history.Run.Retention {
			j.violateIn(p, KeptBallots, "was not audited")
		}
	case audit.Verdict == history.AuditOK:
	case audit.Verdict != history.AuditUnavailable:
		j.violateIn(p, KeptBallots, "has the audit verdict %q: %s", audit.Verdict, audit.Detail)
	case audit.To-*p.Record.Ended < j.history.Run.Retention && j.disksLostAtOnce(p) <= j.survivable():
		j.violateIn(p, KeptBallots, "lost no more than %d boxes' disks at once, and yet: %s", j.disksLostAtOnce(p), audit.Detail)
	}
}

// survivable is how many boxes' disks a poll's ballots must outlive.
func (j *judge) survivable() int { return j.plan.Workload.Network.Quorum() - 1 }

// disksLostAtOnce is the most boxes whose ballots were missing together. A wiped
// disk is missing until it has had time to be repaired, with enough others in
// reach. One that the audit could not reach is missing from when it was last seen.
// Boxes inside the replicas are not counted, so no loss is excused there.
func (j *judge) disksLostAtOnce(p *Poll) int {
	if p.Record.Keyed == nil {
		return 0
	}
	boxes := j.boxesOf(p)
	gone := make([]spans, len(boxes))
	helpers := []spans{j.quorum}
	for i, box := range boxes {
		for _, down := range j.live[box].complement() {
			if down.From <= p.Audit.To && down.To >= p.Audit.From {
				gone[i] = append(gone[i], down)
			}
		}
		helpers = append(helpers, union(j.live[box], gone[i]))
	}
	// A repair is surely possible with every box in reach. It is also possible
	// while so few are out of reach or unrepaired that their loss would be survived.
	allInReach := intersection(helpers...)
	useless := j.withWipes(p, gone, allInReach)
	for i, box := range boxes {
		useless[i] = union(useless[i], j.live[box].complement())
	}
	enough := intersection(j.quorum, atLeast(j.survivable()+1, useless...).complement())
	missing := j.withWipes(p, gone, union(allInReach, enough))
	most := 0
	for len(atLeast(most+1, missing...)) > 0 {
		most++
	}
	return most
}

// withWipes adds, to the times when each box is gone, those from each loss of
// its disk until it has been up for long enough while repairs were possible.
func (j *judge) withWipes(p *Poll, gone []spans, possible spans) []spans {
	missing := slices.Clone(gone)
	for i, box := range j.boxesOf(p) {
		repairing := intersection(possible, j.live[box])
		for _, fault := range j.faults[box] {
			if fault.Do.LosesData() && fault.From > *p.Record.Keyed && fault.From < p.Audit.To {
				missing[i] = union(missing[i], spans{{fault.From, repairing.after(spanOf(fault).To, repairWithin)}})
			}
		}
	}
	return missing
}
