package count

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

var rules = []Rule{Scottish, Meek}

// ballotsOf reads the likes of "3 AB, 1 C".
func ballotsOf(text string) (ballots []Ballot) {
	for line := range strings.SplitSeq(text, ",") {
		var ballot Ballot
		var letters string
		fmt.Sscan(line, &ballot.Weight, &letters)
		for _, letter := range letters {
			ballot.Ranking = append(ballot.Ranking, int(letter-'A'))
		}
		ballots = append(ballots, ballot)
	}
	return ballots
}

func counted(t testing.TB, e Election, rule Rule, lot Lot) Result {
	t.Helper()
	r, err := e.Count(rule, lot)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func totalsOf(r Result) (totals [][]Votes) {
	for _, stage := range r.Stages {
		totals = append(totals, stage.Totals)
	}
	return totals
}

// The quota is 16/3 + 1 = 6. A's nine ballots go on at 3/9 = 0.33333 each, and two of them go nowhere.
func TestScottishStages(t *testing.T) {
	r := counted(t, Election{Options: 4, Seats: 2, Withdrawn: []int{3}, Ballots: ballotsOf("7 DAB, 2 A, 3 B, 4 C, 5 D, 1")}, Scottish, nil)
	same(t, "stages", totalsOf(r), "[[9.00000 3.00000 4.00000 0.00000] [6.00000 5.33331 4.00000 0.00000] [6.00000 5.33331 0.00000 0.00000]]")
	same(t, "the rest", fmt.Sprint(r.Winners, r.Valid, r.Blank, r.Stages[0].Quota), "[0 1] 16 6 6.00000")
}

// A keeps k of 12, and 6(1-k) run out. 12k = (21 - 6(1-k))/3 gives k = 1/2, and a quota of 6.
func TestMeekLowersTheQuota(t *testing.T) {
	r := counted(t, Election{Options: 3, Seats: 2, Ballots: ballotsOf("6 AB, 6 A, 4 B, 5 C")}, Meek, nil)
	same(t, "winners, stages and first quota", fmt.Sprint(r.Winners, len(r.Stages), r.Stages[0].Quota), "[0 1] 2 7.000000001")
	same(t, "totals and quota", fmt.Sprintf("%.6f", floats(append(r.Stages[1].Totals, r.Stages[1].Quota))), "[6.000000 7.000000 5.000000 6.000000]")
}

// Once D is out, B and C have four each. B had fewer before.
func TestOnlyTheScottishRuleLooksBack(t *testing.T) {
	e := Election{Options: 4, Seats: 1, Ballots: ballotsOf("6 A, 3 BC, 4 CB, 1 DBC")}
	for _, lot := range []Lot{nil, {1}, {2}, {3}} {
		same(t, "Scottish", counted(t, e, Scottish, lot).Decision, Decision{Winners: []int{2}})
	}
	r := counted(t, e, Meek, nil)
	same(t, "Meek", fmt.Sprint(r.Decision, len(r.Stages)), fmt.Sprint(Decision{Tied: []int{1, 2}}, 2))
}

func TestOnlyATieThatDecidesASeatIsReported(t *testing.T) {
	for _, rule := range rules {
		decision := func(options, seats int, ballots string) Decision {
			return counted(t, Election{Options: options, Seats: seats, Ballots: ballotsOf(ballots)}, rule, nil).Decision
		}
		same(t, "among losers", decision(5, 1, "9 A, 8 B, 1 CA, 1 DB, 1 E"), Decision{Winners: []int{0}})
		same(t, "among many with no votes", decision(60, 1, "3 A, 2 B, 1 C"), Decision{Winners: []int{0}})
		same(t, "for the last seat", decision(4, 2, "9 A, 3 B, 3 C, 1 D"), Decision{Winners: []int{0}, Tied: []int{1, 2}})
		same(t, "with no valid ballot", decision(3, 1, "4"), Decision{Tied: []int{0, 1, 2}})
	}
}

func TestTooManyTiesAreLeftToTheLot(t *testing.T) {
	e := Election{Options: 16, Seats: 2, Ballots: ballotsOf("90 A")}
	for option := 1; option < e.Options; option++ {
		e.Ballots = append(e.Ballots, Ballot{1, []int{option}})
	}
	r := counted(t, e, Scottish, nil)
	same(t, "with no lot", fmt.Sprint(r.Winners, len(r.Tied), r.TooManyTies), "[0] 15 true")
	same(t, "with one", counted(t, e, Scottish, someLot).Decision, Decision{Winners: []int{0, someLot.sorted(r.Tied)[0]}, ByLot: true})
}

func TestTheLargestWeightsAreExact(t *testing.T) {
	e := Election{Options: 3, Seats: 2, Ballots: ballotsOf("6000000000000000000 AB, 1000000000000000000 B, 2000000000000000000 C")}
	same(t, "after a surplus at 0.49999", totalsOf(counted(t, e, Scottish, nil))[1], "[3000000000000000001.00000 3999940000000000000.00000 2000000000000000000.00000]")
	same(t, "Meek", counted(t, e, Meek, nil).Winners, []int{0, 1})
	for _, rule := range rules {
		narrow := Election{Options: 2, Seats: 1, Ballots: []Ballot{{1<<62 - 1, []int{0}}, {1 << 62, []int{1}}}}
		same(t, "a lead of one", counted(t, narrow, rule, nil).Winners, []int{1})
	}
}

func TestUnsoundElectionsAreRefused(t *testing.T) {
	for want, e := range map[string]Election{
		"not 0":          {Options: 2},
		"not 3":          {Options: 2, Seats: 3},
		"not 2049":       {Options: 2049, Seats: 1},
		"withdrawn":      {Options: 2, Seats: 1, Withdrawn: []int{-1}},
		"no candidate 3": {Options: 2, Seats: 1, Ballots: ballotsOf("1 C")},
		"twice":          {Options: 2, Seats: 1, Ballots: ballotsOf("1 ABA")},
		"2^63":           {Options: 2, Seats: 1, Ballots: []Ballot{{Weight: MaxTotal}, {Weight: 1}}},
	} {
		if _, err := e.Count(Scottish, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// smallElection is full of ties.
func smallElection(random *rand.Rand) Election {
	e := Election{Options: 3 + random.IntN(4)}
	e.Seats, e.Withdrawn = 1+random.IntN(min(e.Options, 4)), random.Perm(e.Options)[:random.IntN(5)/4]
	for range random.IntN(16) {
		e.Ballots = append(e.Ballots, Ballot{random.Uint64N(4), random.Perm(e.Options)[:random.IntN(e.Options+1)]})
	}
	return e
}

func TestALotOnlyChoosesAmongTheTied(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for i := range 1000 {
		e, rule := smallElection(random), rules[i%2]
		without, with := counted(t, e, rule, nil), counted(t, e, rule, Lot{byte(i)})
		same(t, "seats filled, and tied", []int{len(with.Winners), len(with.Tied)}, []int{min(e.Seats, e.Options-len(e.Withdrawn)), 0})
		same(t, fmt.Sprint(e), slices.DeleteFunc(with.Winners, func(o int) bool { return slices.Contains(without.Tied, o) }), without.Winners)
	}
}

func TestNeitherOrderNorGroupingOfBallotsMatters(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for i := range 500 {
		e := smallElection(random)
		want := counted(t, e, rules[i%2], nil)
		e.Ballots = oneByOne(e.Ballots)
		random.Shuffle(len(e.Ballots), func(a, b int) { e.Ballots[a], e.Ballots[b] = e.Ballots[b], e.Ballots[a] })
		same(t, fmt.Sprint(e), counted(t, e, rules[i%2], nil), want)
	}
}

// Of 100 voters for four seats, 43 put the same three first, in any order. That is over two quotas.
func TestASolidMinorityGetsItsSeats(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for i := range 100 {
		e := Election{Options: 8, Seats: 4}
		for voter := range 100 {
			ranking := random.Perm(3)
			if voter >= 43 {
				ranking = slices.DeleteFunc(random.Perm(8), func(o int) bool { return o < 3 })
			}
			e.Ballots = append(e.Ballots, Ballot{1, ranking})
		}
		if winners := counted(t, e, rules[i%2], someLot).Winners; winners[1] >= 3 || winners[2] < 3 {
			t.Fatalf("%s elects %v from %v", rules[i%2], winners, e)
		}
	}
}

// Each ballot ranks up to ten of twenty options, of which some are far more popular than others.
func BenchmarkAMillionBallots(b *testing.B) {
	random := rand.New(rand.NewPCG(5, 5))
	e := Election{Options: 20, Seats: 5}
	popular := rand.NewZipf(random, 1.1, 2, 19)
	for range 1_000_000 {
		var ranking []int
		for length := 1 + random.IntN(10); len(ranking) < length; {
			if option := int(popular.Uint64()); !slices.Contains(ranking, option) {
				ranking = append(ranking, option)
			}
		}
		e.Ballots = append(e.Ballots, Ballot{1, ranking})
	}
	for _, rule := range rules {
		b.Run(string(rule), func(b *testing.B) {
			for b.Loop() {
				counted(b, e, rule, nil)
			}
		})
	}
}
