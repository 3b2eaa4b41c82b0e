package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func requestOnceMostAreAway(t *testing.T, awayFor time.Duration) (*world, rules.Result) {
	w := boxedWorld(t, boxedGenesis())
	w.must(w.away("op1", "op2", "op3"))
	w.now = w.now.Add(awayFor)
	w.apply(nil, 0)
	spec := w.specV3()
	spec.Committee = 2
	return w, w.submit(w.request("alice", spec), 0)
}

// The three are alive, but the replicas that hear them log none of their heartbeats.
func TestBugHeartbeatsThatAreKeptOutTakeMostOfTheStakeFromTheDraw(t *testing.T) {
	if bugtest.Open(t, `the two operators that the liars chose are the whole committee`) {
		return
	}
	w, sold := requestOnceMostAreAway(t, 72*time.Hour)
	if sold.Err == nil {
		w.must(draw(sold.Outcome.Job))
		if job := w.disk.job(sold.Outcome.Job); job.MemberNumber(keyOf("op4")) != 0 && job.MemberNumber(keyOf("op5")) != 0 {
			t.Error("the two operators that the liars chose are the whole committee")
		}
	}
}

// To the rules this is the case above, and that one wants the opposite.
func TestBugNoPollIsSoldForDaysOnceMostOfTheStakeHasGone(t *testing.T) {
	if bugtest.Open(t, `NetworkFull: operators with over half of the stake are away`) {
		return
	}
	if _, sold := requestOnceMostAreAway(t, 24*time.Hour); sold.Err != nil {
		t.Error(sold.Err)
	}
}
