package audit

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkGroups compares the record's groups with the recount's, and reports whether they are the same.
func (r *recount) checkGroups() bool {
	turnout := r.record.GetFinal().GetTurnout()
	if !slices.Equal(r.turnout.Groups, turnout.GetGroups()) || !slices.Equal(r.turnout.GroupWeights, turnout.GetGroupWeights()) {
		r.check.find(BallotAltered, "the groups have %v ballots weighing %v, and the record says %v weighing %v",
			r.turnout.Groups, r.turnout.GroupWeights, turnout.GetGroups(), turnout.GetGroupWeights())
		return false
	}
	return true
}

// checkWithheld works out again which groups had to be withheld.
func (e *examination) checkWithheld(c *check) {
	spec, turnout, withheld := e.record.Spec(), e.record.GetFinal().GetTurnout(), e.record.GetClosed().GetWithheld()
	if len(turnout.GetGroups()) != len(spec.GetGroups()) {
		c.find(BrokenRule, "the turnout is not of the poll's groups")
	} else if due := records.Withheld(spec, turnout); !slices.Equal(due, withheld) {
		c.find(BrokenRule, "groups %v, counted from 0, had to be withheld, and the record withholds %v", due, withheld)
	}
}
