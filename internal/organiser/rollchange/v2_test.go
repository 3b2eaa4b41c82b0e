package rollchange

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// The latest copy has given right@example.org number 1, of which version 2 logs nothing.
func TestAnOldStoreOfACarriedPollWithNoRollGivesNoSecondPass(t *testing.T) {
	spec := &api.JobSpec{MaxVoters: 5, MaxWeight: 5, ClosesMs: time.Now().Add(time.Hour).UnixMilli()}
	job := &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING, Requested: &api.Requested{Spec: spec}}
	old := Roll{State: new(State), Job: job, Members: Numbered(roll.Roll{{Email: "first@example.org", Weight: 1}}, 0, nil)}
	if _, err := old.Plan(Request{Join: roll.Roll{{Email: "right@example.org", Weight: 1}}, First: new(uint32(2))}); err == nil {
		t.Error("one address gets two passes")
	}
	late := roll.Roll{{Email: "late@example.org", Weight: 1}}
	for name, a := range map[string]Request{
		"the next number":    {Join: late, First: new(uint32(1))},
		"with consent":       {Join: late, First: new(uint32(2)), DifferentPeople: true},
		"for nobody by name": {Join: roll.Roll{{Weight: 1}}, First: new(uint32(2))},
	} {
		if _, err := old.Plan(a); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
