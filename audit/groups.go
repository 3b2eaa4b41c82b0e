package audit

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkGroups compares the record's groups with the recount's, and works out
// again which of them had to be withheld. It reports whether all is well.
func (r *recount) checkGroups() bool {
	turnout, closed := r.record.GetFinal().GetTurnout(), r.record.GetClosed()
	if !slices.Equal(r.turnout.Groups, turnout.GetGroups()) || !slices.Equal(r.turnout.GroupWeights, turnout.GetGroupWeights()) {
		r.check.find(BallotAltered, "the groups have %v ballots weighing %v, and the record says %v weighing %v",
			r.turnout.Groups, r.turnout.GroupWeights, turnout.GetGroups(), turnout.GetGroupWeights())
		return false
	}
	due := records.Withheld(r.record.Spec(), r.turnout)
	if closed != nil && !slices.Equal(due, closed.GetWithheld()) {
		r.check.find(BrokenRule, "groups %v, counted from 0, had to be withheld, and the record withholds %v", due, closed.GetWithheld())
		return false
	}
	return true
}
