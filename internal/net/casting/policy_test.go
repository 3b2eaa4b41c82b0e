package casting

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// This saves writing vectors by hand. It is off because the vectors then check nothing: turn it on
// only for a change that is meant (journal/casting-with-stubs.md).
var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

func TestStories(t *testing.T) {
	const receipt = "receipt"
	revoked, tooLate := refuses(api.Reason_REASON_REVOKED), refuses(api.Reason_REASON_TOO_LATE)
	slowUpload := func(ms int) conduct { return withRoom(always(word{after: ms, event: receipt})) }
	slowTicket := until(1, always(word{after: 700, event: "held", ticket: true}), hung)
	var lines [][]byte
	for _, story := range []struct {
		vector
		gateways []conduct
		want     ending
	}{
		{vector{Name: "the usual ballot", Closes: far}, []conduct{healthy, healthy, healthy}, ending{receipt, 300, 1, 0}},
		{vector{Name: "near the close", Closes: near}, []conduct{healthy, healthy, healthy}, ending{receipt, 300, 1, 2}},
		{vector{Name: "near the close, the second dead", Closes: near}, []conduct{healthy, dead, healthy}, ending{receipt, 300, 1, 3}},
		{vector{Name: "the close comes near", Closes: 30_200}, []conduct{healthy, healthy}, ending{receipt, 300, 1, 1}},
		{vector{Name: "dead", Closes: far}, []conduct{dead, healthy, healthy}, ending{receipt, 311, 2, 2}},
		{vector{Name: "two dead", Closes: far}, []conduct{dead, dead, healthy}, ending{receipt, 312, 2, 3}},
		{vector{Name: "hung", Closes: far}, []conduct{hung, healthy, healthy}, ending{receipt, 1310, 2, 1}},
		{vector{Name: "hung over the close", Closes: near}, []conduct{hung, closedAt(near, 9000)}, ending{receipt, 1300, 2, 2}},
		{vector{Name: "frozen after its ticket", Closes: far}, []conduct{freezes, closedAt(near, 9000)}, ending{receipt, 1320, 2, 2}},
		{vector{Name: "late until a ticket comes", Closes: near}, []conduct{slowTicket, closedAt(0, 9000)}, ending{receipt, 2000, 2, 4}},
		{vector{Name: "two swallow it", Closes: 45_000}, []conduct{swallows, swallows, healthy}, ending{receipt, 15310, 3, 2}},
		{vector{Name: "two are out of touch", Closes: near}, []conduct{cutOff, cutOff, healthy}, ending{receipt, 320, 2, 3}},
		{vector{Name: "one is out of touch, far from the close", Closes: far}, []conduct{cutOff, healthy}, ending{receipt, 320, 2, 1}},
		{vector{Name: "all are out of touch for a while", Closes: near}, slices.Repeat([]conduct{until(1500, cutOff, healthy)}, 8), ending{receipt, 2300, 3, 10}},
		{vector{Name: "two keep offering room", Closes: far}, []conduct{teases, teases, healthy}, ending{receipt, 3910, 5, 7}},
		{vector{Name: "a false receipt", Closes: far}, []conduct{lies, healthy}, ending{receipt, 320, 2, 1}},
		{vector{Name: "a false refusal", Closes: far}, []conduct{revoked, healthy}, ending{receipt, 320, 2, 1}},
		{vector{Name: "falsely late", Closes: far}, []conduct{closedAt(0, 9000), healthy}, ending{receipt, 320, 2, 2}},
		{vector{Name: "all full", Closes: far}, []conduct{fullUntil(5000), fullUntil(4000), fullUntil(5000)}, ending{receipt, 4850, 2, 8}},
		{vector{Name: "a large poll", Closes: far, Voters: 5000}, []conduct{healthy, healthy}, ending{receipt, 300, 1, 0}},
		{vector{Name: "a large poll, near the close", Closes: near, Voters: 5000}, []conduct{healthy, healthy}, ending{receipt, 310, 1, 2}},
		{vector{Name: "a crowd", Closes: near, Voters: 5000}, []conduct{pausesUntil(30_000, 17_000), pausesUntil(30_000, 23_000)}, ending{receipt, 34330, 1, 5}},
		{vector{Name: "a crowd, and one dead", Closes: near, Voters: 5000}, []conduct{pausesUntil(30_000, 17_000), dead}, ending{receipt, 34330, 1, 38}},
		{vector{Name: "two send it away for ever", Closes: near, Voters: 5000}, []conduct{pausesUntil(horizon, far), pausesUntil(horizon, 1), healthy}, ending{receipt, 2310, 1, 23}},
		{vector{Name: "one sends it away while the other restarts", Closes: near}, []conduct{pausesUntil(horizon, far), until(1500, dead, healthy)}, ending{receipt, 2310, 2, 4}},
		{vector{Name: "one sends it away while the other is long gone", Closes: near}, []conduct{pausesUntil(horizon, far), until(20_500, dead, healthy)}, ending{receipt, 21310, 2, 23}},
		{vector{Name: "a stub vanishes after a pause", Closes: near, Voters: 5000}, []conduct{until(1000, fullUntil(1000), until(2000, hung, healthy))}, ending{receipt, 3820, 1, 3}},
		{vector{Name: "a crowd at sixteen", Closes: far}, slices.Repeat([]conduct{pausesUntil(100_000, 25_000)}, 16), ending{receipt, 100360, 2, 16}},
		{vector{Name: "sixteen lag by ten seconds", Closes: near}, slices.Repeat([]conduct{always(word{after: 10_000, event: receipt})}, 16), ending{receipt, 10000, 1, 11}},
		{vector{Name: "sixteen remember no more voters", Closes: far}, slices.Repeat([]conduct{until(30_000, refuses(api.Reason_REASON_OVERLOADED), healthy)}, 16), ending{receipt, 33320, 2, 39}},
		{vector{Name: "sixteen lag by 45 seconds", Closes: far}, slices.Repeat([]conduct{always(word{after: 45_000, event: receipt})}, 16), ending{receipt, 45000, 1, 2}},
		{vector{Name: "sixteen lag by 45 seconds, in a large poll", Closes: far, Voters: 5000}, slices.Repeat([]conduct{always(word{after: 45_000, event: receipt})}, 16), ending{receipt, 45000, 1, 2}},
		{vector{Name: "three hung in a large poll, as the close comes near", Closes: 36_000, Voters: 5000}, []conduct{hung, hung, hung, healthy}, ending{receipt, 5060, 2, 3}},
		{vector{Name: "five of six hung", Closes: far}, []conduct{hung, hung, hung, hung, hung, healthy}, ending{receipt, 121310, 2, 10}},
		{vector{Name: "five of six dead", Closes: far}, []conduct{dead, dead, dead, dead, dead, healthy}, ending{receipt, 315, 2, 6}},
		{vector{Name: "too slow to answer", Closes: near}, []conduct{until(40_000, hung, healthy)}, ending{receipt, 84310, 2, 4}},
		{vector{Name: "the only one restarts", Closes: far}, []conduct{until(2500, dead, healthy)}, ending{receipt, 3311, 2, 4}},
		{vector{Name: "the only one loses the upload", Closes: far}, []conduct{until(1, hung, healthy)}, ending{receipt, 4300, 2, 3}},
		{vector{Name: "a slow link", Closes: far, RoundTrip: 400, Upload: 2000}, []conduct{slowUpload(2700), healthy}, ending{receipt, 2700, 1, 2}},
		{vector{Name: "a link slower than was measured", Closes: far, RoundTrip: 50}, []conduct{slowUpload(7000), slowUpload(7000)}, ending{receipt, 7000, 2, 7}},
		{vector{Name: "late", Closes: -500}, []conduct{closedAt(0, 1500), closedAt(0, 1500)}, ending{"TooLate", 1500, 1, 2}},
		{vector{Name: "two ways to be late", Closes: far}, []conduct{tooLate, refuses(api.Reason_REASON_NOT_COUNTED), healthy}, ending{"NotCounted", 20, 1, 1}},
		{vector{Name: "a bad proof goes wherever its stub went", Closes: near}, []conduct{badProof, badProof, badProof, badProof}, ending{"BadProof", 150, 3, 3}},
		{vector{Name: "a bad proof goes again where it was not read", Closes: near}, []conduct{until(500, fullUntil(500), badProof), badProof, badProof}, ending{"BadProof", 1690, 4, 6}},
		{vector{Name: "a bad proof sits out a pause", Closes: near}, []conduct{until(9000, pausesUntil(9000, 10_000), badProof), badProof, badProof}, ending{"BadProof", 10190, 4, 6}},
		{vector{Name: "a bad proof, and one that keeps offering room", Closes: near}, []conduct{badProof, badProof, teases}, ending{"BadProof", 4960, 7, 7}},
		{vector{Name: "one refuses, and the other is dead", Closes: far}, []conduct{revoked, dead}, ending{"lone Revoked", 4010, 1, 4}},
		{vector{Name: "one refuses, and the other is full", Closes: far}, []conduct{revoked, fullUntil(6000)}, ending{receipt, 6360, 2, 5}},
		{vector{Name: "the only one refuses", Closes: far}, []conduct{revoked}, ending{"Revoked", 10, 1, 0}},
		{vector{Name: "turned away in a large poll", Closes: far, Voters: 5000, Draw: 700}, []conduct{until(60_000, dead, healthy)}, ending{receipt, 73057, 2, 11}},
		{vector{Name: "turned away in a large poll, as the close comes near", Closes: 50_000, Voters: 5000, Draw: 700}, []conduct{until(25_000, dead, healthy)}, ending{receipt, 25561, 2, 13}},
		{vector{Name: "turned away in a small poll", Closes: far, Draw: 700}, []conduct{until(20_000, dead, healthy)}, ending{receipt, 20521, 2, 21}},
		{vector{Name: "turned away again after an answer", Closes: far, Voters: 5000, Draw: 5}, []conduct{until(9000, dead, until(25_000, fullUntil(horizon), until(28_000, dead, healthy)))}, ending{receipt, 28552, 2, 17}},
		{vector{Name: "two hung, far from the close", Closes: far}, []conduct{hung, hung, healthy}, ending{receipt, 31310, 2, 4}},
		{vector{Name: "two hung, and one dead", Closes: far}, []conduct{hung, dead, hung, healthy}, ending{receipt, 31311, 2, 35}},
		{vector{Name: "five of six hung, with a minute left", Closes: 60_000, Draw: 700}, []conduct{hung, hung, hung, hung, hung, healthy}, ending{receipt, 27256, 2, 9}},
		{vector{Name: "two of its own hung", Closes: far, Own: []int{0, 1}}, []conduct{hung, hung, healthy}, ending{receipt, 2310, 2, 3}},
		{vector{Name: "two feign a crowd, far from the close", Closes: far, Voters: 5000}, []conduct{feigns, feigns, healthy}, ending{receipt, 50320, 2, 3}},
		{vector{Name: "two feign a crowd in a small poll", Closes: far}, []conduct{feigns, feigns, healthy}, ending{receipt, 30320, 2, 3}},
		{vector{Name: "four feign a crowd until the close", Closes: 100_000, Voters: 5000, Draw: 700}, []conduct{feigns, feigns, feigns, feigns, healthy}, ending{receipt, 67935, 2, 5}},
		{vector{Name: "nine feign a crowd from long before the close", Closes: 290_000, Voters: 5000, Draw: 700}, append(slices.Repeat([]conduct{feigns}, 9), healthy), ending{receipt, 259135, 2, 16}},
		{vector{Name: "five swallow it from a minute before the close", Closes: 60_000}, append(slices.Repeat([]conduct{swallows}, 5), healthy), ending{receipt, 36310, 6, 13}},
		{vector{Name: "six swallow it in the last seconds", Closes: -far, Due: 20_000}, append(slices.Repeat([]conduct{swallows}, 6), healthy), ending{receipt, 42807, 7, 65}},
		{vector{Name: "six swallow it in a large poll, on a slow link", Closes: 12_000, Voters: 5000, RoundTrip: 150, Upload: 301}, append(slices.Repeat([]conduct{swallows}, 6), healthy), ending{receipt, 34102, 7, 72}},
		{vector{Name: "five feign a crowd in a small poll's last seconds", Closes: 9000}, append(slices.Repeat([]conduct{feigns}, 5), healthy), ending{receipt, 5910, 2, 6}},
		{vector{Name: "a slow clock", Closes: 100_000, Ahead: 60_000, Draw: 700}, append(slices.Repeat([]conduct{swallows}, 13), healthy), ending{receipt, 66310, 14, 284}},
		{vector{Name: "one dies during a pause", Closes: far, Voters: 5000}, []conduct{until(5000, pausesUntil(5000, 10_000), dead), feigns, healthy}, ending{receipt, 14320, 2, 7}},
		{vector{Name: "both lose all that is sent for a while", Closes: far}, slices.Repeat([]conduct{until(5000, hung, healthy)}, 2), ending{receipt, 30310, 2, 2}},
		{vector{Name: "both lose all that is sent for minutes", Closes: far}, slices.Repeat([]conduct{until(220_000, hung, healthy)}, 2), ending{receipt, 240310, 2, 8}},
		{vector{Name: "all lie", Closes: far}, []conduct{lies, lies}, ending{"AllLied", 20, 1, 1}},
	} {
		story.play(story.gateways)
		line, err := json.Marshal(story.vector)
		if got := story.ending(); got != story.want || err != nil {
			t.Errorf("%s: got %+v, want %+v: %v\n%s", story.Name, got, story.want, err, line)
		}
		lines = append(lines, line)
	}
	const path = "testdata/vectors.json"
	vectors := fmt.Appendf(nil, "[\n%s\n]\n", bytes.Join(lines, []byte(",\n")))
	if *update {
		os.WriteFile(path, vectors, 0o644)
	}
	if recorded, err := os.ReadFile(path); err != nil || !bytes.Equal(recorded, vectors) {
		t.Errorf("the policy has changed: run with -update, and change README.md and every port of it too (%v)", err)
	}
}

func TestVotersWhoAreTurnedAwayTogetherComeBackApartAndEverLessOften(t *testing.T) {
	const voters = Draws - 1
	var dials [60]int
	for draw := 1; draw <= voters; draw++ {
		v := vector{Closes: 80_000, Voters: 5000, Draw: draw}
		v.play([]conduct{until(len(dials)*1000, dead, healthy)})
		for _, turn := range v.Turns {
			if second := turn.At / 1000; second < len(dials) {
				dials[second] += len(turn.Stubs)
			}
		}
	}
	if most := slices.Max(dials[20:35]); most > voters/5 {
		t.Errorf("%d of %d voters dial in one second", most, voters)
	}
	if least := slices.Min(dials[51:]); least < voters*9/10 {
		t.Errorf("near the close, only %d of %d voters dial in a second", least, voters)
	}
}

// The first gateway's crowd is gone after 2 s, and the seal is due 2 s later. It awaits this voter until it has seen their proof fail.
func TestBugAFalseBallotsPauseOutlastsTheCrowd(t *testing.T) {
	if bugtest.Open(t, `the voter is awaited for \d+ ms`) {
		return
	}
	v := vector{Closes: near}
	v.play([]conduct{until(2000, pausesUntil(2000, 10_000), badProof), badProof, badProof})
	if got := v.ending(); got.at > 4000 {
		t.Errorf("the voter is awaited for %d ms", got.at)
	}
}

// Whatever the others do, one honest gateway gets the ballot, and is never left to give the voter up.
func TestOneHonestGatewayIsEnough(t *testing.T) {
	faults := []conduct{dead, hung, lies, swallows, teases, freezes, fullUntil(horizon), pausesUntil(horizon, far), always(holding("late", word{after: horizon})...)}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		fault := func() conduct { return faults[random.IntN(len(faults))] }
		gateways := make([]conduct, 1+random.IntN(4))
		for i := range gateways {
			gateways[i] = until(random.IntN(8000), fault(), fault())
		}
		honest := random.IntN(len(gateways))
		gateways[honest] = until(random.IntN(2)*random.IntN(2000), dead, fullUntil(random.IntN(2)*random.IntN(20_000)))
		v := vector{Closes: []int{near, far}[random.IntN(2)], Voters: random.IntN(2 * largePoll), Draw: random.IntN(Draws)}
		v.play(gateways)

		if e := v.ending(); e.how != "receipt" || e.at >= 120_000 || e.stubs > len(gateways)*(e.at/1000+3) {
			t.Fatalf("seed %d: %+v", seed, e)
		}
		last := horizon
		for _, turn := range v.Turns {
			if turn.At-last >= int(intake.W.Milliseconds()) {
				t.Fatalf("seed %d: the honest gateway hears nothing from %d to %d", seed, last, turn.At)
			}
			if slices.Contains(append(turn.Stubs, turn.Uploads...), honest) || (turn.Event == "held" && turn.Gateway == honest) {
				last = turn.At
			}
			if turn.Event == "paused" && turn.Gateway == honest {
				last = turn.At + turn.Pause
			}
		}
	}
}
