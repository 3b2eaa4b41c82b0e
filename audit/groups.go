package audit

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkTurnout compares the record's ballots and weight with a recount's, and reports whether they are the same.
func checkTurnout(c *check, counted, claimed *api.Turnout) bool {
	switch {
	case counted.Ballots > claimed.GetBallots():
		c.find(BallotDropped, "the log acknowledges %d ballots, and only %d were counted", counted.Ballots, claimed.GetBallots())
	case counted.Ballots < claimed.GetBallots():
		c.find(BallotAdded, "%d ballots were counted, and the log acknowledges only %d", claimed.GetBallots(), counted.Ballots)
	case counted.Weight != claimed.GetWeight():
		c.find(BallotAltered, "the ballots weigh %d, and the record says %d", counted.Weight, claimed.GetWeight())
	default:
		return true
	}
	return false
}

// checkParts does the same for each group, and for the ballots that came after the close.
func checkParts(c *check, counted, claimed *api.Turnout) bool {
	switch {
	case !slices.Equal(counted.Groups, claimed.GetGroups()) || !slices.Equal(counted.GroupWeights, claimed.GetGroupWeights()):
		c.find(BallotAltered, "the groups have %v ballots weighing %v, and the record says %v weighing %v",
			counted.Groups, counted.GroupWeights, claimed.GetGroups(), claimed.GetGroupWeights())
	case counted.AfterClose != claimed.GetAfterClose():
		c.find(BrokenRule, "%d ballots were counted after the close, and the record says %d", counted.AfterClose, claimed.GetAfterClose())
	default:
		return true
	}
	return false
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
