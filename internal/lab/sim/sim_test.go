package sim

import (
	"cmp"
	"context"
	"flag"
	"iter"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

var schedules = flag.Uint64("schedules", 1000, "how many seeds TestSchedules runs")

func TestSchedules(t *testing.T) { sweep(t, Draw, *schedules, 75) }

func TestHarshSchedules(t *testing.T) { sweep(t, DrawHarsh, *schedules/4, 60) }

// sweep also demands that a percentage of the polls are complete.
func sweep(t *testing.T, draw func(uint64) *Schedule, count, percent uint64) {
	if testing.Short() || raceDetector {
		count /= 20
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var polls, complete, receipts uint64
	Sweep(ctx, draw, 1, count, func(s *Schedule, result Result) {
		if result.Violations != nil {
			t.Errorf("seed %d: %s", s.Seed, strings.Join(result.Violations, "\n"))
			stop()
		}
		for _, p := range result.Polls {
			polls, receipts = polls+1, receipts+uint64(len(p.Acknowledged))
			if p.Complete() {
				complete++
			}
		}
	})
	// A network that does nothing breaks few promises.
	if !t.Failed() && (100*complete < percent*polls || receipts < 8*count) {
		t.Errorf("only %d of %d polls were complete, with %d receipts", complete, polls, receipts)
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	for seed := range seeds(50) {
		var traces [2]strings.Builder
		draw := Draw
		if seed >= 40 {
			draw = DrawHarsh
		}
		first, second, untraced := Run(draw(seed), &traces[0]), Run(draw(seed), &traces[1]), Run(draw(seed), nil)
		if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
			t.Errorf("seed %d gave two traces", seed)
		}
		for _, other := range []Result{second, untraced} {
			if first.Events != other.Events || !reflect.DeepEqual(first.History, other.History) {
				t.Errorf("seed %d gave two histories", seed)
			}
		}
	}
}

// passes runs a schedule that must break no promise.
func passes(t *testing.T, s *Schedule) Result {
	t.Helper()
	result := Run(s, nil)
	if result.Violations != nil {
		t.Fatalf("%v%s", s, strings.Join(result.Violations, "\n"))
	}
	return result
}

// It once took its own cut for the silence of every gateway, and sealed the poll on their lines.
func TestALoneReplicaThatIsCutOffLosesNobody(t *testing.T) {
	t.Parallel()
	s := Quiet(1, 1, 1, 10, 40)
	s.Faults = []Fault{{At: 4, For: 4, Do: Cut, Whom: Leader, Count: 1}}
	if p := passes(t, s).Polls[0]; p.Record.CutShort || p.Lost > 0 {
		t.Errorf("%d voters were lost; cut short: %v", p.Lost, p.Record.CutShort)
	}
}

// The gateway is out with the ledger, and back too soon after it to lapse.
func TestSilenceDuringAnOutageDoesNotCount(t *testing.T) {
	t.Parallel()
	for seed := range seeds(6) {
		s := Quiet(seed, 2, 3, 10, 10)
		s.Workload.Polls[0].Windows.Decrypt = 600
		s.Faults = []Fault{{At: 5, For: 8, Do: Cut, Whom: Replicas, Count: 3}, {At: 5, For: 9.3, Do: Pause, Whom: FirstGateway, Count: 1}}
		if p := passes(t, s).Polls[0]; *p.Record.Sealed < 5+9.3 {
			t.Errorf("%vit was sealed at %.3f s, without the gateway", s, *p.Record.Sealed)
		}
	}
}

// docs/promises.md: LedgerUnavailable "is the only right reason for a window with no quorum in it".
func TestALoneReplicaThatIsCutOffBlamesEveryMember(t *testing.T) {
	t.Parallel()
	s := Quiet(1, 1, 1, 10, 10)
	s.Faults = []Fault{{At: 5.9, For: 30, Do: Cut, Whom: Leader, Count: 1}}
	if r := passes(t, s).Polls[0].Record; r.Failure != "LedgerUnavailable" || len(r.Absent) > 0 {
		t.Errorf("the ledger was cut off for the whole window, and the poll failed as %s, naming %v", r.Failure, r.Absent)
	}
}

func TestALoneReplicaWithNoGatewayLeftStillBlamesTheDead(t *testing.T) {
	t.Parallel()
	s := Quiet(1, 1, 1, 10, 10)
	s.Faults = []Fault{{At: 5.9, For: 40, Do: PowerCut, Whom: Gateways, Count: 3}, {At: 5.9, For: 40, Do: PowerCut, Whom: Members, Count: 3}}
	if r := passes(t, s).Polls[0].Record; r.Failure != "DecryptionTimeout" || len(r.Absent) != 3 {
		t.Errorf("the poll failed as %s, naming %v", r.Failure, r.Absent)
	}
}

func TestALoneReplicaSealsWithNoGatewayLeft(t *testing.T) {
	t.Parallel()
	s := Quiet(1, 1, 1, 10, 10)
	s.Faults, s.Workload.Polls[0].Windows.Decrypt = []Fault{{At: 5.9, For: 20, Do: PowerCut, Whom: Gateways, Count: 3}}, 60
	if p := passes(t, s).Polls[0]; *p.Record.Sealed > p.Closes+15 {
		t.Errorf("it was sealed at %v s", *p.Record.Sealed)
	}
}

// A gateway once passed a replica's false Gone on to voters who had come after the close.
func TestAFalseRefusalReachesNoVoter(t *testing.T) {
	t.Parallel()
	for seed := range seeds(30) {
		s := Quiet(seed, 2, 3, 10, 10)
		s.Lie, s.Workload.Network.Gateways, s.Workload.Polls[0].Misbehaving.Late = RefusesFalsely, 1, 1
		passes(t, s)
	}
}

// The gateway's two tries at a poll once both ended at the liar, when the next replica was down.
func TestALiarAndADeadReplicaHideNoPoll(t *testing.T) {
	t.Parallel()
	for seed := range seeds(60) {
		s := Quiet(seed, 2, 3, 10, 10)
		s.Lie, s.Workload.Network.Gateways = RefusesFalsely, 1
		s.Faults = []Fault{{At: 2, For: 3, Do: Kill, Whom: Replicas, Count: 1}, {At: 3, For: 0.1, Do: Kill, Whom: Gateways, Count: 1}}
		passes(t, s)
	}
}

// Both of these once failed later than the promises allow.
func TestAnEmptyPollWithDeadGatewaysFailsOnTime(t *testing.T) {
	t.Parallel()
	dead := Fault{At: 5.99, For: 40, Do: PowerCut, Whom: Gateways, Count: 3}
	starved, alone := Quiet(1, 4, 5, 10, 1), Quiet(1, 1, 1, 10, 1)
	starved.Faults = []Fault{dead, {At: 5, For: 20, Do: Starve, Whom: Replicas, Count: 5}}
	alone.Faults = []Fault{dead, {At: 5, For: 10, Do: Kill, Whom: Replicas, Count: 1}}
	for _, s := range []*Schedule{starved, alone} {
		s.Workload.Polls[0].MinBallots, s.Workload.Polls[0].Windows.Decrypt = 2, 120
		passes(t, s)
	}
}

// In each of these an outage holds a request up until just before its close. A network with
// no least window takes it, though nobody could draw its committee or make its key in time.
func TestARequestThatComesTooLateForAKeyIsRefused(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{6270, 6966, 13385, 26898} {
		wantNoneToBegin(t, drawFaults(seed).lengthened())
	}
}

// wantNoneToBegin is for a schedule whose own polls never begin, so that the run requests more.
func wantNoneToBegin(t *testing.T, s *Schedule) {
	t.Helper()
	for _, p := range passes(t, s).Polls {
		if another := p.Index >= s.Workload.Polls[0].Count; another != (p.Record != nil) || (another && p.Record.Keyed == nil) {
			t.Errorf("%vpoll %d ended as %+v", s, p.Index, p.Record)
		}
	}
}

// Each of these once broke a promise. See journal/bugs/long-faults.md.
func TestLongFaultsBreakAPromise(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{20346, 2010018, 2013654, 2014228} {
		passes(t, drawFaults(seed).lengthened())
	}
}

// An outage puts the draw off until 1.6 s before the close, and then the leader is paused.
func TestBugAnElectionTakesTheKeyWindowOfALateDraw(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `failed as \w+, though \d members were live in its key window`) {
		return
	}
	passesInManyDraws(t, 20, func() *Schedule { return drawFaults(2000528).lengthened() })
}

// The poll closes 3 s after its request, and the leader's disk hangs from just before that.
func TestAHungLeaderLeavesAShortPollItsDraw(t *testing.T) {
	t.Parallel()
	passesInManyDraws(t, 14, func() *Schedule { return DrawHarsh(4114) })
}

// A wiped replica returns, the leader loses its power 0.1 s later, and a third is paused before the election is over.
func TestAReplicaPassesTheGateOfAMajorityWithNoLeader(t *testing.T) {
	t.Parallel()
	passes(t, drawFaults(20233).lengthened())
}

func TestAnOutageFromTheStartIsFollowedByAnotherPoll(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{426, 8200102} {
		wantNoneToBegin(t, drawFaults(seed).harshened())
	}
}

// Four members of five are paused, and are blamed. Every replica's keys folder hangs, and five restart.
func TestReplicasWhoseKeysFoldersHangStillAnswerTheGate(t *testing.T) {
	passes(t, drawFaults(8200146).harshened())
}

func TestBugALoneReplicaThatOutlivesEverybodyBlamesNobody(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `missed its decryption window, and ended as Failed LedgerUnavailable`) {
		return
	}
	s := drawFaults(10482).lengthened()
	s.Workload.Polls[0].Windows.Decrypt = 8
	passes(t, s)
}

// This is why that has no fix: the promises want two outcomes of runs that are one to the replica.
func TestALoneReplicaCannotTellItsCutFromEverybodysDeath(t *testing.T) {
	t.Parallel()
	cut, deaths := Quiet(1, 1, 1, 10, 1), Quiet(1, 1, 1, 10, 1)
	cut.Faults = []Fault{{At: 5.9, For: 30, Do: Cut, Whom: Leader, Count: 1}}
	deaths.Faults = []Fault{{At: 5.9, For: 30, Do: PowerCut, Whom: Gateways, Count: 3}, {At: 5.9, For: 30, Do: PowerCut, Whom: Members, Count: 5}}
	for _, s := range []*Schedule{cut, deaths} {
		if r := Run(s, nil).Polls[0].Record; r.Failure != "LedgerUnavailable" || len(r.Absent) > 0 {
			t.Errorf("%vthe poll failed as %s, naming %v", s, r.Failure, r.Absent)
		}
	}
}

// The only gateway is back just before the close, or just after, and the members have yet to dial it.
func TestAGatewayThatWasAwayBlamesNoMember(t *testing.T) {
	t.Parallel()
	for seed := range seeds(24) {
		s := Quiet(seed, 2, 3, 80, 10)
		s.Workload.Network.Gateways = 1
		s.Faults = []Fault{{At: 0.2, For: 5.5 + 0.1*float64(seed/3), Do: []Harm{Cut, Kill, Pause}[seed%3], Whom: Gateways, Count: 1}}
		passes(t, s)
	}
}

// The poll is held until halfway through its window, and the ledger is out from its close, its seal or its total.
func TestAnOutageFromTheSealOnBlamesNoMember(t *testing.T) {
	t.Parallel()
	for _, f := range []Fault{{At: 5.9, Do: HungKeys}, {At: 16.07, Do: Pause}, {At: 16.2, Do: Pause}} {
		s := Quiet(1, 2, 3, 40, 10)
		f.For, f.Whom, f.Count = 20, Replicas, 3
		s.Lie, s.Faults = HoldsForEver, []Fault{f}
		r := passes(t, s).Polls[0].Record
		// The first outage ends 0.1 s before the deadline, in which a total may just be logged.
		if hadTotal := r.Closed != nil && *r.Closed < f.At+f.For; r.Failure != "LedgerUnavailable" || r.Sealed == nil || hadTotal != (f.At == 16.2) {
			t.Errorf("%vthe poll ended as %+v", s, r)
		}
	}
}

// The same, with a lone replica that is cut off, and with two outages that each take under half of what is left.
func TestNoKindOfOutageAfterALateSealBlamesAMember(t *testing.T) {
	t.Parallel()
	lone, twice := Quiet(1, 1, 1, 40, 10), Quiet(1, 2, 3, 80, 10)
	lone.Faults = []Fault{{At: 15.9, For: 0.5, Do: Pause, Whom: Members, Count: 5}, {At: 16.3, For: 20, Do: Cut, Whom: Leader, Count: 1}}
	twice.Faults = []Fault{
		{At: 15.9, For: 5.5, Do: Pause, Whom: Members, Count: 5},
		{At: 16.3, For: 4.3, Do: Pause, Whom: Replicas, Count: 3},
		{At: 21.3, For: 20, Do: Pause, Whom: Replicas, Count: 3},
	}
	for _, s := range []*Schedule{lone, twice} {
		s.Lie = HoldsForEver
		if r := passes(t, s).Polls[0].Record; r.Failure != "LedgerUnavailable" || r.Closed == nil {
			t.Errorf("%vthe poll ended as %s %s, naming %v", s, r.Stage, r.Failure, r.Absent)
		}
	}
}

// Every replica comes back with a disk from before the poll's ballots. Only their floors show it.
func TestARolledBackLedgerServesNobody(t *testing.T) {
	t.Parallel()
	for _, size := range sizes {
		s := Quiet(1, size[0], size[1], 10, 40)
		s.Faults = []Fault{{At: 5, For: 1, Do: Rollback, Whom: Replicas, Count: size[1]}}
		w := newWorld(s, nil)
		w.switchOn()
		w.begin()
		w.runFor(5500 * time.Millisecond)
		if w.runUntil(20*time.Second, func() bool {
			return slices.ContainsFunc(w.replicas, func(r *replica) bool { return !r.dead && r.fit() })
		}) {
			t.Errorf("%va replica serves at %.2f s", s, w.seconds())
		}
	}
}

// The members send their shares to the leader, which passes its probes and stores none of them.
func TestSharesGetPastALeaderWhoseDiskHasJustHung(t *testing.T) {
	t.Parallel()
	for seed := range seeds(10) {
		s := Quiet(seed, 3, 5, 80, 10)
		s.Workload.Polls[0].Windows.Decrypt, s.Workload.Polls[0].Arrival = 5, workload.Opening
		s.Faults = []Fault{{At: 6.05, For: 20, Do: HungDisk, Whom: Leader, Count: 1}}
		if p := passes(t, s).Polls[0]; p.Tally.At-*p.Record.Sealed > 3.2 {
			t.Errorf("%vthe tally took %.2f s from the seal", s, p.Tally.At-*p.Record.Sealed)
		}
	}
}

// The members whose dealings go to that replica are too many to do without.
func TestDealingsGetPastAReplicaWhoseDiskHasJustHung(t *testing.T) {
	t.Parallel()
	for seed := range seeds(30) {
		s := Quiet(seed, 2, 3, 40, 2)
		s.Workload.Polls[0].Threshold, s.Workload.Polls[0].Windows.KeyGen = 4, 5
		s.Faults = []Fault{{At: 0.3, For: 8, Do: HungDisk, Whom: Replicas, Count: 1}}
		passes(t, s)
	}
}

// The replica passes its probes, and keeps a question on the new poll for seconds. Gateways and members must both get past it.
func TestAReplicaThatHasJustStoppedApplyingKeepsNoPollShut(t *testing.T) {
	t.Parallel()
	for seed := range seeds(18) {
		s := Quiet(seed, 2, 3, 10, 20)
		s.Workload.Polls[0].Requested, s.Workload.Polls[0].Threshold = workload.Range{0.2, 0.2}, 5
		s.Faults = []Fault{{At: 0.3, For: 8, Do: Lag, Whom: Replicas, Count: 1, Number: int(seed%3) + 1}}
		p := passes(t, s).Polls[0]
		if first := slices.MinFunc(p.Casts, func(a, b history.Cast) int { return cmp.Compare(a.Sent, b.Sent) }); first.Answered-first.Sent > 2.5 {
			t.Errorf("%vthe first voter came at %.2f s, and had an answer at %.2f s", s, first.Sent, first.Answered)
		}
	}
}

// A replica returns, and another loses its power between answering it and listing its blobs.
func TestAPeerThatFailsKeepsAReplicaAtTheGateForThreeSeconds(t *testing.T) {
	t.Parallel()
	for seed := range seeds(10) {
		s := Quiet(seed, 4, 5, 80, 40)
		s.Faults = []Fault{
			{At: 2, For: 1, Do: Kill, Whom: Replicas, Count: 1, Number: 4},
			{At: 3.03 + 0.02*float64(seed), For: 8, Do: PowerCut, Whom: Replicas, Count: 1, Number: 5},
		}
		if took := receiptWait(3)(Run(s, nil).Polls[0]); took > 2.5 {
			t.Errorf("%va receipt took %.2f s from the return", s, took)
		}
	}
}

// A wiped replica returns just after the leader has lost its power, and the others' links then turn slow.
func TestBugAnElectionOnSlowLinksKeepsAReplicaAtTheGate(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `could have passed it, and was kept`) {
		return
	}
	for seed := range seeds(40) {
		s := Quiet(seed, 3, 5, 160, 2)
		s.Faults = []Fault{
			{At: 4, For: 8, Do: PowerCut, Whom: Leader, Count: 1},
			{At: 4.02, For: 0.05, Do: Wipe, Whom: Replicas, Count: 1},
			{At: 4.1, For: 4, Do: SlowLink, Whom: Replicas, Count: 4},
		}
		passes(t, s)
	}
}

// Every gateway comes back empty just before a close, while the leader is cut off. The poll has too few ballots.
func TestGatewaysThatRestartDoNotWaitForAReplicaThatIsCutOff(t *testing.T) {
	t.Parallel()
	passesInManyDraws(t, 20, func() *Schedule { return drawFaults(9092747) })
}

// passesInManyDraws plays one schedule's faults with several seeds.
func passesInManyDraws(t *testing.T, count uint64, draw func() *Schedule) {
	t.Helper()
	for seed := range seeds(count) {
		s := draw()
		s.Seed += seed
		passes(t, s)
	}
}

// seeds yields the numbers below count. The race detector has nothing to find
// on one goroutine, and is ten times as slow, so it gets only a sample, as does -short.
func seeds[N int | uint64](count N) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for seed := range uint64(count) {
			if sampled(seed) && !yield(seed) {
				return
			}
		}
	}
}

func sampled(seed uint64) bool { return seed%13 == 1 || (!testing.Short() && !raceDetector) }

// A wiped replica has had every answer, and a peer loses its power before the log or the blobs have come.
func TestAPeerThatFailsAfterThePollsKeepsNoReplicaAtTheGate(t *testing.T) {
	t.Parallel()
	for seed := range seeds(24) {
		s := Quiet(seed, 3, 5, 80, 2)
		s.Faults = []Fault{
			{At: 2, For: 1, Do: Wipe, Whom: Replicas, Count: 1, Number: 4},
			{At: 3.16 + 0.02*float64(seed/2), For: 8, Do: PowerCut, Whom: Replicas, Count: 1, Number: []int{2, 5}[seed%2]},
		}
		passes(t, s)
	}
}

// The peer answers the handshake, and neither the poll nor the request for its blobs.
func TestAPeerWhoseDiskHangsKeepsNoReplicaAtTheGate(t *testing.T) {
	t.Parallel()
	s := drawFaults(53019815).harshened()
	s.Faults[1].For = 10
	passes(t, s)
}

// Members restart with 8 s of their window left, and a replica says that it has logged shares which it has not.
func TestAShareThatIsDroppedLateInItsWindowIsSentAgainInTime(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{53012596, 53010428} {
		passes(t, drawFaults(seed).harshened())
	}
}

// Two replicas must agree on the time before a gateway that has restarted serves. Here one is cut off, and another lies.
func TestBugALiarAndACutKeepARestartedGatewayFromLearningTheTime(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `the gateway does not serve`) {
		return
	}
	for seed := range uint64(40) { // few show it, so the quick run takes no sample
		s := Quiet(seed, 2, 3, 10, 2)
		s.Lie = AnswersFalsely
		s.Faults = []Fault{{At: 5, For: 15, Do: Cut, Whom: Replicas, Count: 1}, {At: 5.8, For: 0.5, Do: Kill, Whom: FirstGateway, Count: 1}}
		if !gatewayServesAt(s, 10) {
			t.Fatalf("%vthe gateway does not serve", s)
		}
	}
}

// No proof of the draw can be had, or of the seal. The replicas used to take 2.5 s to know that they lag.
func TestReplicasThatHangInAShortWindowBlameItsMembers(t *testing.T) {
	t.Parallel()
	for _, window := range []float64{2, 3, 4, 5} {
		wantNoBlame(t, hangingAtTheDraw(window))
		for _, sealed := range []float64{6, 6 + window} {
			s := Quiet(1, 2, 3, 10, 2)
			s.Workload.Polls[0].Windows.Decrypt = sealed - 6 + window
			if sealed > 6 {
				s.Lie = HoldsForEver
			}
			s.Faults = hanging(sealed - 0.04)
			wantNoBlame(t, s)
		}
	}
}

// The window is over before the lag can be told from a round trip and a sync.
func TestReplicasThatHangInAWindowOfASecondBlameNoMember(t *testing.T) {
	t.Parallel()
	s := hangingAtTheDraw(1)
	s.Workload.Network.RoundTripMs, s.Faults = 80, hanging(0.47)
	wantNoBlame(t, s)
}

func hanging(at float64) []Fault {
	return []Fault{{At: at, For: 10, Do: Lag, Whom: Replicas, Count: 1, Number: 2}, {At: at + 0.04, For: 10, Do: Lag, Whom: Replicas, Count: 1, Number: 3}}
}

func hangingAtTheDraw(window float64) *Schedule {
	s := Quiet(1, 2, 3, 10, 2)
	s.Workload.Polls[0].Requested, s.Workload.Polls[0].Windows.KeyGen = workload.Range{0.2, 0.2}, window
	s.Faults = hanging(0.22)
	return s
}

func wantNoBlame(t *testing.T, s *Schedule) {
	t.Helper()
	if r := Run(s, nil).Polls[0].Record; len(r.Absent) > 0 {
		t.Errorf("%vthe poll failed as %s, naming %v", s, r.Failure, r.Absent)
	}
}

// To stop the time sooner in a short window must not make an outage of a long round trip or a slow disk.
func TestADeadCommitteeIsNamedInAShortWindowOnAFarNetwork(t *testing.T) {
	t.Parallel()
	wantDeadCommitteeNamed(t, 5)
}

// The boxes take nearly two of the three seconds.
func TestBugADeadCommitteeIsExcusedByTheBoxesOnAFarNetwork(t *testing.T) {
	t.Parallel()
	if bugtest.Open(t, `the poll failed as "LedgerUnavailable"`) {
		return
	}
	wantDeadCommitteeNamed(t, 3)
}

func wantDeadCommitteeNamed(t *testing.T, window float64) {
	t.Helper()
	for seed, size := range sizes[1:] {
		s := Quiet(uint64(seed), size[0], size[1], 300, 20)
		s.Disk, s.Workload.Polls[0].Windows.Decrypt = 100*time.Millisecond, window
		s.Faults = []Fault{{At: 5.99, For: 10, Do: Pause, Whom: Members, Count: 5}}
		if r := Run(s, nil).Polls[0].Record; r.Failure != "DecryptionTimeout" {
			t.Errorf("%vthe poll failed as %q", s, r.Failure)
		}
	}
}

// It has not applied the draw, and passes its probes. The other two are a quorum throughout.
func TestDealingsGetPastAReplicaThatHasJustStoppedApplying(t *testing.T) {
	t.Parallel()
	for seed := range seeds(30) {
		s := Quiet(seed, 2, 3, 40, 2)
		s.Workload.Polls[0].Requested, s.Workload.Polls[0].Windows.KeyGen = workload.Range{0.2, 0.2}, 5
		s.Faults = []Fault{{At: 0.25 + float64(seed%10)*0.015, For: 8, Do: Lag, Whom: Replicas, Count: 1, Number: int(seed%3) + 1}}
		passes(t, s)
	}
	passes(t, drawFaults(9115193).harshened())
}

func TestAReplicaThatStopsApplyingInAWindowOfTwoSecondsHasNoMemberNamed(t *testing.T) {
	for seed := range uint64(60) {
		s := Quiet(seed, 2, 3, 40, 2)
		s.Workload.Polls[0].Requested, s.Workload.Polls[0].Windows.KeyGen = workload.Range{0.2, 0.2}, 2
		s.Faults = []Fault{{At: 0.25 + float64(seed%10)*0.015, For: 8, Do: Lag, Whom: Replicas, Count: 1, Number: int(seed%3) + 1}}
		if r := Run(s, nil).Polls[0].Record; r.Failure == "KeyGenTimeout" && len(r.Absent) > 0 {
			t.Fatalf("%vthe poll failed, naming %v", s, r.Absent)
		}
	}
}

// gatewayServesAt reports whether the voters' first one does.
func gatewayServesAt(s *Schedule, seconds float64) bool {
	w := newWorld(s, nil)
	w.switchOn()
	w.begin()
	w.runFor(history.Duration(seconds))
	return w.gateways[1].log != nil
}
