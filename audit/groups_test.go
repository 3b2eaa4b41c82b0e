package audit

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestGroupsAreWorkedOutAgain(t *testing.T) {
	ballots, weights := []uint32{9, 1, 5}, []uint64{9, 7, 5}
	for name, test := range map[string]struct {
		said     *api.Turnout
		withheld []uint32
		want     Fault
	}{
		"the truth":                  {&api.Turnout{Groups: ballots, GroupWeights: weights}, []uint32{1, 2}, ""},
		"a small group released":     {&api.Turnout{Groups: ballots, GroupWeights: weights}, nil, BrokenRule},
		"its cover released":         {&api.Turnout{Groups: ballots, GroupWeights: weights}, []uint32{1}, BrokenRule},
		"a group suppressed":         {&api.Turnout{Groups: ballots, GroupWeights: weights}, []uint32{0, 1, 2}, BrokenRule},
		"a small group said to grow": {&api.Turnout{Groups: []uint32{5, 5, 5}, GroupWeights: weights}, nil, BallotAltered},
		"a weight moved":             {&api.Turnout{Groups: ballots, GroupWeights: []uint64{10, 6, 5}}, []uint32{1, 2}, BallotAltered},
	} {
		record := &api.Job{
			Requested: &api.Requested{Spec: &api.JobSpec{Groups: []string{"a", "b", "c"}, GroupMinimum: 5}},
			Closed:    &api.Closed{Withheld: test.withheld},
			Final:     &api.Final{Turnout: test.said},
		}
		r := &recount{examination: &examination{record: record}, check: new(check), turnout: &api.Turnout{Groups: ballots, GroupWeights: weights}}
		var got Fault
		if checkParts(r.check, r.turnout, r.record.Final.Turnout) {
			r.checkWithheld(r.check)
		}
		if len(r.check.findings) > 0 {
			got = r.check.findings[0].Fault
		}
		if got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}
