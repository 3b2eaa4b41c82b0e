package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// Every limit on time is here, where no busy machine can break it and none excuse it.

var sizes = [][2]int{{1, 1}, {2, 3}, {3, 5}, {4, 5}, {5, 7}}

// A limit is in seconds, and round trips on top.
type limit struct {
	what           string
	seconds, trips float64
	of             func(*check.Poll) float64
}

func keyWait(p *check.Poll) float64   { return p.Opened.At - p.Requested }
func sealWait(p *check.Poll) float64  { return *p.Record.Sealed - p.Closes }
func tallyWait(p *check.Poll) float64 { return p.Tally.At - p.Closes }

// The limits were set for version 2's path. These add what boxes and beats cost, and the three tests named Version2sLimits do not.

// withBeats allows for the least time between two beats, and between two stores.
func (l limit) withBeats() limit {
	l.seconds += (stepEvery + gatherFor).Seconds()
	return l
}

// withTotal allows for the seal to be cosigned and read by the boxes, and for their total to be logged.
func (l limit) withTotal() limit {
	l.trips += 3.5
	return l.withBeats()
}

// withElection allows for boxes that must find a new leader, or another replica to follow.
func (l limit) withElection() limit {
	l.seconds += 0.4
	return l.withTotal()
}

// receiptWait returns the longest wait for a receipt, not counting the time before from.
func receiptWait(from float64) func(*check.Poll) float64 {
	return func(p *check.Poll) (longest float64) {
		for _, cast := range p.Acknowledged {
			longest = max(longest, cast.Answered-max(cast.Sent, from))
		}
		return longest
	}
}

// holdTo runs a few schedules at each size and distance. Every poll must be complete, and within the limits.
func holdTo(t *testing.T, sizes [][2]int, voters int, change func(*Schedule), limits ...limit) (unavailable int) {
	t.Helper()
	for _, roundTrip := range []float64{0, 0.08} {
		worst := make([]float64, len(limits))
		for seed := range seeds(3 * len(sizes)) {
			size := sizes[int(seed)%len(sizes)]
			s := Quiet(seed, size[0], size[1], 1000*roundTrip, voters)
			s.Warm = true
			change(s)
			result := passes(t, s)
			unavailable += result.Unavailable
			for _, p := range result.Polls {
				if !p.Complete() || p.Record.CutShort {
					t.Fatalf("%vpoll %d ended as %+v", s, p.Index, p.Record)
				}
				for i, l := range limits {
					worst[i] = max(worst[i], l.of(p))
				}
			}
		}
		for i, l := range limits {
			most := l.seconds + l.trips*roundTrip
			report := fmt.Sprintf("at %v ms, %s took up to %.3f s, and may take %.3f s", 1000*roundTrip, l.what, worst[i], most)
			if worst[i] >= most {
				t.Error(report + ", which is over its limit")
			} else {
				t.Log(report)
			}
		}
	}
	return unavailable
}

// alone has the poll close long after its one voter has a receipt.
func alone(s *Schedule) { s.Workload.Polls[0].Arrival = workload.Opening }

var loneReceipt = limit{"a receipt", 0.03, 5.5, receiptWait(0)}

func TestLimitsWithNobodyInLine(t *testing.T) {
	t.Parallel()
	early := func(of func(*check.Poll) float64) func(*check.Poll) float64 {
		return func(p *check.Poll) float64 {
			if p.Acknowledged[0].Answered > p.Closes {
				return 0
			}
			return of(p)
		}
	}
	unavailable := holdTo(t, sizes, 1, alone,
		limit{"a key", 0.2, 12, keyWait},
		loneReceipt,
		limit{"the seal", 0.05, 0, early(sealWait)},
		limit{"the tally", 0.08, 9, early(tallyWait)}.withTotal(),
	)
	if unavailable > 0 {
		t.Errorf("with no fault, replicas were unavailable %d times", unavailable)
	}
}

func TestBugTheTallyPassesVersion2sLimits(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `the tally took .*, which is over its limit`) {
		return
	}
	holdTo(t, sizes, 1, alone, limit{"the tally", 0.08, 9, tallyWait})
}

func surge(s *Schedule) { s.Workload.Polls[0].Arrival = workload.Surge }

func TestLimitsInASurge(t *testing.T) {
	t.Parallel()
	unavailable := holdTo(t, sizes, 300, surge,
		limit{"a receipt", 0.3, 5.5, receiptWait(0)},
		limit{"the seal", 0.1, 5, sealWait}.withBeats(),
		limit{"the tally", 0.15, 13.5, tallyWait}.withTotal(),
	)
	if unavailable > 0 {
		t.Errorf("with no fault, replicas were unavailable %d times", unavailable)
	}
}

func TestBugASurgePassesVersion2sLimits(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `the (seal|tally) took .*, which is over its limit`) {
		return
	}
	holdTo(t, sizes, 300, surge, limit{"the seal", 0.1, 5, sealWait}, limit{"the tally", 0.15, 13.5, tallyWait})
}

func with(faults ...Fault) func(*Schedule) { return func(s *Schedule) { s.Faults = faults } }

func TestLimitsAfterALeadersDeath(t *testing.T) {
	t.Parallel()
	holdTo(t, sizes[1:], 40, with(Fault{At: 3, For: 10, Do: Kill, Whom: Leader, Count: 1}), limit{"a receipt past a killed leader", 0.4, 8, receiptWait(0)})
	holdTo(t, sizes[1:], 40, with(Fault{At: 3, For: 10, Do: PowerCut, Whom: Leader, Count: 1}), limit{"a receipt past a silent leader", 1.2, 9, receiptWait(0)})
	allowed := tallyPastSilentLeader.withBeats()
	allowed.seconds += 0.1 // boxes must find the new leader too
	holdTo(t, sizes[1:], 40, silentLeader, allowed)
}

var (
	silentLeader          = with(Fault{At: 6, For: 10, Do: PowerCut, Whom: Leader, Count: 1})
	tallyPastSilentLeader = limit{"a tally past a silent leader", 1.2, 23, tallyWait}
)

func TestBugATallyAcrossAnElectionPassesVersion2sLimits(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `tally .*took .*, which is over its limit`) {
		return
	}
	holdTo(t, sizes[1:], 40, silentLeader, tallyPastSilentLeader)
	holdToInARollingRestart(t, tallyInARollingRestart)
}

const outageBegins, outageEnds = 4, 8

func TestLimitsWithALeaderWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	for _, rush := range []bool{false, true} {
		hung := func(s *Schedule) {
			s.Rush, s.Faults = rush, []Fault{{At: 5.5, For: 12, Do: HungDisk, Whom: Leader, Count: 1}}
		}
		holdTo(t, sizes[1:], 40, hung, limit{"a receipt past a hung leader", 1.5, 9, receiptWait(0)}, limit{"the seal", 2, 9, sealWait})
	}
}

// As in the runbook's test, three of seven disks are lost, and one replica is late.
var totalOutage = with(
	Fault{At: outageBegins, For: outageEnds - outageBegins, Do: PowerCut, Whom: Replicas, Count: 1},
	Fault{At: outageBegins, For: outageEnds - outageBegins - 1, Do: Wipe, Whom: Replicas, Count: 3},
	Fault{At: outageBegins, For: outageEnds - outageBegins - 1, Do: PowerCut, Whom: Replicas, Count: 3},
)

var receiptAfterOutage = limit{"a receipt, from the last replica's return", 0.3, 15, receiptWait(outageEnds)}

var tallyAfterOutage = limit{"the tally, from the last replica's return", 0.8, 20, func(p *check.Poll) float64 { return p.Tally.At - outageEnds }}.withTotal()

// In a few of these, two gateways race to have the same ballots counted, and batches clash again and again.
func TestLimitsAfterATotalOutageInManyDraws(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	afterOutages(t, 400, tallyAfterOutage)
}

func TestBugTheLastReceiptAfterATotalOutageIsLate(t *testing.T) {
	t.Parallel()
	bugtest.Heavy(t)
	if bugtest.Open(t, `a receipt, from the last replica's return took \d`) {
		return
	}
	afterOutages(t, 1000, receiptAfterOutage)
}

func afterOutages(t *testing.T, draws uint64, l limit) {
	const roundTrip = 0.08
	for seed := range draws {
		s := Quiet(seed, 5, 7, 1000*roundTrip, 40)
		s.Warm = true
		totalOutage(s)
		if took := l.of(passes(t, s).Polls[0]); took >= l.seconds+l.trips*roundTrip {
			t.Errorf("seed %d: %s took %.3f s", seed, l.what, took)
		}
	}
}

func TestLimitsAfterATotalOutage(t *testing.T) {
	t.Parallel()
	const back = outageEnds
	holdTo(t, sizes[4:], 40, totalOutage, receiptAfterOutage, tallyAfterOutage)
	// In a few of these a gateway is left with only copies of ballots that another has had counted.
	holdTo(t, slices.Repeat(sizes[4:], 15), 40, totalOutage,
		limit{"the seal, from the last receipt", 0.15, 6, func(p *check.Poll) float64 { return *p.Record.Sealed - back - receiptWait(back)(p) }},
	)
}

// As in the runbook's test, every node restarts in turn while polls start and close.
func TestLimitsInARollingRestart(t *testing.T) {
	t.Parallel()
	holdToInARollingRestart(t, tallyInARollingRestart.withElection())
}

var tallyInARollingRestart = limit{"the tally", 0.4, 20, tallyWait}

func holdToInARollingRestart(t *testing.T, tally limit) {
	t.Helper()
	rolling := func(s *Schedule) {
		const pace = 0.9
		network, group := s.Workload.Network, &s.Workload.Polls[0]
		for _, kind := range []Fault{{Whom: Gateways, Count: network.Gateways}, {Whom: Members, Count: network.Operators}, {Whom: Replicas, Count: network.Ledgers}} {
			for i := range kind.Count {
				s.Faults = append(s.Faults, Fault{At: 2 + pace*float64(len(s.Faults)), For: 0.1, Do: Kill, Whom: kind.Whom, Count: 1, Number: i + 1})
			}
		}
		polls := make([]workload.Group, len(s.Faults))
		for i := range polls {
			polls[i] = *group
			polls[i].Requested, polls[i].Closes = workload.Range{pace * float64(i), pace * float64(i+1)}, workload.Range{6 + pace*float64(i), 6 + pace*float64(i+1)}
		}
		s.Workload.Polls = polls
	}
	holdTo(t, sizes[4:], 6, rolling,
		limit{"a key", 0.4, 20, keyWait},
		limit{"a receipt", 0.5, 9, receiptWait(0)},
		tally,
	)
}

// The first leader wakes to the second's old heartbeats, and so turns down the third's first
// campaign. The next once came as late as if elections had been failing all through the outage.
func TestLimitsWhenAPausedLeaderRestoresTheQuorum(t *testing.T) {
	t.Parallel()
	const back = 13
	paused := with(Fault{At: 3, For: back - 3, Do: Pause, Whom: Leader, Count: 1}, Fault{At: 4.5, For: 20, Do: Pause, Whom: Leader, Count: 1})
	holdTo(t, slices.Repeat(sizes[1:2], 8), 10, func(s *Schedule) {
		paused(s)
		s.Workload.Polls[0].Windows.Decrypt = 60
	}, limit{"a receipt, from the return", 1.4, 10, receiptWait(back)})
}

// As in the lab's threshold trial, five members of eleven are live where six are needed. Whichever
// they are, none may wait for its turn until a window of 2 s is over, and so be named absent.
func TestLimitsWithOneMemberTooFew(t *testing.T) {
	t.Parallel()
	const members, threshold, window = 11, 6, 2
	for seed := range seeds(12) {
		for failure, dieAt := range map[string]float64{"KeyGenTimeout": 0, "DecryptionTimeout": 5} {
			s := Quiet(seed, 2, 3, 10, 12)
			group := &s.Workload.Polls[0]
			s.Workload.Network.Operators, group.Committee, group.Threshold = members, members, threshold
			group.Requested, group.Arrival = workload.Range{0.1, 0.2}, workload.Opening
			group.Windows = workload.Windows{KeyGen: window, Decrypt: window}
			s.Faults = []Fault{{At: dieAt, For: 10, Do: Kill, Whom: Members, Count: members - threshold + 1}}
			if r := passes(t, s).Polls[0].Record; r.Failure != failure || len(r.Absent) != members-threshold+1 {
				t.Errorf("%vthe poll failed as %q, naming %v", s, r.Failure, r.Absent)
			}
		}
	}
}

// Every replica loses power, and is started 0.2 s before the close. G is 5 s.
var cutBeforeTheClose = Fault{At: 17, For: 2.8, Do: PowerCut, Whom: Replicas, Count: 5}

func TestReplicasThatRestartOnSlowDisksLoseVoters(t *testing.T) {
	t.Parallel()
	losesNobody(t, 500*time.Millisecond, cutBeforeTheClose)
}

// A write here stands for two syncs of a real replica, and its start for none.
func TestBugReplicasThatRestartOnVerySlowDisksLoseVoters(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `with syncs of up to 1\.2s: \d+ voters were lost`) {
		return
	}
	losesNobody(t, 1200*time.Millisecond, cutBeforeTheClose)
}

func TestNeitherSlowDisksNorARestartAloneLosesVoters(t *testing.T) {
	t.Parallel()
	losesNobody(t, 500*time.Millisecond)
	losesNobody(t, 20*time.Millisecond, cutBeforeTheClose)
}

func losesNobody(t *testing.T, longestSync time.Duration, faults ...Fault) {
	t.Helper()
	for seed := range uint64(10) { // not every one shows the bug, so the quick run takes no sample
		s := Quiet(seed, 4, 5, 10, 20)
		poll := &s.Workload.Polls[0]
		poll.Closes, poll.Windows.KeyGen, poll.Windows.Decrypt = workload.Range{20, 20}, 20, 10
		s.Disk, s.Faults = longestSync, faults
		if lost := Run(s, nil).Polls[0].Lost; lost > 0 {
			t.Fatalf("seed %d, with syncs of up to %v: %d voters were lost", seed, longestSync, lost)
		}
	}
}

// The lab's upgrade trial waits for each node that it restarts, for as long as that takes.
func TestLimitsOnARestart(t *testing.T) {
	t.Parallel()
	const back = 3
	for whom, l := range map[Target]struct {
		seconds, trips float64
		ready          func(*world) bool
	}{
		Replicas: {0.3, 8, func(w *world) bool { return w.replicas[0].serving() }},
		Gateways: {0.05, 5, func(w *world) bool { g := w.gateways[0]; return g.log != nil && g.log.known(w.polls[0]) != nil }},
		Members:  {0.05, 7, func(w *world) bool { s := w.members[0].find(w.polls[0].job); return s != nil && s.core.Proved() != nil }},
	} {
		for seed := range seeds(2 * len(sizes)) {
			size, roundTrip := sizes[int(seed)%len(sizes)], 0.08*float64(seed%2)
			s := Quiet(seed, size[0], size[1], 1000*roundTrip, 10)
			s.Faults = []Fault{{At: 2, For: back - 2, Do: Kill, Whom: whom, Count: 1, Number: 1}}
			w := newWorld(s, nil)
			w.switchOn()
			w.begin()
			w.runFor(history.Duration(back + l.seconds + l.trips*roundTrip))
			if !l.ready(w) {
				t.Errorf("%vit is not ready at %.2f s", s, w.seconds())
			}
		}
	}
}
