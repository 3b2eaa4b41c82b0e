package watch

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestOnlyJobsWithWorkAtHandAreBusy(t *testing.T) {
	h, now := NewHub(), time.Unix(1e9, 0)
	put := func(id uint64, stage api.Stage, closesIn time.Duration) {
		requested := &api.Requested{Spec: &api.JobSpec{ClosesMs: now.Add(closesIn).UnixMilli()}, Gateways: []*api.Gateway{{Key: []byte("g")}}}
		drawn := &api.Drawn{Committee: []*api.Member{{Operator: []byte("a")}}}
		h.Publish(Position{}, []Update{{Job: &api.Job{Id: id, Stage: stage, Requested: requested, Drawn: drawn}}})
	}
	want := func(what string, after time.Duration, want ...uint64) {
		t.Helper()
		var got []uint64
		for _, job := range h.Busy(now.Add(after)) {
			got = append(got, job.Id)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("%s: jobs %v are busy, want %v", what, got, want)
		}
	}
	put(1, api.Stage_STAGE_KEYGEN, time.Hour)
	put(2, api.Stage_STAGE_VOTING, time.Hour)
	put(3, api.Stage_STAGE_VOTING, Lead)
	want("at first", 0, 1, 3)
	put(1, api.Stage_STAGE_VOTING, 2*time.Hour)
	put(3, api.Stage_STAGE_KEYGEN, Lead)
	if dealing := h.Dealing(func(shard uint32) bool { return shard == 0 }); len(dealing) != 1 || dealing[0].Id != 3 {
		t.Errorf("these jobs await dealings: %v, and not just the third", dealing)
	}
	put(3, api.Stage_STAGE_FAILED, Lead)
	want("with a key, and an end", 0)
	want("as a close comes near", time.Hour-Lead, 2)
	put(1, api.Stage_STAGE_VOTING, time.Hour)
	put(2, api.Stage_STAGE_VOTING, 2*time.Hour)
	want("with both closes moved", time.Hour-Lead, 1)

	put(1, api.Stage_STAGE_FAILED, 0)
	if got := h.Gateways(); !slices.Equal(got, []string{"g"}) {
		t.Errorf("the last open job's gateways are %q", got)
	}
	put(2, api.Stage_STAGE_FAILED, 0)
	if o := h.open; len(o.byID)+len(o.busy)+len(o.byMember)+len(o.byGateway) > 0 {
		t.Errorf("with no job open it keeps %+v", o)
	}
}

func TestALongListOfBusyJobsStandsForAWhile(t *testing.T) {
	h, now := NewHub(), time.Unix(1e9, 0)
	put := func(id uint64) {
		h.Publish(Position{}, []Update{{Job: &api.Job{Id: id, Stage: api.Stage_STAGE_KEYGEN, Requested: new(api.Requested)}}})
	}
	for id := range uint64(2000) {
		put(id + 1)
	}
	clear(h.Busy(now)) // which must not spoil the next caller's
	put(2001)
	if old := h.Busy(now.Add(ListLife(2000) - 1)); len(old) != 2000 || old[0] == nil {
		t.Errorf("within its life the list has %d jobs, and begins with %v", len(old), old[0])
	}
	if fresh := h.Busy(now.Add(ListLife(2000))); len(fresh) != 2001 {
		t.Errorf("after its life the list has %d jobs", len(fresh))
	}
}

func TestPublishingDoesNotQueueWithOtherWriters(t *testing.T) {
	h := NewHub()
	h.writers.Lock() // as if thousands of watches were waiting to begin
	defer h.writers.Unlock()
	if h.Publish(Position{Revision: 7}, nil); h.Position().Revision != 7 {
		t.Errorf("the hub is at %v", h.Position())
	}
}
