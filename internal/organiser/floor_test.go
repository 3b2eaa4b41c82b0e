package organiser

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestAMotionThatClosesByItselfComesBeforeOneThatOpenedLater(t *testing.T) {
	motion := func(opened, closes int64, stage api.Stage) *Poll {
		p := new(Poll)
		p.Job = &api.Job{Stage: stage, Requested: &api.Requested{TimeMs: opened, Spec: &api.JobSpec{ClosesMs: closes}}}
		return p
	}
	later := newsMs(motion(2000, 9000, api.Stage_STAGE_VOTING))
	if newsMs(motion(1000, 5000, api.Stage_STAGE_VOTING)) > later || newsMs(motion(1000, 5000, api.Stage_STAGE_COMPLETE)) < later {
		t.Error("the room's screen does not turn to the first motion just when that has its result")
	}
}
