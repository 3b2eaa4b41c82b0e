package records_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestAPollIsAtRiskBeforeItIsDoomed(t *testing.T) {
	job := &api.Job{Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: &api.JobSpec{Committee: 11, Threshold: 6}}}
	safe, risk := records.Safe, records.AtRisk
	for lost, want := range []records.Danger{safe, safe, safe, risk, risk, risk, records.Doomed} {
		job.Lost = make([]uint32, lost)
		if got := records.PresenceOf(job, nil).Danger; got != want {
			t.Errorf("with %d lost, the danger is %d, want %d", lost, got, want)
		}
	}
}
