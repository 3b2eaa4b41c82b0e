package audit

import (
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestOneBallotIsNotPlural(t *testing.T) {
	for _, totalled := range []bool{true, false} {
		one, two := soundBallots(1, totalled), soundBallots(2, totalled)
		if strings.Contains(one, "ballots") || !strings.Contains(two, "ballots") {
			t.Errorf("the audit says %q, and %q", one, two)
		}
	}
}

func TestWeightsThatWrapAreAboveAnyCap(t *testing.T) {
	record := &api.Job{Requested: &api.Requested{Spec: new(api.JobSpec)}, Final: &api.Final{Turnout: &api.Turnout{Batches: 1}}}
	r := &recount{
		examination: &examination{record: record, report: new(Report)},
		check:       new(check), turnout: new(api.Turnout), numbers: map[uint32]weighing{}, serials: map[uint32]uint32{},
	}
	entries := []*api.Certificate_Entry{{Serial: 0, Weight: 1 << 63}, {Serial: 1, Weight: 1 << 63}}
	r.add(&batchCount{logged: &api.Batch{Certificate: &api.Certificate{Entries: entries}}})
	if len(r.check.findings) != 1 || r.check.findings[0].Fault != BrokenRule {
		t.Errorf("the ballots weigh %d, with findings %v", r.turnout.Weight, r.check.findings)
	}
}
