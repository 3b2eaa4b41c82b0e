package count

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// someLot puts five options in someOrder, by another program's SHA-256.
var someLot, someOrder = Lot{1, 2, 3, 4}, []int{2, 1, 4, 3, 0}

func same(t *testing.T, what string, got, want any) {
	t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

func TestMost(t *testing.T) {
	totals := []int64{5, 9, 5, -1, 7}
	same(t, "a tie below the seats", Most(totals, 2, nil), Decision{Winners: []int{1, 4}})
	same(t, "a tie for the last seat", Most(totals, 3, nil), Decision{Winners: []int{1, 4}, Tied: []int{0, 2}})
	same(t, "a tie among winners", Most(totals, 4, someLot), Decision{Winners: []int{1, 4, 0, 2}})
	same(t, "seats to spare", Most(totals, 9, nil), Decision{Winners: []int{1, 4, 0, 2, 3}})
	same(t, "a lot", Most(make([]int64, 5), 4, someLot), Decision{Winners: someOrder[:4], ByLot: true})
}

func TestSchulzeDropsTheWeakestVictoryOfACycle(t *testing.T) {
	same(t, "places", Schulze([][]uint64{{0, 6, 2}, {4, 0, 7}, {8, 3, 0}}), []int{3, 1, 2})
	even := Schulze([][]uint64{{0, 2, 1}, {1, 0, 2}, {2, 1, 0}})
	same(t, "an even cycle", First(even, 1, nil), Decision{Tied: []int{0, 1, 2}})
}

func TestMotion(t *testing.T) {
	for _, test := range []struct {
		Motion
		majority string
		quorum   uint64
		want     bool
	}{
		{Motion{2, 1, 9, 0}, "1/2", 12, true},
		{Motion{2, 1, 9, 0}, "1/2", 13, false},
		{Motion{5, 0, 0, 10}, "1/2", 0, false},
		{Motion{6, 0, 0, 10}, "1/2", 0, true},
		{Motion{6, 1, 5, 10}, "1/2", 0, false},
		{Motion{6, 1, 0, 9}, "2/3", 0, true},
		{Motion{6, 1, 0, 10}, "2/3", 0, false},
		{Motion{6, 1, 3, 1}, "2/3", 0, false},
		{Motion{5, 5, 0, 0}, "50%", 0, false},
		{Motion{0, 0, 3, 0}, "2/3", 0, false},
		{Motion{20, 10, 5, 0}, "2/3", 0, true},
		{Motion{19, 10, 0, 0}, "2/3", 0, false},
		{Motion{20, 10, 0, 0}, "66.7%", 0, false},
		{Motion{1, 2, 0, 0}, "1/3", 0, true},
		{Motion{1, 0, 4, 0}, "100%", 0, true},
		{Motion{math.MaxUint64, math.MaxUint64 / 3, 9, 0}, "75%", math.MaxUint64, true},
		{Motion{math.MaxUint64 - 1, math.MaxUint64 / 3, 0, 0}, "75%", 0, false},
	} {
		majority, err := ParseShare(test.majority)
		if err != nil || test.Carried(majority, test.quorum) != test.want {
			t.Errorf("%+v: got the opposite, or %v", test, err)
		}
	}
	same(t, "by default", []bool{Motion{5, 5, 0, 0}.Carried(Share{}, 0), Motion{6, 5, 0, 0}.Carried(Share{}, 0)}, []bool{false, true})
	same(t, "quorums", []uint64{Share{1, 3}.Of(99), Share{1, 3}.Of(100), Share{7, 7}.Of(math.MaxUint64)}, []uint64{33, 34, math.MaxUint64})
}

func FuzzParseShare(f *testing.F) {
	for _, text := range []string{"2/3", "66.7%", "0/0", "0%", "3/2", "100.000001%", "0.5", "4294967297/2"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := ParseShare(text); err == nil && (s.part == 0 || s.part > s.whole) {
			t.Fatalf("%q is %v", text, s)
		}
	})
}

func TestFund(t *testing.T) {
	same(t, "one that does not fit is passed over", Fund([]Project{{1, 4}, {5, 7}, {9, 6}}, 10, nil), Decision{Winners: []int{2, 0}})
	same(t, "a tie in which only one fits", Fund([]Project{{5, 11}, {5, 6}}, 10, nil), Decision{Winners: []int{1}})
	same(t, "a tie that leaves the same over", Fund([]Project{{5, 6}, {5, 6}, {1, 4}}, 10, nil), Decision{Winners: []int{2}, Tied: []int{0, 1}})
	same(t, "costs whose sum overflows", Fund([]Project{{1, 1 << 63}, {1, 1 << 63}}, math.MaxUint64, nil), Decision{Tied: []int{0, 1}})
	same(t, "a lot", Fund(slices.Repeat([]Project{{1, 1}}, 5), 1, someLot), Decision{Winners: someOrder[:1], ByLot: true})
}

// verdicts collects the winners of every way of breaking some ties.
type verdicts [][]int

func (v verdicts) decision(options int) (d Decision) {
	for option := range options {
		if wins := where(len(v), func(i int) bool { return slices.Contains(v[i], option) }); len(wins) == len(v) {
			d.Winners = append(d.Winners, option)
		} else if len(wins) > 0 {
			d.Tied = append(d.Tied, option)
		}
	}
	return d
}

func TestFundAgreesWithEveryOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		projects, funds := make([]Project, 6), random.Uint64N(25)
		for i := range projects {
			projects[i] = Project{random.Int64N(4), random.Uint64N(10)}
		}
		var all verdicts
		var fund func(rest, funded []int, left uint64)
		fund = func(rest, funded []int, left uint64) {
			if len(rest) == 0 {
				all = append(all, funded)
			}
			for i, p := range rest {
				others := slices.Delete(slices.Clone(rest), i, i+1)
				switch top := slices.MaxFunc(rest, func(a, b int) int { return cmp.Compare(projects[a].Total, projects[b].Total) }); {
				case projects[p].Total < projects[top].Total:
				case projects[p].Cost <= left:
					fund(others, append(slices.Clip(funded), p), left-projects[p].Cost)
				default:
					fund(others, funded, left)
				}
			}
		}
		fund([]int{0, 1, 2, 3, 4, 5}, nil, funds)
		got := Fund(projects, funds, nil)
		slices.Sort(got.Winners)
		same(t, fmt.Sprint(projects, funds), got, all.decision(len(projects)))
	}
}
