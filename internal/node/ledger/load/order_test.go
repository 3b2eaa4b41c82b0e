package load

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestMembersAreRankedPollByPollForAFewCalls(t *testing.T) {
	poll := func(id uint64, closedMs int64, members string) *api.Job {
		job := &api.Job{Id: id, Stage: api.Stage_STAGE_DECRYPTING, Closed: &api.Closed{TimeMs: closedMs}, Drawn: new(api.Drawn)}
		for _, name := range []byte(members) {
			job.Drawn.Committee = append(job.Drawn.Committee, &api.Member{Operator: []byte{name}})
		}
		return job
	}
	open := []*api.Job{poll(1, 20, "ab"), poll(2, 10, "bc"), poll(3, 0, "de")}
	open[2].Stage = api.Stage_STAGE_VOTING
	var order Order
	now := time.Unix(1000, 0)
	expect := func(callers string, want ...uint64) {
		t.Helper()
		now = now.Add(orderLife)
		var got []uint64
		for _, name := range []byte(callers) {
			got = append(got, order.Rank(now, []byte{name}, func() []*api.Job { return open }))
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s were ranked %v, want %v", callers, got, want)
		}
	}
	expect("abcdz", 2, 1, 1, 0, 0)

	open[1].Shares = []*api.Share{{Member: 1}}
	expect("b", 2)

	// One that keeps its share back does not keep its place.
	expect("cccccccc", 1, 1, 1, 1, 1, 1, 1, 0)
	expect("c", 0)

	open[2].Stage = api.Stage_STAGE_DECRYPTING
	expect("da", 3, 2)
	if order.Last() != 4 {
		t.Errorf("the last rank is %d", order.Last())
	}
}

// With 20,000 polls, 195,000 calls once waited for the list, outside any allowance.
func TestNoCallWaitsForAnotherToListThePolls(t *testing.T) {
	var order Order
	now := time.Unix(1000, 0)
	order.Rank(now, []byte("a"), func() []*api.Job {
		order.Rank(now.Add(time.Hour), []byte("b"), func() []*api.Job {
			t.Error("the polls were listed twice at once")
			return nil
		})
		return nil
	})
}
