package closes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

const step = 300 * time.Millisecond

var lengths = []time.Duration{900 * time.Millisecond, 2500 * time.Millisecond, 9 * time.Second, 40 * time.Second}

// sweep has each fault begin at each step across the close, for each length, and then each pair at drawn times.
// With someLone, a third of its stories have one replica.
func sweep(faults []fault, someLone bool) (stories []story) {
	random := rand.New(rand.NewPCG(1, 1))
	add := func(blows ...blow) {
		s := story{blows: blows, gateways: 1 + random.IntN(3), lone: someLone && random.IntN(3) == 0, early: random.IntN(2) == 0, direct: random.IntN(2) == 0}
		// With no proxy outside it, nothing within a site can tell that voters have been cut off from all of it.
		s.direct = s.direct && !s.strikes("proxy", "proxies", "site")
		stories = append(stories, s)
	}
	draw := func(f fault) blow {
		from := time.Duration(random.IntN(80)-60) * step / 3
		return blow{f, from, from + lengths[random.IntN(len(lengths))]}
	}
	for i, f := range faults {
		for from := -14 * step; from <= step; from += step {
			for _, length := range lengths {
				add(blow{f, from, from + length})
			}
		}
		for _, other := range faults[:i] {
			for range 6 {
				add(draw(f), draw(other))
			}
		}
	}
	random.Shuffle(len(stories), func(i, j int) { stories[i], stories[j] = stories[j], stories[i] })
	return stories
}

// A voter who tries before the close is counted, or else the result warns. One with a ticket is counted
// if the network works again in time. No sound gateway is blamed.
func TestEveryFaultAcrossAClose(t *testing.T) {
	bugtest.Heavy(t)
	for _, s := range slices.Concat(sweep(cutsAndKills, false), sweep(faults, true)) {
		t.Run(s.String(), s.play)
	}
}

func TestSomeFaultsAcrossAClose(t *testing.T) {
	count := 32
	if testing.Short() {
		count = 4
	}
	for _, s := range slices.Concat(sweep(cutsAndKills, false)[:count], sweep(faults, true)[:count]) {
		t.Run(s.String(), s.play)
	}
}

func TestWithNoFaultAllAreCounted(t *testing.T) {
	story{blows: []blow{{noFault, 0, 0}}, gateways: 3, early: true, losesNobody: true}.play(t)
}

func TestAShortOutageLosesNobody(t *testing.T) {
	story{blows: []blow{{ledgerCut, -10 * time.Second, 5 * time.Second}}, gateways: 1, direct: true, losesNobody: true}.play(t)
}

func TestAnOutageSpendsNoneOfTheSealsPatience(t *testing.T) {
	story{blows: []blow{{ledgerSplit, -10 * time.Second, 302 * time.Second}}, gateways: 1, direct: true, losesNobody: true}.play(t)
}

func TestALedgerThatNobodyReachesSpendsLittleOfTheSealsPatience(t *testing.T) {
	story{blows: []blow{{ledgerCut, -10 * time.Second, 302 * time.Second}}, gateways: 1, direct: true, losesNobody: true}.play(t)
}

func TestAShardsOutageSpendsNoneOfTheSealsPatience(t *testing.T) {
	story{blows: []blow{{boxesDown, -10 * time.Second, 310 * time.Second}}, gateways: 2, losesNobody: true}.play(t)
}

func TestACutOfTheWholeSiteLeavesAWarning(t *testing.T) {
	story{blows: []blow{{siteCut, -20 * time.Second, 5 * time.Second}}, gateways: 1}.play(t)
}

func TestAFaultInTheLastSecondsLeavesAWarning(t *testing.T) {
	story{blows: []blow{{allCut, -1500 * time.Millisecond, 500 * time.Millisecond}}, gateways: 1, direct: true}.play(t)
}

func TestGatewaysThatAreCutOffTogetherLeaveAWarning(t *testing.T) {
	story{blows: []blow{{allCut, -200 * time.Millisecond, 2 * time.Second}}, gateways: 3, direct: true}.play(t)
}

func TestAProxyThatStartsAfterItsGatewayLosesNoTicket(t *testing.T) {
	story{blows: []blow{{allKilled, 0, 25 * time.Second}, {proxiesKilled, 0, 33 * time.Second}}, gateways: 1}.play(t)
}

func TestAChangeFromAnotherDeviceNeedsNoKeeperForItsTicket(t *testing.T) {
	for _, f := range []fault{ledgerKilled, ledgerPaused, boxesDown, boxesPaused} {
		t.Run(f.name, story{blows: []blow{{f, -1500 * time.Millisecond, 4 * time.Second}}, gateways: 3, direct: true, losesNobody: true}.play)
	}
}

func TestANoticesTicketOutlivesItsGateways(t *testing.T) {
	story{blows: []blow{{ledgerKilled, -4 * time.Second, 3 * time.Second}, {allKilled, time.Second, 2 * time.Second}}, gateways: 2, direct: true, losesNobody: true}.play(t)
}

func TestALookUpThatOneSilentBoxMakesLateLeavesAWarning(t *testing.T) {
	story{blows: []blow{{leaderPaused, -3 * time.Second, 6 * time.Second}}, gateways: 3, direct: true}.play(t)
}

func TestALoneReplicasGatewaysThatAreCutOffTogetherLeaveAWarning(t *testing.T) {
	story{blows: []blow{{allCut, -time.Second, time.Second}}, gateways: 2, lone: true, direct: true}.play(t)
}

func TestALoneReplicasSilenceHidesNoCutOfItsGateway(t *testing.T) {
	story{blows: []blow{{allCut, -5 * time.Second, time.Second}, {ledgerCut, -4500 * time.Millisecond, 5 * time.Second}}, gateways: 1, lone: true, direct: true}.play(t)
}

func TestAGatewayThatIsBrieflyCutOffAccusesNoOther(t *testing.T) {
	story{blows: []blow{{gatewayCut, -800 * time.Millisecond, -250 * time.Millisecond}}, gateways: 3, direct: true}.play(t)
}

func TestBoxesThatAnswerClearTheGatewaysOfASilentLedger(t *testing.T) {
	blameless := ledgerSplit
	blameless.spoils = 0
	story{blows: []blow{{blameless, -2 * time.Second, 2 * time.Second}}, gateways: 2, direct: true, boxesApart: true}.play(t)
}

func TestBugAChangeThatGivesNoNoticeNeedsTheLedger(t *testing.T) {
	if bugtest.Open(t, `to look their vote up, and change it is owed a receipt, and lost`) {
		return
	}
	story{blows: []blow{{ledgerKilled, -2 * time.Second, 2 * time.Second}}, gateways: 1, direct: true, losesNobody: true, losesNoLookUp: true}.play(t)
}

func TestAShortCutOfEveryGatewayWithOneReplicaLeavesAWarning(t *testing.T) {
	cut := fault{"gateways cut with a replica", all, func(s *site) func() {
		return s.cut([]*bubble.Node{s.Gateways[0], s.Replicas[(s.leads+1)%len(s.Replicas)]})
	}}
	story{blows: []blow{{cut, -500 * time.Millisecond, time.Second}}, gateways: 1, direct: true}.play(t)
}

func TestBugALedgerWhoseMachinesAllFallSilentHasSoundGatewaysNamed(t *testing.T) {
	if bugtest.Open(t, `the sound gateway \d is blamed`) {
		return
	}
	blameless := ledgerSplit
	blameless.spoils = 0
	story{blows: []blow{{blameless, -2 * time.Second, 2 * time.Second}}, gateways: 2, direct: true}.play(t)
}
