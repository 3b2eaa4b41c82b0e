package records_test

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestPresenceWarnsBeforeTheThresholdIsLost(t *testing.T) {
	members := []uint32{1, 2, 3, 4, 5, 6}
	for _, c := range []struct {
		lost, away []uint32
		shares     []*api.Share
		present    int
		danger     records.Danger
	}{
		{present: 11, danger: records.Safe},
		{away: members[:2], present: 9, danger: records.Safe},
		{away: members[:2], lost: members[:2], present: 9, danger: records.Safe},
		{away: members[:2], lost: members[2:3], present: 8, danger: records.AtRisk},
		{away: members[:5], present: 6, danger: records.AtRisk},
		{away: members, present: 5, danger: records.TooFewPresent},
		{away: members, shares: []*api.Share{{Member: 1}}, present: 6, danger: records.AtRisk},
		{lost: members, present: 5, danger: records.Doomed},
	} {
		job := &api.Job{Stage: api.Stage_STAGE_DECRYPTING, Lost: c.lost, Shares: c.shares, Requested: &api.Requested{Spec: &api.JobSpec{Committee: 11, Threshold: 6}}}
		if got := records.PresenceOf(job, c.away); got.Present != c.present || got.Danger != c.danger {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}
