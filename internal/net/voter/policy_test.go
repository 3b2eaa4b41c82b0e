package voter

import (
	"bytes"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// This saves writing vectors by hand. It is off because the test then checks nothing. Turn it on only for a change
// that is meant. Not measured, and no journal entry.
var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

var (
	badProof   = always(word{after: 10, event: "inLine"}, word{50, "refused", api.Reason_REASON_BAD_PROOF})
	notCounted = always(word{after: 10, event: "inLine"}, word{3000, "refused", api.Reason_REASON_NOT_COUNTED})
	// sealsAt3000 had the ballot only after the close, and saysLate only says so.
	sealsAt3000 = always(word{after: 10, event: "late"}, word{3000, "refused", api.Reason_REASON_TOO_LATE})
	saysLate    = always(word{after: 10, event: "late"})
	// In a rush a voter has tried every gateway by the time that the first says "in line".
	slowThenSilent = always(word{after: 1600, event: "inLine"})
	slowlyLate     = always(word{after: 1000, event: "late"})
	lateAtFirst    = until(2000, slowlyLate, healthy)
	// busy takes 3 s over any word, and then keeps the ballot in line until the seal, at 25 s.
	busy = func(sent int) []word {
		return []word{{after: 3000, event: "inLine"}, {after: 10_000, event: "renewed"}, {after: 17_000, event: "renewed"},
			{25_000 - sent + sent/10, "refused", api.Reason_REASON_NOT_COUNTED}}
	}
	turnsOut = always(word{2000, "refused", api.Reason_REASON_OVERLOADED})
	// on3G says "in line" after an upload of 2.8 s.
	on3G = always(word{after: 2800, event: "inLine"}, word{after: 3500, event: "receipt"})
)

var stories = []struct {
	name              string
	conducts          []conduct
	roundTrip, upload int
	// It must end so, by this time, with no more sendings than this.
	outcome   string
	by, sends int
}{
	{"all is well", []conduct{healthy, healthy}, 0, 0, "Receipt", 300, 1},
	{"the first is dead", []conduct{dead, healthy, healthy}, 0, 0, "Receipt", 301, 2},
	{"the first is full", []conduct{full, healthy}, 0, 0, "Receipt", 310, 2},
	{"three of four hang", []conduct{hung, hung, hung, healthy}, 0, 0, "Receipt", 1500, 4},
	{"three of four hang, far away", []conduct{hung, hung, hung, healthy}, 80, 0, "Receipt", 1980, 4},
	{"the first dies with the ballot in line", []conduct{dies, healthy}, 0, 0, "Receipt", 500, 2},
	{"the first falls silent with the ballot in line", []conduct{swallows, healthy}, 0, 0, "Receipt", 1310, 2},
	{"it falls silent, and the link had seemed slow", []conduct{swallows, healthy}, 1400, 0, "Receipt", 1710, 2},
	{"it falls silent, and two more hang", []conduct{swallows, hung, hung, healthy}, 0, 0, "Receipt", 2110, 4},
	{"an outage keeps it in line at two", []conduct{countsAt(9000), countsAt(9000), healthy}, 0, 0, "Receipt", 9000, 2},
	{"two die silently", []conduct{until(5000, swallows, hung), until(5000, swallows, hung), healthy}, 0, 0, "Receipt", 10_710, 4},
	{"two keep saying that it is in line", []conduct{swallows, swallows, healthy}, 0, 0, "Receipt", 31_310, 7},
	{"all are dead for a while", []conduct{dead, until(3000, dead, healthy)}, 0, 0, "Receipt", 5000, 20},
	{"the only one lost its power", []conduct{until(1000, hung, healthy)}, 0, 0, "Receipt", 4350, 2},
	{"a slow link is left in peace", []conduct{on3G, on3G, on3G}, 400, 2000, "Receipt", 3500, 1},
	{"a link that is slower than measured", []conduct{always(word{after: 9000, event: "receipt"})}, 0, 0, "Receipt", 23_000, 3},
	{"a false receipt", []conduct{lies, healthy}, 0, 0, "Receipt", 310, 2},
	{"a false refusal", []conduct{tooLate, healthy}, 0, 0, "Receipt", 310, 2},
	{"a false refusal, and an outage", []conduct{tooLate, countsAt(25_000)}, 0, 0, "Receipt", 25_000, 3},
	{"a false refusal, and a full line", []conduct{tooLate, until(9000, full, healthy)}, 0, 0, "Receipt", 10_300, 25},
	{"two refusals that differ", []conduct{tooLate, badProof, healthy}, 0, 0, "Receipt", 360, 3},
	{"two refusals that agree", []conduct{badProof, badProof, healthy}, 0, 0, "BadProof", 100, 2},
	{"the only one refuses", []conduct{tooLate}, 0, 0, "TooLate", 10, 1},
	{"the only one that answers refuses", []conduct{hung, tooLate, dead}, 0, 0, "TooLate", 4410, 22},
	{"in line, and not counted", []conduct{notCounted, tooLate, tooLate}, 0, 0, "NotCounted", 3000, 3},
	{"in line at one that died, and late at the rest", []conduct{dies, tooLate, tooLate}, 0, 0, "NotCounted", 220, 3},
	{"late, and waiting for the seal", []conduct{sealsAt3000, sealsAt3000, sealsAt3000, sealsAt3000}, 0, 0, "TooLate", 3010, 3},
	{"in line at a slow one, and late at the rest", []conduct{countsAt(9000), saysLate, saysLate, saysLate}, 0, 0, "Receipt", 9000, 2},
	{"late at the second, until it has a ticket", []conduct{always(word{after: 600, event: "inLine"}), until(1000, saysLate, healthy)}, 0, 0, "Receipt", 1900, 4},
	{"late at three, of which one is enough", []conduct{slowThenSilent, lateAtFirst, lateAtFirst, lateAtFirst}, 0, 0, "Receipt", 2900, 5},
	{"late at three, of which two stay so", []conduct{slowThenSilent, slowlyLate, slowlyLate, lateAtFirst}, 0, 0, "Receipt", 4900, 7},
	{"falsely said to be late", []conduct{saysLate, healthy}, 0, 0, "Receipt", 310, 2},
	{"one says late for ever, and two refuse", []conduct{saysLate, tooLate, tooLate}, 0, 0, "TooLate", 4020, 3},
	{"all are busy", []conduct{busy, busy, busy, busy}, 0, 0, "NotCounted", 25_040, 2},
	{"two are busy, and the last is not", []conduct{busy, busy, busy, healthy}, 0, 0, "Receipt", 1110, 3},
	{"one ends it falsely, and the other falls silent", []conduct{notCounted, swallows, healthy}, 0, 0, "Receipt", 7300, 3},
	{"all lie", []conduct{lies, lies}, 0, 0, "FalseAnswer", 20, 2},
	{"it falls silent, and round trips take a second", []conduct{always(word{after: 1000, event: "inLine"}), healthy}, 1000, 0, "Receipt", 1300, 2},
	{"its ticket is slow to come", []conduct{always(word{after: 2800, event: "inLine"}), until(2000, saysLate, healthy)}, 0, 0, "Receipt", 3300, 3},
	{"turned away in time, and late at the rest", []conduct{until(2000, full, healthy), saysLate, saysLate}, 0, 0, "Receipt", 2400, 6},
	{"turned out of a lobby, and late at the rest", []conduct{until(1, turnsOut, healthy), saysLate, saysLate, saysLate}, 0, 0, "Receipt", 3300, 4},
	{"turned away only once it was late", []conduct{sealsAt3000, full, sealsAt3000}, 0, 0, "TooLate", 3020, 3},
}

func TestStories(t *testing.T) {
	var lines [][]byte
	for i, s := range stories {
		v := &vector{Name: s.name, Poll: uint64(i + 1), Serial: uint32(i * 1777), RoundTrip: s.roundTrip, Upload: s.upload}
		v.play(s.conducts)
		if how, when, sends := v.outcome(); how != s.outcome || when > s.by || sends > s.sends {
			t.Errorf("%s: %s at %d ms after %d sendings; want %s by %d after %d", s.name, how, when, sends, s.outcome, s.by, s.sends)
		}
		line, _ := json.Marshal(v)
		lines = append(lines, line)
	}
	const path = "testdata/vectors.json"
	vectors := slices.Concat([]byte("[\n"), bytes.Join(lines, []byte(",\n")), []byte("\n]\n"))
	if *update {
		os.WriteFile(path, vectors, 0o644)
	}
	if kept, _ := os.ReadFile(path); !bytes.Equal(kept, vectors) {
		t.Errorf("the policy no longer gives %s. If that is meant, change docs/casting.md and the JavaScript too, and use -update", path)
	}
}

func TestOnlyABallotThatMayBeInLineIsCopied(t *testing.T) {
	copies := func(conducts ...conduct) (n int) {
		v := new(vector)
		v.play(conducts)
		for _, t := range v.Turns {
			n += len(t.Copies)
		}
		return n
	}
	if copies(hung, healthy) != 1 || copies(dead, healthy) != 0 || copies(saysLate, healthy) != 0 || copies(dies, healthy) != 0 || copies(swallows, healthy) != 1 {
		t.Error("a ballot that is in line nowhere may stand by, or one that may be is certified twice")
	}
}

// One sound gateway is enough, whatever the others do, short of two false refusals.
func TestOneSoundGatewayIsEnough(t *testing.T) {
	bad := []conduct{hung, dead, lies, swallows, dies, full, saysLate}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		conducts := []conduct{until(random.IntN(20_000), full, countsAt(random.IntN(20_000)))}
		for range random.IntN(4) {
			conducts = append(conducts, bad[random.IntN(len(bad))])
		}
		if random.IntN(2) == 0 {
			conducts = append(conducts, tooLate)
		}
		random.Shuffle(len(conducts), func(i, j int) { conducts[i], conducts[j] = conducts[j], conducts[i] })
		v := &vector{Poll: seed, Serial: random.Uint32(), RoundTrip: random.IntN(200)}
		v.play(conducts)
		if how, when, _ := v.outcome(); how != "Receipt" {
			t.Fatalf("seed %d ended as %q at %d ms: %+v", seed, how, when, v.Turns)
		}
	}
}

// A dead gateway's voters once all went to its neighbour in a ring.
func TestADeadGatewaysVotersSpreadOverTheRest(t *testing.T) {
	const gateways = 8
	for poll := range uint64(20) {
		first, second := map[int]int{}, map[int]int{}
		for serial := range uint32(LeastStripe) {
			order := Order(poll, serial, LeastStripe, gateways)
			first[order[0]]++
			second[order[1]]++
		}
		if len(first) != 1 {
			t.Errorf("poll %d begins at %d gateways, and so makes small batches", poll, len(first))
		}
		for gateway, voters := range second {
			if even := LeastStripe / (gateways - 1); voters > even*5/4 {
				t.Errorf("poll %d: gateway %d gets %d voters, where %d is even", poll, gateway, voters, even)
			}
		}
	}
}

// The link was measured as fast, and no longer is. Uploads share it evenly, and one that is hung up on is wasted.
func TestABallotGetsThroughALinkThatHasSlowed(t *testing.T) {
	for _, gateways := range []int{1, 2, 4, 8, 16} {
		for _, alone := range []float64{2000, 4200, 17_000, 40_000} { // how long one upload takes
			p := New(Order(1, 1, LeastStripe, gateways), Link{})
			sent := make([]float64, gateways) // each is zero until it begins
			now := 0
			for ; slices.Max(sent) < alone && now < 3_600_000; now += 100 {
				for _, send := range p.Step(at(now)).Sends {
					sent[send.Gateway] = 1
				}
				under := slices.DeleteFunc(slices.Clone(sent), func(part float64) bool { return part == 0 })
				for i := range sent {
					sent[i] += min(sent[i], 1) * 100 / float64(len(under))
				}
			}
			if shared := alone * float64(gateways); float64(now) > 6*shared {
				t.Errorf("with %d gateways, an upload of %v ms got through after %d", gateways, alone, now)
			}
		}
	}
}
