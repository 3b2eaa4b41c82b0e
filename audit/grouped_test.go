package audit_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
)

// changeTurnout edits what the close and the end say of the turnout.
func changeTurnout(edit func(*api.Turnout)) func(*forgery) {
	return func(g *forgery) {
		edit(g.job.Closed.Turnout)
		edit(g.job.Final.Turnout)
	}
}

func withhold(groups ...uint32) func(*forgery) {
	return func(g *forgery) { g.job.Closed.Withheld = groups }
}

var withheldWrongly = faults(audit.BrokenRule, audit.WrongShare, audit.WrongResult)

// byGroups is for a poll whose groups have 2, 2, 0 and 1 ballots, with a minimum of 2.
var byGroups = []tampering{
	{"nothing", func(*forgery) {}, nil, false},
	{"a small group released", withhold(), withheldWrongly, true},
	{"its cover released", withhold(2, 3), withheldWrongly, true},
	{"every group withheld", withhold(0, 1, 2, 3), withheldWrongly, true},
	{"a group that the poll lacks", withhold(0, 2, 3, 4), withheldWrongly, true},
	{"a ballot moved", changeTurnout(func(t *api.Turnout) { t.Groups[2], t.Groups[3] = 1, 0 }), faults(audit.BallotAltered), false},
	{"a weight moved", changeTurnout(func(t *api.Turnout) { t.GroupWeights[0], t.GroupWeights[1] = 3, 1 }), faults(audit.BallotAltered), false},
	{"no weights", changeTurnout(func(t *api.Turnout) { t.GroupWeights = nil }), faults(audit.BallotAltered), false},
	{"no groups", changeTurnout(func(t *api.Turnout) { t.Groups, t.GroupWeights = nil, nil }), faults(audit.BrokenRule, audit.BallotAltered), true},
	{"a voter certified in another group", func(g *forgery) {
		g.batches[1].Certificate.Entries[0].Group = 1
		g.recertify(1)
	}, faults(audit.InvalidBallot, audit.BallotAltered), false},
}

func TestAuditOfAPollWithGroups(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "groups")
	for _, test := range byGroups {
		t.Run(test.name, func(t *testing.T) {
			g := f.forge()
			test.tamper(g)
			g.resign()
			test.check(t, g)
		})
	}
	t.Run("every field", f.testEveryField)
	t.Run("the second verifier agrees", f.testTheSecondVerifierAgrees)
}
