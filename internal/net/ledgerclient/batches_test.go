package ledgerclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// A taker counts the batches that it is sent.
type taker struct {
	fake
	busy  atomic.Bool
	taken atomic.Int64
}

func (t *taker) SubmitBatch(context.Context, *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	t.taken.Add(1)
	return &api.SubmitBatchResponse{LeaderBusy: t.busy.Load()}, nil
}

func TestBatchesGoRoundTheReplicasOnlyWhileTheLeaderIsBusy(t *testing.T) {
	leader, follower := new(taker), new(taker)
	c := clientOf(t, leader, follower)
	c.Pool.SetHome(0)
	toFollower := func(count int) int {
		before := follower.taken.Load()
		for range count {
			if _, err := c.SendBatch(t.Context(), new(api.SubmitBatchRequest), 0); err != nil {
				t.Fatal(err)
			}
		}
		return int(follower.taken.Load() - before)
	}
	idle := toFollower(10)
	leader.busy.Store(true)
	busy := toFollower(2 * spreadFor)
	leader.busy.Store(false)
	toFollower(spreadFor)
	if recovered := toFollower(10); idle != 0 || busy < spreadFor-1 || recovered != 0 {
		t.Errorf("the follower took %d, then %d of %d, and then %d", idle, busy, 2*spreadFor, recovered)
	}
}
