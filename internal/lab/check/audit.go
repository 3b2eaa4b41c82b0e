package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// audit checks that the ballots were kept, unless more disks were lost than
// they are promised to survive.
func (j *judge) audit(p *Poll) {
	switch audit, kept := p.Audit, j.custodyOf(p); {
	case audit == nil:
		if !p.Spared && j.lastSighting-*p.Record.Ended < j.history.Run.Retention {
			j.violateIn(p, KeptBallots, "was not audited")
		}
	case audit.Verdict == history.AuditOK:
	case audit.Verdict != history.AuditUnavailable:
		j.violateIn(p, KeptBallots, "has the audit verdict %q: %s", audit.Verdict, audit.Detail)
	case audit.To-*p.Record.Ended < j.history.Run.Retention && j.disksLostAtOnce(p) <= kept.survives:
		j.violateIn(p, KeptBallots, "lost no more than %d %s' disks at once, and yet: %s", j.disksLostAtOnce(p), kept.kind, audit.Detail)
	}
}

// survivable is how many members' disks a poll's ballots must outlive.
func survivable(threshold int) int {
	if threshold >= 6 {
		return 3
	}
	return 0
}

// disksLostAtOnce is the most members or boxes whose ballots were missing together. A wiped
// disk is missing until it has had time to be repaired, with enough members in
// reach. One that the audit could not reach is missing from when it was last seen.
func (j *judge) disksLostAtOnce(p *Poll) int {
	if p.Record.Keyed == nil {
		return 0
	}
	kept := j.custodyOf(p)
	gone := make([]spans, len(kept.nodes))
	helpers := []spans{j.quorum}
	for i, member := range kept.nodes {
		for _, down := range j.live[member].complement() {
			if down.From <= p.Audit.To && down.To >= p.Audit.From {
				gone[i] = append(gone[i], down)
			}
		}
		helpers = append(helpers, union(j.live[member], gone[i]))
	}
	// A repair is surely possible with every member in reach. It is also possible
	// while so few are out of reach or unrepaired that their loss would be survived.
	allInReach := intersection(helpers...)
	useless := j.withWipes(p, gone, allInReach)
	for i, member := range kept.nodes {
		useless[i] = union(useless[i], j.live[member].complement())
	}
	enough := intersection(j.quorum, atLeast(kept.survives+1, useless...).complement())
	missing := j.withWipes(p, gone, union(allInReach, enough))
	most := 0
	for len(atLeast(most+1, missing...)) > 0 {
		most++
	}
	return most
}

// withWipes adds, to the times when each member is gone, those from each loss of
// its disk until it has been up for long enough while repairs were possible.
func (j *judge) withWipes(p *Poll, gone []spans, possible spans) []spans {
	missing := slices.Clone(gone)
	for i, member := range j.custodyOf(p).nodes {
		repairing := intersection(possible, j.live[member])
		for _, fault := range j.faults[member] {
			if fault.Do.LosesData() && fault.From > *p.Record.Keyed && fault.From < p.Audit.To {
				missing[i] = union(missing[i], spans{{fault.From, repairing.after(spanOf(fault).To, repairWithin)}})
			}
		}
	}
	return missing
}
