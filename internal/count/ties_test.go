package count

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestWhatCannotBeFundedIsNeverTied(t *testing.T) {
	projects := append([]Project{{3, 90_000}, {2, 80_000}, {1, 5_000_000}}, slices.Repeat([]Project{{0, 1111}}, 18)...)
	benches := where(len(projects), func(p int) bool { return p > 2 })
	same(t, "a search that gives up", Fund(projects, 100_000, nil), Decision{Winners: []int{0}, Tied: benches, TooManyTies: true})
}

// expiring ends once it has been asked so many times.
type expiring struct {
	context.Context
	end  context.CancelFunc
	left *int
}

func (e expiring) Err() error {
	if *e.left--; *e.left == 0 {
		e.end()
	}
	return e.Context.Err()
}

func TestALongSearchOfTies(t *testing.T) {
	e := Election{Options: 44, Seats: 36}
	for _, ranking := range [][]int{
		{36, 4, 16}, {31, 28}, {41, 24, 13, 6, 31, 1, 42, 27}, {28}, {14, 37, 6, 20, 1}, {1},
		{0, 24, 13, 27, 1, 33, 14, 28, 31}, {14, 22, 43, 41, 29, 18, 1, 26, 35}, {11, 40}, {7, 21, 32, 27, 42},
	} {
		e.Ballots = append(e.Ballots, Ballot{1, ranking})
	}
	ctx, end := context.WithCancel(t.Context())
	left := 100
	if _, err := e.CountContext(expiring{ctx, end, &left}, Meek, nil); !errors.Is(err, context.Canceled) || left < -100 {
		t.Errorf("%d steps after its context ended, the count gave: %v", -left, err)
	}
	if testing.Short() {
		return
	}
	// Allocations measure the work on any machine. There were hundreds of millions.
	var r Result
	if made := testing.AllocsPerRun(1, func() { r, _ = e.Count(Meek, nil) }); made > 10e6 {
		t.Errorf("the count made %.0f allocations", made)
	}
	same(t, "what version 3.0 decided", []any{len(r.Winners), len(r.Tied), r.TooManyTies}, []any{28, 16, true})
}

func TestAMotionsMargin(t *testing.T) {
	for _, test := range []struct {
		Motion
		majority       Share
		quorum, margin uint64
	}{
		{Motion{13, 7, 0, 0}, Share{}, 0, 6},
		{Motion{13, 2, 1, 40}, Share{}, 0, 8},
		{Motion{13, 2, 1, 20}, Share{}, 0, 10},
		{Motion{7, 13, 7, 0}, Share{}, 0, 7},
		{Motion{13, 7, 0, 0}, Share{2, 3}, 0, 1},
		{Motion{20, 7, 0, 0}, Share{2, 3}, 0, 4},
		{Motion{20, 0, 3, 0}, Share{}, 25, 2},
		{Motion{20, 1, 0, 0}, Share{1, 1}, 0, 0},
	} {
		if margin, ok := test.Margin(test.majority, test.quorum); ok != (test.margin > 0) || (ok && margin != test.margin) {
			t.Errorf("%+v: got %d, %t", test, margin, ok)
		}
	}
}

// A set of options can take the seats if none outside it is above one within.
func TestSchulzesSeatsAgainstEverySet(t *testing.T) {
	const options = 6
	random := rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		beats := make([][]uint64, options)
		for a := range beats {
			for range options {
				beats[a] = append(beats[a], max(random.Uint64N(8), 5))
			}
		}
		seats, above, ends := 1+random.IntN(options), schulzeOrder(beats), make(fates, options)
		var sets [][]int
		for set := range uint(1 << options) {
			in := where(options, func(o int) bool { return set>>o&1 == 1 })
			wronged := where(options, func(a int) bool {
				return set>>a&1 == 0 && slices.ContainsFunc(in, func(b int) bool { return above(a, b) })
			})
			if bits.OnesCount(set) == seats && wronged == nil {
				sets = append(sets, in)
				for o := range ends {
					ends[o] |= []fate{lost, won}[set>>o&1]
				}
			}
		}
		d, drawn := SchulzeSeats(beats, seats, nil), SchulzeSeats(beats, seats, someLot)
		slices.Sort(d.Winners)
		slices.Sort(drawn.Winners)
		same(t, "with no lot", d, Decision{Winners: ends.that(won), Tied: ends.that(won | lost)})
		if drawn.ByLot != (len(sets) > 1) || !slices.ContainsFunc(sets, func(set []int) bool { return slices.Equal(set, drawn.Winners) }) {
			t.Fatalf("the lot gave %+v, of %v", drawn, sets)
		}
	}
}
