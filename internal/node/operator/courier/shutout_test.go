package courier_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// shutOutOfARush has members that reach no box. The promise is to members that are live for 5 s.
func (r *rig) shutOutOfARush() {
	r.rushIn(70*time.Second, func() { // far polls are slow to open
		withholdings["out of reach"](r)
		total := r.AwaitStage(rushPolls, api.Stage_STAGE_DECRYPTING).Closed
		time.Sleep(time.Until(time.UnixMilli(total.TimeMs).Add(5 * time.Second)))
		if sent := r.count("detours"); sent < 2*rushPolls {
			r.t.Errorf("5 s after the totals, members have sent the replicas only %v shares of %d polls", sent, rushPolls)
		}
	})
}

func TestFarMembersThatAreShutOutOfARushSendTheirSharesInTime(t *testing.T) {
	t.Parallel()
	playAt(t, 1, 200*time.Millisecond, (*rig).shutOutOfARush)
}

func TestVeryFarMembersThatAreShutOutOfARushSendTheirSharesInTime(t *testing.T) {
	t.Parallel()
	playAt(t, 1, 300*time.Millisecond, (*rig).shutOutOfARush)
}
