package sim

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// The poll closes at 6 s. A short fault that ends a process is a restart.
func TestOneGatewaysFailureLosesNobodyInLine(t *testing.T) {
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut, Starve} {
		for _, at := range []float64{5, 5.6, 5.9, 5.99, 6.02, 6.1} {
			for _, lasts := range []float64{0.05, 1, 2.4, 30} {
				seed++
				size := sizes[int(seed)%len(sizes)]
				s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
				s.Workload.Polls[0].Arrival = workload.Surge
				s.Faults = []Fault{{At: at, For: lasts, Do: harm, Whom: FirstGateway, Count: 1}}
				if seed%2 == 0 { // so that the line is long, and the seal must wait for the next gateway too
					s.Faults = append(s.Faults, Fault{At: 5.5, For: 4, Do: Pause, Whom: Members, Count: s.Workload.Network.Operators})
				}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// wantAllInLineCounted fails if some gateway said "in line" of a ballot that has no receipt.
func wantAllInLineCounted(t *testing.T, s *Schedule) {
	t.Helper()
	for _, cast := range passes(t, s).History.Casts {
		if cast.WasInLine() && cast.Receipt == "" {
			t.Fatalf("%vvoter %d was in line, and got %s%s", s, cast.Serial, cast.Refusal, cast.Error)
		}
	}
}

// The committee is out, so that voters have to wait, and are told that they are in line.
func TestOneGatewaysFailureLosesNobodyWhoLeftOnceInLine(t *testing.T) {
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut} {
		for _, at := range []float64{4, 5.5, 5.99, 6.1, 7} {
			for gateway := 1; gateway <= 2; gateway++ {
				seed++
				s := Quiet(seed, 2, 3, float64(seed%3*40), 20)
				s.VotersLeave, s.Workload.Network.Gateways = true, 2
				s.Faults = []Fault{
					{At: 2, For: 6, Do: Pause, Whom: Members, Count: s.Workload.Network.Operators},
					{At: at, For: 30, Do: harm, Whom: Gateways, Count: 1, Number: gateway},
				}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// Each voter needs 8 s to reach a second gateway.
func TestOneGatewaysFailureLosesNoSlowVoter(t *testing.T) {
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut} {
		for _, at := range []float64{5, 5.6, 5.9, 5.99, 6.02} {
			for _, lasts := range []float64{0.05, 30} {
				seed++
				size := sizes[int(seed)%len(sizes)]
				s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
				s.Detour, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = 8*time.Second, workload.Surge, 600
				s.Faults = []Fault{{At: at, For: lasts, Do: harm, Whom: FirstGateway, Count: 1}}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// The replica comes back, or is heard again, while those voters are on their way.
func TestAReplicaThatWasAwayAtTheCloseLosesNoSlowVoter(t *testing.T) {
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Wipe, Pause, Cut} {
		for _, whom := range []Target{Leader, Replicas} {
			for _, lasts := range []float64{0.05, 30} {
				seed++
				size := sizes[1+int(seed)%(len(sizes)-1)]
				s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
				s.Detour, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = 8*time.Second, workload.Surge, 600
				s.Faults = []Fault{{At: 5.9, For: lasts, Do: PowerCut, Whom: FirstGateway, Count: 1}, {At: 5.4, For: 2, Do: harm, Whom: whom, Count: 1}}
				wantAllInLineCounted(t, s)
			}
		}
	}
}

// It goes on giving tickets until the close, and no replica hears of them from it.
func TestAGatewayThatIsCutOffFromTheReplicasLosesNoSlowVoter(t *testing.T) {
	for seed := range uint64(24) {
		size := sizes[int(seed)%len(sizes)]
		s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
		s.Detour, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = 8*time.Second, workload.Surge, 600
		s.Faults = []Fault{{At: []float64{3, 5, 5.6, 5.9}[seed/6], For: 30, Do: Split, Whom: FirstGateway, Count: 1}}
		wantAllInLineCounted(t, s)
	}
}

// A gateway takes a ballot and is cut off as it answers. Its ticket comes 3.9 s later, when the seal is on its way.
func TestBugATicketThatACutHoldsBackComesAfterTheSeal(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	passes(t, Draw(700797))
}

// Some of its ballots are invalid, and are never counted.
func TestWithNobodyMissingADeadGatewayDelaysTheSealByUnderFourSeconds(t *testing.T) {
	for seed := range uint64(20) {
		s := Quiet(seed, 2, 3, float64(seed%3*40), 40)
		group := &s.Workload.Polls[0]
		group.Arrival, group.Windows.Decrypt, group.Misbehaving.Invalid = workload.Surge, 600, 0.3
		s.Faults = []Fault{{At: 4 + float64(seed)/10, For: 30, Do: PowerCut, Whom: FirstGateway, Count: 1}}
		if p := passes(t, s).Polls[0]; *p.Record.Sealed > p.Closes+4 {
			t.Errorf("%vit is sealed at %.3f s", s, *p.Record.Sealed)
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
	for seed := range uint64(20) {
		s := flapping(seed, 2)
		wantAllInLineCounted(t, s)
		if p := passes(t, s).Polls[0]; *p.Record.Sealed > p.Closes+4 {
			t.Errorf("%vit is sealed at %.3f s", s, *p.Record.Sealed)
		}
		// The only gateway has nobody to serve its voters with, until it has stopped restarting.
		s = flapping(seed, 1)
		s.Faults = append(s.Faults, Fault{At: 5, For: 11, Do: Pause, Whom: Members, Count: s.Workload.Network.Operators})
		wantAllInLineCounted(t, s)
	}
}

// releasingFalsely has the voters' first gateway release the poll early, while the committee is out across the close.
func releasingFalsely(seed uint64) *Schedule {
	s := Quiet(seed, 2, 3, 10, 20)
	s.Lie, s.VotersLeave = ReleasesFalsely, true
	s.Faults = []Fault{{At: 2, For: 6, Do: Pause, Whom: Members, Count: s.Workload.Network.Operators}}
	return s
}

// Two gateways have a ballot by the close if it set out 1.2 s before.
func TestAFalseReleaseLosesNobodyWhoWasToldInLine(t *testing.T) {
	for seed := range uint64(10) {
		s := releasingFalsely(seed)
		for _, cast := range passes(t, s).History.Casts {
			if cast.Sent < 6-1.2 && cast.Receipt == "" {
				t.Errorf("%vvoter %d got %s%s", s, cast.Serial, cast.Refusal, cast.Error)
			}
		}
	}
}

// The committee is well, so the poll is sealed at its close, before the last voters have reached a second gateway.
func TestBugAFalseReleaseLeavesTheResultUnmarked(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for seed := range uint64(10) {
		s := releasingFalsely(seed)
		s.Faults, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Ballots = nil, workload.Surge, workload.Ballots{Largest: 100, Smallest: 100}
		result := passes(t, s)
		for _, cast := range result.History.Casts {
			if cast.WasInLine() && cast.Receipt == "" && result.Warned == 0 {
				t.Fatalf("%vvoter %d had a ticket and got %s, and the result has no warning", s, cast.Serial, cast.Refusal)
			}
		}
	}
}

// It once said "in line" on waking, of a ballot that it had just read, for a poll that had been sealed meanwhile.
func TestAGatewayThatStoodStillPromisesNothing(t *testing.T) {
	for seed := range uint64(40) {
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
func TestBugALoneReplicaThatIsCutOffStillSealsOnEveryLine(t *testing.T) {
	for seed := range uint64(20) {
		for _, cut := range []float64{5, 8} { // the second outlasts the wait for tickets
			s := Quiet(seed, 1, 1, 10, 40)
			s.Faults = []Fault{{At: 0.5, For: 2.5, Do: Cut, Whom: Gateways, Count: 3}, {At: 2.9, For: cut, Do: Cut, Whom: Leader, Count: 1}}
			passes(t, s)
		}
	}
}

// The other gateways have released the poll, and the committee is out for longer than the seal waits for a voter.
func TestTheSealWaitsForTicketsThatAreInLine(t *testing.T) {
	for seed := range uint64(6) {
		s := Quiet(seed, 2, 3, 10, 40)
		s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = workload.Surge, 600
		s.Faults = []Fault{
			{At: 5.5, For: 25, Do: Pause, Whom: Members, Count: s.Workload.Network.Operators},
			{At: 6.02, For: 40, Do: PowerCut, Whom: FirstGateway, Count: 1},
		}
		wantAllInLineCounted(t, s)
	}
}

// Time runs out at 14 s. The committee is back in the last second before that, or just after it.
func TestTicketsInLineAreCountedOrThePollIsCutShort(t *testing.T) {
	for seed := range uint64(12) {
		s, back := Quiet(seed, 2, 3, 10, 40), []float64{13.1, 14.1}[seed%2]
		s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = workload.Surge, 16
		s.Faults = []Fault{
			{At: 5.9, For: back - 5.9, Do: Pause, Whom: Members, Count: s.Workload.Network.Operators},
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
func TestBugARefusedBallotWithATicketMakesTheSealOverdue(t *testing.T) {
	passes(t, DrawHarsh(5004128))
}

// The only gateway wakes before its hold has ended, and finds late those who came while it was paused.
func TestAGatewayThatStoodStillAtTheCloseLeavesAWarning(t *testing.T) {
	for wakes, warned := range map[float64]int{4.9: 0, 6.1: 1, 7: 1, 8.5: 1} {
		s := Quiet(1, 2, 3, 10, 40)
		s.Workload.Network.Gateways = 1
		s.Faults = []Fault{{At: 3, For: wakes - 3, Do: Pause, Whom: FirstGateway, Count: 1}}
		if got := passes(t, s).Warned; got != warned {
			t.Errorf("%v%d results have a warning, and %d should", s, got, warned)
		}
	}
}

// Its voters have been told that they are in line, and have nowhere else to go.
func TestTheOnlyGatewayHasTimeToComeBackForItsVoters(t *testing.T) {
	seed := uint64(0)
	for _, harm := range []Harm{Kill, PowerCut, Pause, Cut} {
		for _, lasts := range []float64{3.5, 6, 10} {
			seed++
			size := sizes[int(seed)%len(sizes)]
			s := Quiet(seed, size[0], size[1], float64(seed%3*40), 40)
			s.Workload.Network.Gateways, s.Workload.Polls[0].Arrival, s.Workload.Polls[0].Windows.Decrypt = 1, workload.Surge, 600
			s.Faults = []Fault{{At: 5.95, For: lasts, Do: harm, Whom: FirstGateway, Count: 1}}
			wantAllInLineCounted(t, s)
		}
	}
}
