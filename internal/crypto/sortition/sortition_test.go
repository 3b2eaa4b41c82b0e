package sortition

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func newPool(t rapid.TB, stakes ...uint64) *Pool {
	candidates := make([]Candidate, len(stakes))
	for i, stake := range stakes {
		candidates[i].Stake = stake
	}
	p, err := NewPool(candidates)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// drawNumber makes the i-th of a fixed series of draws.
func drawNumber(t rapid.TB, p *Pool, i, n int) []int {
	seats, err := p.Draw([]byte("request"), binary.LittleEndian.AppendUint64(nil, uint64(i)), n)
	if err != nil {
		t.Fatal(err)
	}
	return seats
}

// plainDraw is the draw as docs/jobs.md tells it.
func plainDraw(stakes []uint64, digest, beacon []byte, n int) (seats []int) {
	seed := transcript.New("quorumglass/v1/draw")
	seed.Absorb(digest)
	seed.Absorb(beacon)
	random := seed.Draw()
	stakes = slices.Clone(stakes)
	for range n {
		var total uint64
		for _, stake := range stakes {
			total += stake
		}
		holder := 0
		for ticket := random.Below(total); ticket >= stakes[holder]; holder++ {
			ticket -= stakes[holder]
		}
		seats, stakes[holder] = append(seats, holder), 0
	}
	return seats
}

func TestDrawAgreesWithThePlainOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		largest := rapid.SampledFrom([]uint64{1, 3, 1000, 1 << 57}).Draw(t, "largest")
		stakes := rapid.SliceOfN(rapid.Uint64Range(1, largest), 1, 64).Draw(t, "stakes")
		n := rapid.IntRange(1, len(stakes)).Draw(t, "n")
		digest, beacon := rapid.SliceOf(rapid.Byte()).Draw(t, "digest"), rapid.SliceOf(rapid.Byte()).Draw(t, "beacon")
		got, err := newPool(t, stakes...).Draw(digest, beacon, n)
		if want := plainDraw(stakes, digest, beacon, n); err != nil || !slices.Equal(got, want) {
			t.Fatalf("drew %v, %v; want %v", got, err, want)
		}
	})
}

// A change to this answer would make every past draw fail its audit.
func TestKnownDraw(t *testing.T) {
	got := drawNumber(t, newPool(t, 5, 1, 40, 7, 7, 100, 2, 13, 21, 8), 1, 6)
	if want := []int{5, 0, 6, 2, 4, 7}; !slices.Equal(got, want) {
		t.Errorf("drew %v, want %v", got, want)
	}
}

// TestFrequenciesMatchStake counts whole committees, in order, so that it sees
// a bias in any seat. The draws are fixed, so it cannot fail by chance.
func TestFrequenciesMatchStake(t *testing.T) {
	const (
		draws = 200_000
		// There are 6·5·4 committees. A fair draw passes this bound for 119
		// degrees of freedom 999 times in 1000.
		bound = 172.4
	)
	stakes := []uint64{100, 150, 200, 350, 500, 700}
	chiSquared := func(draw func(i int) []int) (sum float64) {
		seen := make(map[[3]int]float64)
		for i := range draws {
			seen[[3]int(draw(i))]++
		}
		for committee, count := range seen {
			expected, left := float64(draws), 2000.0
			for _, member := range committee {
				expected *= float64(stakes[member]) / left
				left -= float64(stakes[member])
			}
			sum += count * count / expected
		}
		return sum - draws
	}
	from := func(p *Pool) func(int) []int { return func(i int) []int { return drawNumber(t, p, i, 3) } }

	fair := from(newPool(t, stakes...))
	got := chiSquared(fair)
	t.Logf("the draw: χ² = %.0f", got)
	if got > bound {
		t.Errorf("the draw is biased: the bound is %v", bound)
	}
	for name, biased := range map[string]func(int) []int{
		"one stake counts 5% more": from(newPool(t, 100, 150, 200, 350, 525, 700)),
		"stake is ignored":         from(newPool(t, 1, 1, 1, 1, 1, 1)),
		"one draw in ten is made again if it lacks a favourite": func(i int) []int {
			if seats := fair(i); i%10 != 0 || slices.Contains(seats, 3) {
				return seats
			}
			return fair(i + draws)
		},
	} {
		got := chiSquared(biased)
		t.Logf("%s: χ² = %.0f", name, got)
		if got <= bound {
			t.Errorf("the test misses that %s", name)
		}
	}
}

func TestAwayRule(t *testing.T) {
	for _, c := range []struct {
		awayStake uint64
		want      []int
	}{{1, []int{0, 2}}, {10, []int{0, 2}}, {11, []int{0, 1, 2}}} {
		p, err := NewPool([]Candidate{{Stake: 4}, {Stake: c.awayStake, Away: true}, {Stake: 6}})
		if err != nil {
			t.Fatal(err)
		}
		if got := slices.Sorted(slices.Values(drawNumber(t, p, 0, p.Len()))); !slices.Equal(got, c.want) {
			t.Errorf("with %d away and 10 present, %v are eligible; want %v", c.awayStake, got, c.want)
		}
		if _, err := p.Draw(nil, nil, p.Len()+1); !errors.Is(err, ErrNotEnough) {
			t.Errorf("a committee larger than the pool: %v", err)
		}
	}
}

func TestInvalidStakes(t *testing.T) {
	for _, candidates := range [][]Candidate{{{Stake: 1}, {}}, {{Stake: math.MaxUint64}, {Stake: 1}}} {
		if _, err := NewPool(candidates); !errors.Is(err, ErrInvalidStake) {
			t.Errorf("NewPool(%v): %v", candidates, err)
		}
	}
}

func TestOdds(t *testing.T) {
	for _, c := range []struct {
		n, t  int
		share float64
		want  Odds
	}{
		{3, 2, 0.1, Odds{0.028, 0.028}},
		{10, 6, 0.5, Odds{386.0 / 1024, 638.0 / 1024}},
		{32, 32, 0.5, Odds{0x1p-32, 1 - 0x1p-32}},
		{10, 6, 0, Odds{0, 0}},
		{10, 6, 1, Odds{1, 1}},
	} {
		got, err := OddsOf(c.n, c.t, c.share)
		if err != nil || math.Abs(got.Captured-c.want.Captured)+math.Abs(got.LacksThreshold-c.want.LacksThreshold) > 1e-12 {
			t.Errorf("OddsOf(%d, %d, %v) = %v, %v; want %v", c.n, c.t, c.share, got, err, c.want)
		}
	}
	for _, share := range []float64{-0.1, 1.1, math.NaN()} {
		if _, err := OddsOf(10, 6, share); !errors.Is(err, ErrInvalidOdds) {
			t.Errorf("a share of %v: %v", share, err)
		}
	}
}

func TestOddsPredictTheDraw(t *testing.T) {
	const draws, operators, faction = 50_000, 2000, 600
	p := newPool(t, slices.Repeat([]uint64{7}, operators)...)
	var seen Odds
	for i := range draws {
		seats := len(slices.DeleteFunc(drawNumber(t, p, i, 10), func(member int) bool { return member >= faction }))
		if seats >= 6 {
			seen.Captured += 1.0 / draws
		}
		if 10-seats < 6 {
			seen.LacksThreshold += 1.0 / draws
		}
	}
	want, _ := OddsOf(10, 6, float64(faction)/operators)
	if math.Abs(seen.Captured-want.Captured) > 0.004 || math.Abs(seen.LacksThreshold-want.LacksThreshold) > 0.006 {
		t.Errorf("saw %+v, and the odds are %+v", seen, want)
	}
}
