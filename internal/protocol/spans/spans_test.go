package spans_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quorumglass/quorumglass/internal/protocol/spans"
)

func TestASetAgreesWithCountingEachMillisecond(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var halves [2]spans.Set
		var out [200]bool
		for i := range random.IntN(10) {
			from := random.Int64N(60)
			until := from + random.Int64N(12) - 1
			halves[i%2] = halves[i%2].With(from, until)
			for ms := from; ms < until; ms++ {
				out[ms] = true
			}
		}
		set := halves[0].Union(halves[1])
		for i := 1; i < len(set); i++ {
			if set[i-1].UntilMs >= set[i].FromMs {
				t.Fatalf("%v touch, or are out of order", set)
			}
		}
		from, outside := random.Int64N(60), int64(0)
		if got := set.After(from, 0); got != from {
			t.Fatalf("in %v, no time after %d is %d", set, from, got)
		}
		for until := from + 1; until < 100; until++ {
			if !out[until-1] {
				if outside++; set.After(from, outside) != until {
					t.Fatalf("in %v, %d after %d is %d, not %d", set, outside, from, set.After(from, outside), until)
				}
			}
			if got := set.Outside(from, until); got != outside {
				t.Fatalf("%v leaves %d from %d until %d, not %d", set, got, from, until, outside)
			}
		}
	}
}

func TestAFullSetKeepsItsLongAndItsLateSpans(t *testing.T) {
	set := spans.Set{}.With(0, 100).With(200, 205).With(300, 301).With(400, 401)
	if got := set.AtMost(3); len(got) != 3 || got.Inside(0, 500) != 102 || set.Inside(0, 500) != 107 {
		t.Errorf("%v became %v", set, got)
	}
}
