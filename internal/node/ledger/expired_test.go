package ledger

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestAnExpiredWriteIsDoneOnlyIfItDidTheWork(t *testing.T) {
	t.Parallel()
	c := newOldCluster(t, 1, 3, nil)
	spec := c.spec(c.now().Add(time.Hour))
	spec.RollSize = 8
	id := c.keyed(spec).job.Id
	c.upgrade()

	var refused, made []*api.SubmitRequest
	// The last ends the poll, so the others are asked of both an open and an ended one.
	for _, w := range []*api.Write{
		{Action: &api.Write_Revoke{Revoke: &api.Revoke{Job: id, Serials: []uint32{7}}}},
		{Action: &api.Write_Enlarge{Enlarge: &api.Enlarge{Job: id, RollSize: 9}}},
		cancellation(id),
	} {
		late, timely := c.expiring(c.treasury, -time.Minute, w), c.expiring(c.treasury, 4*time.Minute, w)
		_, err := c.settled(late)
		wantRefusal(t, "a late write", err, api.Reason_REASON_EXPIRED)
		c.accept(timely)
		refused, made = append(refused, late), append(made, timely)
		c.skipped.Add(int64(5 * time.Minute))
		due := c.now().UnixMilli()
		eventually(t, "the ledger's time has passed too", func() bool { return c.status(0).GetTimeMs() >= due })
		c.pay(1)
		for i := range made {
			c.accept(made[i])
			_, err := c.client.Submit(c.ctx, refused[i])
			if api.ReasonOf(err) != api.Reason_REASON_EXPIRED || records.IsFinalRefusal(c.network.ID, c.genesis.Roster(), refused[i].Write, err) {
				t.Errorf("write %d was refused, and another has done its work; want an unsigned Expired, got %v", i, err)
			}
		}
	}
}
