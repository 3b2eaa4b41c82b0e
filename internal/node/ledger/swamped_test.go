package ledger

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func TestNoOneReplicaShortensOrMakesUpASpell(t *testing.T) {
	now := time.Unix(100, 0)
	var heard spells
	heard.put(0, &rulespb.Spell{SinceMs: 80_000, UntilMs: 100_000})
	heard.put(1, &rulespb.Spell{SinceMs: 0, UntilMs: 90_000}) // which is over
	if got := heard.longest(2, now); got != nil {
		t.Errorf("one replica's word gives %v", got)
	}
	heard.put(1, &rulespb.Spell{SinceMs: 99_000, UntilMs: 100_000})
	heard.put(2, &rulespb.Spell{SinceMs: 81_000, UntilMs: 99_000})
	if got := heard.longest(2, now); len(got) != 2 || got[0].SinceMs != 80_000 || got[1].SinceMs != 81_000 {
		t.Errorf("the longest two are not %v", got)
	}
}

// It starves its whole process, and so runs beside no other test.
func TestASwampedLedgerBlamesNoMember(t *testing.T) {
	bugtest.Heavy(t)
	c := newCluster(t, 3, nil)
	c.register(3)
	spec := c.spec(c.now().Add(votingTime))
	spec.DecryptWindowMs = 20_000
	p := c.request(spec).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 0)
	for i := range 3 * 200 {
		c.watch(i%3, &api.WatchJobsRequest{Ids: []uint64{p.job.Id + 1}})
	}
	p.close()

	starving, relent := context.WithCancel(c.ctx)
	defer relent()
	for range 3 * runtime.GOMAXPROCS(0) {
		go func() {
			for starving.Err() == nil {
			}
		}()
	}
	p.await(api.Stage_STAGE_FAILED)
	if final := p.job.Final; final.Failure != api.Failure_FAILURE_LEDGER_UNAVAILABLE || final.Absent != nil {
		t.Errorf("the poll failed as %s, naming %v", final.Failure.Name(), final.Absent)
	}
}
