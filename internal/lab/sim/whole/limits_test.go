package whole

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/sim"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// These bound keys, receipts, seals and tallies. Time is simulated, so no busy machine can break a limit, and none excuse it.
// The figures are those of package sim. The few that real nodes miss are open bugs (journal/limits-on-real-nodes.md).
// Runs differ, since goroutines that wake together run in any order. So a limit with little to spare is heavy, and the others are in CI.

// sizes are signers and replicas.
var sizes = [][2]int{{1, 1}, {2, 3}, {3, 5}, {4, 5}, {5, 7}}

// A limit is in seconds, and round trips on top.
type limit struct {
	what           string
	seconds, trips float64
	of             func(timedPoll) float64
}

func keyWait(p timedPoll) float64   { return p.keySeen - p.Requested }
func sealWait(p timedPoll) float64  { return *p.Record.Sealed - p.Closes }
func tallyWait(p timedPoll) float64 { return p.endSeen - p.Closes }

// receiptWait returns the longest wait for a receipt, not counting the time before from.
func receiptWait(from float64) func(timedPoll) float64 {
	return func(p timedPoll) (longest float64) {
		for _, cast := range p.Acknowledged {
			longest = max(longest, cast.Answered-max(cast.Sent, from))
		}
		return longest
	}
}

// holdTo plays a schedule at each size, near and far. Every poll must be complete, and within the limits.
func holdTo(t *testing.T, sizes [][2]int, voters int, change func(*sim.Schedule), limits ...limit) {
	for seed, size := range sizes {
		for _, roundTrip := range []float64{0.001, 0.08} {
			t.Run(fmt.Sprintf("%d of %d at %v ms", size[0], size[1], 1000*roundTrip), func(t *testing.T) {
				t.Parallel()
				s := sim.Quiet(uint64(seed), size[0], size[1], 1000*roundTrip, voters)
				change(s)
				r := &run{Schedule: s, isTimed: true}
				polls, _ := r.play(t)
				worst := make([]float64, len(limits))
				for _, p := range polls {
					if !p.Complete() || p.Record.CutShort {
						t.Fatalf("%vpoll %d ended as %+v", s, p.Index, p.Record)
					}
					for i, l := range limits {
						worst[i] = max(worst[i], l.of(r.timed(p)))
					}
				}
				for i, l := range limits {
					most := l.seconds + l.trips*roundTrip
					if t.Logf("%s took %.3f s, and may take %.3f s", l.what, worst[i], most); worst[i] >= most {
						t.Errorf("%s is over its limit", l.what)
					}
				}
			})
		}
	}
}

func with(faults ...sim.Fault) func(*sim.Schedule) {
	return func(s *sim.Schedule) { s.Faults = faults }
}

func arriving(arrival workload.Arrival) func(*sim.Schedule) {
	return func(s *sim.Schedule) { s.Workload.Polls[0].Arrival = arrival }
}

func TestLimitsWithNobodyInLine(t *testing.T) {
	t.Parallel()
	early := func(of func(timedPoll) float64) func(timedPoll) float64 {
		return func(p timedPoll) float64 {
			if p.Acknowledged[0].Answered > p.Closes {
				return 0
			}
			return of(p)
		}
	}
	holdTo(t, sizes, 1, arriving(workload.Opening),
		limit{"a key", 0.2, 12, keyWait},
		limit{"the seal", 0.05, 0, early(sealWait)},
		limit{"the tally", 0.14, 12.5, early(tallyWait)},
	)
}

func TestBugALoneBallotsReceiptIsLate(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `a receipt is over its limit`) {
		return
	}
	holdTo(t, sizes[1:2], 1, arriving(workload.Opening), limit{"a receipt", 0.03, 5.5, receiptWait(0)})
}

func TestLimitsInASurge(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	holdTo(t, sizes, 300, arriving(workload.Surge),
		limit{"a receipt", 0.3, 5.5, receiptWait(0)},
		limit{"the seal", 0.16, 5, sealWait},
		limit{"the tally", 0.21, 17, tallyWait},
	)
}

func TestLimitsAfterALeaderIsKilled(t *testing.T) {
	t.Parallel()
	holdTo(t, sizes[1:], 40, with(sim.Fault{At: 3, For: 10, Do: sim.Kill, Whom: sim.Leader, Count: 1}), limit{"a receipt", 0.4, 8, receiptWait(0)})
}

func TestLimitsAfterALeaderFallsSilent(t *testing.T) {
	t.Parallel()
	holdTo(t, sizes[1:], 40, with(sim.Fault{At: 3, For: 10, Do: sim.PowerCut, Whom: sim.Leader, Count: 1}), limit{"a receipt", 1.2, 9, receiptWait(0)})
}

func TestLimitsAfterALeaderFallsSilentAtTheClose(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	holdTo(t, sizes[1:], 40, with(sim.Fault{At: 6, For: 10, Do: sim.PowerCut, Whom: sim.Leader, Count: 1}), limit{"the tally", 1.36, 23, tallyWait})
}

// As in the runbook's test, three of seven disks are lost, and one replica is late.
func TestLimitsAfterATotalOutage(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	const from, back = 4, 8
	outage := with(
		sim.Fault{At: from, For: back - from, Do: sim.PowerCut, Whom: sim.Replicas, Count: 1},
		sim.Fault{At: from, For: back - from - 1, Do: sim.Wipe, Whom: sim.Replicas, Count: 3},
		sim.Fault{At: from, For: back - from - 1, Do: sim.PowerCut, Whom: sim.Replicas, Count: 3},
	)
	holdTo(t, sizes[4:], 40, outage,
		limit{"a receipt, from the last replica's return", 0.3, 15, receiptWait(back)},
		limit{"the tally, from that return", 0.86, 23.5, func(p timedPoll) float64 { return p.endSeen - back }},
		limit{"the seal, from the last receipt", 0.15, 6, func(p timedPoll) float64 { return *p.Record.Sealed - back - receiptWait(back)(p) }},
	)
}

// As in the runbook's test, every node restarts in turn while polls start and close.
func rollingRestart(s *sim.Schedule) {
	const pace = 0.9
	network, group := s.Workload.Network, s.Workload.Polls[0]
	s.Workload.Polls = nil
	for _, kind := range []sim.Fault{{Whom: sim.Gateways, Count: network.Gateways}, {Whom: sim.Members, Count: network.Operators}, {Whom: sim.Replicas, Count: network.Ledgers}} {
		for i := range kind.Count {
			at := pace * float64(len(s.Faults))
			group.Requested, group.Closes = workload.Range{at, at + pace}, workload.Range{6 + at, 6 + at + pace}
			s.Workload.Polls = append(s.Workload.Polls, group)
			s.Faults = append(s.Faults, sim.Fault{At: 2 + at, For: 0.1, Do: sim.Kill, Whom: kind.Whom, Count: 1, Number: i + 1})
		}
	}
}

func TestLimitsInARollingRestart(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	holdTo(t, sizes[4:], 6, rollingRestart, limit{"a key", 0.4, 20, keyWait})
}

func TestBugARollingRestartDelaysReceiptsAndTallies(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `(a receipt|the tally) is over its limit`) {
		return
	}
	holdTo(t, sizes[4:], 6, rollingRestart, limit{"a receipt", 0.5, 9, receiptWait(0)}, limit{"the tally", 0.86, 23.5, tallyWait})
}

// The first leader wakes to the second's old heartbeats.
func TestLimitsWhenAPausedLeaderRestoresTheQuorum(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	const back = 13
	holdTo(t, sizes[1:2], 10, func(s *sim.Schedule) {
		with(sim.Fault{At: 3, For: back - 3, Do: sim.Pause, Whom: sim.Leader, Count: 1}, sim.Fault{At: 4.5, For: 20, Do: sim.Pause, Whom: sim.Leader, Count: 1})(s)
		s.Workload.Polls[0].Windows.Decrypt = 60
	}, limit{"a receipt, from the return", 1.4, 10, receiptWait(back)})
}

// Five members of eleven are live where six are needed. None may wait for its turn until a window of 2 s is over, and so be named absent.
func TestLimitsWithOneMemberTooFew(t *testing.T) {
	t.Parallel()
	const members, threshold, window = 11, 6, 2
	for failure, dieAt := range map[string]float64{"KeyGenTimeout": 0, "DecryptionTimeout": 5} {
		t.Run(failure, func(t *testing.T) {
			t.Parallel()
			s := sim.Quiet(1, 2, 3, 10, 12)
			group := &s.Workload.Polls[0]
			s.Workload.Network.Operators, group.Committee, group.Threshold = members, members, threshold
			group.Requested, group.Arrival = workload.Range{0.1, 0.2}, workload.Opening
			group.Windows = workload.Windows{KeyGen: window, Decrypt: window}
			s.Faults = []sim.Fault{{At: dieAt, For: 10, Do: sim.Kill, Whom: sim.Members, Count: members - threshold + 1}}
			if polls, _ := play(t, s); polls[0].Record.Failure != failure || len(polls[0].Record.Absent) != members-threshold+1 {
				t.Errorf("%vthe poll failed as %q, naming %v", s, polls[0].Record.Failure, polls[0].Record.Absent)
			}
		})
	}
}

func TestWithNobodyMissingADeadGatewayDelaysTheSealByUnderFourSeconds(t *testing.T) {
	t.Parallel()
	for window, doubt := range map[float64]float64{60: 0, 600: 27} {
		t.Run(fmt.Sprint(window, " s to decrypt"), func(t *testing.T) {
			t.Parallel()
			holdTo(t, sizes[1:2], 40, func(s *sim.Schedule) {
				group := &s.Workload.Polls[0]
				group.Arrival, group.Windows.Decrypt, group.Misbehaving.Invalid = workload.Surge, window, 0.3
				s.Faults = []sim.Fault{{At: 5.9, For: 30 + doubt, Do: sim.PowerCut, Whom: sim.FirstGateway, Count: 1}}
			}, limit{"the seal", 4 + doubt, 0, sealWait})
		})
	}
}

// It restarts every 0.9 s, from just before the close until long after.
func TestAGatewayThatKeepsRestartingCostsLittleTime(t *testing.T) {
	t.Parallel()
	holdTo(t, sizes[1:2], 20, func(s *sim.Schedule) {
		s.Workload.Network.Gateways, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = 2, workload.Surge, 30
		for at := 5.5; at < 16; at += 0.9 {
			s.Faults = append(s.Faults, sim.Fault{At: at, For: 0.1, Do: sim.Kill, Whom: sim.FirstGateway, Count: 1})
		}
	}, limit{"the seal", 4, 0, sealWait})
}

func TestALoneReplicaSealsWithNoGatewayLeft(t *testing.T) {
	t.Parallel()
	holdTo(t, sizes[:1], 10, func(s *sim.Schedule) {
		s.Faults, s.Workload.Polls[0].Windows.Decrypt = []sim.Fault{{At: 5.9, For: 20, Do: sim.PowerCut, Whom: sim.Gateways, Count: 3}}, 60
	}, limit{"the seal", 15.001, 0, sealWait})
}

// A replica returns, and another loses its power between answering it and listing its blobs.
func TestAPeerThatFailsKeepsAReplicaAtTheGateForThreeSeconds(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	holdTo(t, slices.Repeat(sizes[3:4], 3), 40, func(s *sim.Schedule) {
		s.Faults = []sim.Fault{
			{At: 2, For: 1, Do: sim.Kill, Whom: sim.Replicas, Count: 1, Number: 4},
			{At: 3.03 + 0.16*float64(s.Seed), For: 8, Do: sim.PowerCut, Whom: sim.Replicas, Count: 1, Number: 5},
		}
	}, limit{"a receipt, from the return", 2.5, 0, receiptWait(3)})
}
