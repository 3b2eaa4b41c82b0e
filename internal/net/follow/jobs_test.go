package follow

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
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
