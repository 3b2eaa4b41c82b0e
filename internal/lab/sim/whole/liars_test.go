package whole

import (
	"fmt"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/sim"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// withLiar plays a few draws of a schedule, which must break no promise, and in which the lie must be told. Any of then sees the poll.
func withLiar(t *testing.T, draws uint64, lie sim.Lie, voters int, change func(*sim.Schedule), then ...func(*testing.T, *check.Poll)) {
	t.Parallel()
	for seed := range draws {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := sim.Quiet(seed, 2, 3, 10, voters)
			s.Lie = lie
			change(s)
			r := &run{Schedule: s}
			polls, _ := r.play(t)
			if r.told.Load() == 0 {
				t.Errorf("%vthe lie was never told", s)
			}
			for _, then := range then {
				then(t, polls[0])
			}
		})
	}
}

func countsEverybody(t *testing.T, p *check.Poll) {
	if !p.Complete() || p.EarliestLost > 1 {
		t.Errorf("the poll is %s %s, and lost a voter who began %.2f s early", p.Record.Stage, p.Record.Failure, p.EarliestLost)
	}
}

func misbehaving(s *sim.Schedule) {
	s.Workload.Polls[0].Misbehaving = workload.Misbehaving{Resent: 0.15, Double: 0.5, Invalid: 0.1, Late: 0.1}
}

func sealedWithin(least, most float64) func(*testing.T, *check.Poll) {
	return func(t *testing.T, p *check.Poll) {
		if wait := *p.Record.Sealed - p.Closes; wait < least || wait > most {
			t.Errorf("the seal came %.3f s after the close, want %v to %v", wait, least, most)
		}
	}
}

// G is 10 s.
func TestAGatewayHoldsASealNoLongerThanG(t *testing.T) {
	withLiar(t, 1, sim.HoldsForEver, 12, misbehaving, countsEverybody, sealedWithin(9, 10.1))
}

func TestAStrangerHoldsNoSeal(t *testing.T) {
	withLiar(t, 1, sim.HoldsAnothersPoll, 12, misbehaving, countsEverybody, sealedWithin(0, 1))
}

func TestReplayedBundlesCountOnce(t *testing.T) {
	withLiar(t, 2, sim.Replays, 24, misbehaving, countsEverybody)
}

// The shard is out across the close. Two gateways have a ballot by then if it set out 1.2 s before.
func TestAFalseReleaseLosesNobodyWhoWasToldInLine(t *testing.T) {
	withLiar(t, 2, sim.ClearsFalsely, 20, func(s *sim.Schedule) {
		s.Workload.Network.Shards, s.Faults = 1, []sim.Fault{{At: 2, For: 6, Do: sim.Pause, Whom: sim.Boxes, Count: 3}}
	}, func(t *testing.T, p *check.Poll) {
		if p.EarliestLost > 1.2 {
			t.Errorf("a voter who began %.2f s early was lost", p.EarliestLost)
		}
	})
}

// An honest box is paused across the close, so that for a while there is one true total and one false.
func TestOneBoxsFalseTotalIsNeverDecrypted(t *testing.T) {
	withLiar(t, 1, sim.AddsFalsely, 12, func(s *sim.Schedule) {
		s.Workload.Network.Shards, s.Faults = 1, []sim.Fault{{At: 5.9, For: 3, Do: sim.Pause, Whom: sim.Boxes, Count: 1, Number: 2}}
	}, countsEverybody)
}

// Each replica is the liar in turn.
func TestAFalseRefusalReachesNoVoter(t *testing.T) {
	withLiar(t, 3, sim.RefusesFalsely, 10, func(s *sim.Schedule) { s.Workload.Network.Gateways, s.Workload.Polls[0].Misbehaving.Late = 1, 1 })
}

func TestALiarAndADeadReplicaHideNoPoll(t *testing.T) {
	withLiar(t, 3, sim.RefusesFalsely, 10, func(s *sim.Schedule) {
		s.Workload.Network.Gateways = 1
		s.Faults = []sim.Fault{{At: 2, For: 3, Do: sim.Kill, Whom: sim.Replicas, Count: 1}, {At: 3, For: 0.1, Do: sim.Kill, Whom: sim.Gateways, Count: 1}}
	})
}

func TestAReplicaThatAnswersFalselyBreaksNoPromise(t *testing.T) {
	withLiar(t, 3, sim.AnswersFalsely, 12, misbehaving)
}
