package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func TestOnlyOpenJobsOutlastTheirUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const open, ended = 1, 2
		all := newJobs(Config{CacheBytes: 1 << 20})
		all.open[open], all.open[ended] = &job{record: new(api.Job)}, &job{record: &api.Job{Stage: api.Stage_STAGE_COMPLETE}}
		for id := range all.open {
			all.polls.Get(t.Context(), id, func() (*ballot.Poll, int, error) { return nil, 1, nil })
		}
		all.retire([]uint64{open, ended})
		time.Sleep(Linger)
		all.trim()
		for id, want := range map[uint64]bool{open: true, ended: false} {
			if _, hasKey := all.polls.Peek(id); hasKey != want || (all.known(id) != nil) != want {
				t.Errorf("of job %d, it has the record %v; the key: %v", id, all.known(id), hasKey)
			}
		}
	})
}

func TestAJobThatIsNotKeptTakesNoMemory(t *testing.T) {
	all, run := newJobs(Config{Keeps: func(requested *api.Requested) bool { return requested.Shard == 3 }}), new(evidence.Run)
	for id := range uint64(80) {
		requested := &api.Event{Job: id, Kind: &api.Event_Requested{Requested: &api.Requested{Shard: uint32(id % 8)}}}
		drawn := &api.Event{Job: id, Kind: &api.Event_Drawn{Drawn: new(api.Drawn)}}
		run.Leaves = append(run.Leaves, &evidence.Leaf{Event: evidence.Event{Event: requested, Index: 2 * id}}, &evidence.Leaf{Event: evidence.Event{Event: drawn, Index: 2*id + 1}})
	}
	if all.advance(run); len(all.open) != 10 || all.known(11).GetDrawn() == nil {
		t.Errorf("it keeps %d jobs of one shard in eight, and knows %v", len(all.open), all.known(11))
	}
}
