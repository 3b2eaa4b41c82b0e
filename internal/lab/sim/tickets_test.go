package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// The poll closes at 6 s. A short fault that ends a process is a restart.
func TestOneGatewaysFailureLosesNobodyInLine(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut, Starve} {
		for _, at := range []float64{5, 5.6, 5.9, 5.99, 6.02, 6.1} {
			for _, lasts := range []float64{0.05, 1, 2.4, 30} {
				if seed++; !sampled(seed) {
					continue
				}
				size := sizes[int(seed)%len(sizes)]
				s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
				s.Workload.Polls[0].Arrival = workload.Surge
				s.Faults = []Fault{{At: at, For: lasts, Do: harm, Whom: FirstGateway, Count: 1}}
				if seed%2 == 0 { // so that the line is long, and the seal must wait for the next gateway too
					s.Faults = append(s.Faults, shardOut(s, 5.5, 4))
				}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// shardOut gives a schedule boxes that run apart, and returns a pause of them all. Voters must then wait.
func shardOut(s *Schedule, at, lasts float64) Fault {
	s.Workload.Network.Shards = 1
	return Fault{At: at, For: lasts, Do: Pause, Whom: Boxes, Count: s.Workload.Network.Ledgers}
}

// warns reports whether the first poll's result says that voters may have been shut out.
func warns(result Result) bool { return result.Polls[0].Record.Warns() }

// wantAllInLineCounted fails if some gateway gave a ticket for a ballot that has no receipt.
func wantAllInLineCounted(t *testing.T, s *Schedule) {
	t.Helper()
	for _, cast := range passes(t, s).History.Casts {
		if cast.WasInLine() && cast.Receipt == "" {
			t.Fatalf("%vvoter %d was in line, and got %s%s", s, cast.Serial, cast.Refusal, cast.Error)
		}
	}
}

const slowUpload = 8 * time.Second

// Each voter's stub is there at once, and the ballot long after the close.
func TestOneGatewaysFailureLosesNoSlowVoter(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut} {
		for _, at := range []float64{5, 5.6, 5.9, 5.99, 6.02} {
			for _, lasts := range []float64{0.05, 30} {
				if seed++; !sampled(seed) {
					continue
				}
				size := sizes[int(seed)%len(sizes)]
				s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
				s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt, s.Upload = workload.Surge, 600, slowUpload
				s.Faults = []Fault{{At: at, For: lasts, Do: harm, Whom: FirstGateway, Count: 1}}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// The replica comes back, or is heard again, while those voters are on their way.
func TestAReplicaThatWasAwayAtTheCloseLosesNoSlowVoter(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Wipe, Pause, Cut} {
		for _, whom := range []Target{Leader, Replicas} {
			for _, lasts := range []float64{0.05, 30} {
				if seed++; !sampled(seed) {
					continue
				}
				size := sizes[1+int(seed)%(len(sizes)-1)]
				s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
				s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt, s.Upload = workload.Surge, 600, slowUpload
				s.Faults = []Fault{{At: 5.9, For: lasts, Do: PowerCut, Whom: FirstGateway, Count: 1}, {At: 5.4, For: 2, Do: harm, Whom: whom, Count: 1}}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// It goes on giving tickets until the close, and no replica hears of them from it.
func TestAGatewayThatIsCutOffFromTheReplicasLosesNoSlowVoter(t *testing.T) {
	t.Parallel()
	for seed := range seeds(24) {
		size := sizes[int(seed)%len(sizes)]
		s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
		s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt, s.Upload = workload.Surge, 600, slowUpload
		s.Faults = []Fault{{At: []float64{3, 5, 5.6, 5.9}[seed/6], For: 30, Do: Split, Whom: FirstGateway, Count: 1}}
		wantAllInLineCounted(t, s)
	}
}

// A gateway takes a ballot and is cut off as it answers. Its ticket comes 3.9 s later, when the seal is on its way.
func TestATicketThatACutHoldsBackComesAfterTheSeal(t *testing.T) {
	t.Parallel()
	passesInManyDraws(t, 20, func() *Schedule { return drawFaults(700797) })
}

// Some of its ballots are invalid, and are never counted.
// A window of over a minute adds D.
func TestWithNobodyMissingADeadGatewayDelaysTheSealByUnderFourSeconds(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		for window, doubt := range map[float64]float64{60: 0, 600: 27} {
			s := Quiet(seed, 2, 3, float64(seed%3*40), 40)
			group := &s.Workload.Polls[0]
			group.Arrival, group.Windows.Decrypt, group.Misbehaving.Invalid = workload.Surge, window, 0.3
			s.Faults = []Fault{{At: 4 + float64(seed)/10, For: 30 + doubt, Do: PowerCut, Whom: FirstGateway, Count: 1}}
			if p := passes(t, s).Polls[0]; *p.Record.Sealed > p.Closes+4+doubt {
				t.Errorf("%vit is sealed at %.3f s", s, *p.Record.Sealed)
			}
		}
	}
}

// flapping has a gateway restart every 0.9 s, from just before the close until long after.
func flapping(seed uint64, gateways int) *Schedule {
	s := Quiet(seed, 2, 3, float64(seed%3*40), 20)
	s.Workload.Network.Gateways, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = gateways, workload.Surge, 30
	for at := 5.5 + float64(seed)/20; at < 16; at += 0.9 {
		s.Faults = append(s.Faults, Fault{At: at, For: 0.1, Do: Kill, Whom: FirstGateway, Count: 1})
	}
	return s
}

func TestAGatewayThatKeepsRestartingCostsNoVoterAndLittleTime(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		s := flapping(seed, 2)
		wantAllInLineCounted(t, s)
		if p := passes(t, s).Polls[0]; *p.Record.Sealed > p.Closes+4 {
			t.Errorf("%vit is sealed at %.3f s", s, *p.Record.Sealed)
		}
		// The only gateway has nobody to serve its voters with, until it has stopped restarting.
		s = flapping(seed, 1)
		s.Faults = append(s.Faults, shardOut(s, 5, 11))
		wantAllInLineCounted(t, s)
	}
}

// releasingFalsely has the voters' first gateway release the poll early, while the shard is out across the close.
func releasingFalsely(seed uint64) *Schedule {
	s := Quiet(seed, 2, 3, 10, 20)
	s.Lie = ClearsFalsely
	s.Faults = []Fault{shardOut(s, 2, 6)}
	return s
}

// Two gateways have a ballot by the close if it set out 1.2 s before.
func TestAFalseReleaseLosesNobodyWhoWasToldInLine(t *testing.T) {
	t.Parallel()
	for seed := range seeds(10) {
		s := releasingFalsely(seed)
		for _, cast := range passes(t, s).History.Casts {
			if cast.Sent < 6-1.2 && cast.Receipt == "" {
				t.Errorf("%vvoter %d got %s%s", s, cast.Serial, cast.Refusal, cast.Error)
			}
		}
	}
}

// The shard is well, so the poll is sealed at its close, before the last voters have reached a second gateway.
func TestAFalseReleaseLeavesTheResultUnmarked(t *testing.T) {
	t.Parallel()
	for seed := range seeds(10) {
		s := releasingFalsely(seed)
		s.Faults, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Ballots = nil, workload.Surge, workload.Ballots{Largest: 100, Smallest: 100}
		result := passes(t, s)
		for _, cast := range result.History.Casts {
			if cast.WasInLine() && cast.Receipt == "" && !warns(result) {
				t.Fatalf("%vvoter %d had a ticket and got %s, and the result has no warning", s, cast.Serial, cast.Refusal)
			}
		}
	}
}

// It once said "in line" on waking, of a ballot that it had just read, for a poll that had been sealed meanwhile.
func TestAGatewayThatStoodStillPromisesNothing(t *testing.T) {
	t.Parallel()
	for seed := range seeds(40) {
		s := Quiet(seed, 2, 3, 0, 20)
		s.Workload.Network.Gateways, s.Workload.Polls[0].Arrival = 2, workload.Surge
		var last float64
		for _, cast := range passes(t, s).History.Casts {
			last = max(last, cast.Sent)
		}
		s.Faults = []Fault{{At: last + float64(seed%10)*50e-6, For: 4, Do: Pause, Whom: FirstGateway, Count: 1}}
		passes(t, s)
	}
}

// As TestALoneReplicaThatIsCutOffLosesNobody, but the gateways were out of touch for a moment just
// before the replica's own cut. One call from a member in that moment once vouched for all the silence after it.
func TestALoneReplicaThatIsCutOffStillSealsOnEveryLine(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		for _, cut := range []float64{5, 8} { // the second outlasts the wait for tickets
			s := Quiet(seed, 1, 1, 10, 40)
			s.Faults = []Fault{{At: 0.5, For: 2.5, Do: Cut, Whom: Gateways, Count: 3}, {At: 2.9, For: cut, Do: Cut, Whom: Leader, Count: 1}}
			passes(t, s)
		}
	}
}

// The other gateways have released the poll, and the shard is out for longer than the seal waits for a voter.
func TestTheSealWaitsForTicketsThatAreInLine(t *testing.T) {
	t.Parallel()
	for seed := range seeds(6) {
		s := Quiet(seed, 2, 3, 10, 40)
		s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = workload.Surge, 600
		s.Faults = []Fault{
			shardOut(s, 5.5, 25),
			{At: 6.02, For: 40, Do: PowerCut, Whom: FirstGateway, Count: 1},
		}
		wantAllInLineCounted(t, s)
	}
}

// Time runs out at 14 s. The shard is back in the last second before that, or just after it.
func TestTicketsInLineAreCountedOrThePollIsCutShort(t *testing.T) {
	t.Parallel()
	for seed := range seeds(12) {
		s, back := Quiet(seed, 2, 3, 10, 40), []float64{13.1, 14.1}[seed%2]
		s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = workload.Surge, 16
		s.Faults = []Fault{
			shardOut(s, 5.9, back-5.9),
			{At: 6.02, For: []float64{0.5, 40}[seed/2%2], Do: PowerCut, Whom: FirstGateway, Count: 1},
		}
		result := passes(t, s)
		for _, cast := range result.History.Casts {
			if cast.WasInLine() && cast.Receipt == "" && !result.Polls[0].Record.CutShort {
				t.Fatalf("%vvoter %d was in line and got %s, and the poll is not cut short", s, cast.Serial, cast.Refusal)
			}
		}
	}
}

// Every gateway restarts across the close, and a voter's second ballot then comes by its ticket.
func TestARefusedBallotWithATicketMakesTheSealOverdue(t *testing.T) {
	t.Parallel()
	passes(t, drawFaults(5004128).harshened())
}

// The only gateway wakes before its hold has ended, and finds late those who came while it was paused.
func TestAGatewayThatStoodStillAtTheCloseLeavesAWarning(t *testing.T) {
	t.Parallel()
	for wakes, warned := range map[float64]bool{4.9: false, 6.1: true, 7: true, 8.5: true} {
		s := Quiet(1, 2, 3, 10, 40)
		s.Workload.Network.Gateways = 1
		s.Faults = []Fault{{At: 3, For: wakes - 3, Do: Pause, Whom: FirstGateway, Count: 1}}
		if got := warns(passes(t, s)); got != warned {
			t.Errorf("%vthe result has a warning: %v; it should: %v", s, got, warned)
		}
	}
}

// The ledger's outage keeps the run live, so only the gateway can tell that it served nobody.
func TestAGatewayThatStoodStillWithTheLedgerLeavesAWarning(t *testing.T) {
	t.Parallel()
	for _, ledgerOut := range []float64{5, 12} {
		s := Quiet(1, 2, 3, 10, 40)
		s.Workload.Network.Gateways, s.Workload.Polls[0].Windows.Decrypt = 1, 600
		s.Faults = []Fault{{At: 3, For: 5, Do: Pause, Whom: FirstGateway, Count: 1}, {At: 3, For: ledgerOut, Do: Pause, Whom: Replicas, Count: 3}}
		if !warns(passes(t, s)) {
			t.Errorf("%vnobody could vote in the poll's last 3 s, and the result has no warning", s)
		}
	}
}

// Its voters have tickets, and nowhere else to go.
func TestTheOnlyGatewayHasTimeToComeBackForItsVoters(t *testing.T) {
	t.Parallel()
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut} {
		for _, lasts := range []float64{0.5, 1.5, 3.5, 6, 10} {
			if seed++; !sampled(seed) {
				continue
			}
			size := sizes[int(seed)%len(sizes)]
			s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
			s.Workload.Network.Gateways, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = 1, workload.Surge, 600
			s.Faults = []Fault{{At: 5.95, For: lasts, Do: harm, Whom: FirstGateway, Count: 1}}
			wantAllInLineCounted(t, s)
		}
	}
}

// The shard is paused until the close, so the queue stays full. Those who find no room wait with their stubs.
func TestVotersWhoFindTheQueueFullAreCounted(t *testing.T) {
	t.Parallel()
	for seed := range seeds(10) {
		s := Quiet(seed, 2, 3, 40, 24)
		s.Line, s.Workload.Network.Gateways, s.Workload.Polls[0].Arrival = 2, 1, workload.Surge
		s.Faults = []Fault{shardOut(s, 5.1, 0.9)}
		if wantAllInLineCounted(t, s); passes(t, s).Overloaded == 0 {
			t.Errorf("%vnobody found the queue full", s)
		}
	}
}

// A replica claims to lead, and drops beats. The one a second that went round it was not made up for when it was lost.
func TestALiarAndAShortOutageEndNoRun(t *testing.T) {
	t.Parallel()
	passesInManyDraws(t, 14, func() *Schedule { return DrawHarsh(205) })
}

// The leader's disk hangs, so it refuses beats, and they all fall to the next replica, which drops them.
func TestALiarBehindAHungLeaderEndsNoRun(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1010, 1485, 3847} {
		// The second still ends 0.15 s later than the checker demands, which is not promised with a liar.
		if said := strings.Join(Run(DrawHarsh(seed), nil).Violations, "\n"); strings.Contains(said, "sealing") || (said != "" && seed != 1485) {
			t.Errorf("seed %d: %s", seed, said)
		}
	}
}

// The close is moved from 8 s to 6 while the only gateway reads no leaf. It goes on beating, and takes latecomers as timely.
func TestAGatewayThatHasNotReadAMoveNeitherClearsNorAdds(t *testing.T) {
	t.Parallel()
	s := Quiet(1, 2, 3, 10, 40)
	s.Moved, s.Workload.Network.Gateways, s.Workload.Polls[0].Misbehaving.Late = -2, 1, 0.5
	s.Faults = []Fault{{At: 2, For: 7, Do: Lag, Whom: Gateways, Count: 1}}
	if p := passes(t, s).Polls[0]; p.Closes != 6 || p.Lost > 0 || p.Record.Warns() {
		t.Errorf("%vit closed at %v s, lost %d voters, and warns of %+v", s, p.Closes, p.Lost, p.Record.Warnings)
	}
}

// A voter's pass is replaced after their stub came in time, and they go on sending a late ballot's.
func TestALateStubKeepsNoRevokedVoterAwaited(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{100447, 100660, 101699} {
		passes(t, Draw(seed))
	}
}
