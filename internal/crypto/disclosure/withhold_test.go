package disclosure

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func usingAll(roll Breakdowns, groupMinimum, cellMinimum uint32) Policy {
	return Policy{Roll: roll, Uses: upTo(uint32(len(roll))), GroupMinimum: groupMinimum, CellMinimum: cellMinimum}
}

func upTo(n uint32) []uint32 {
	numbers := make([]uint32, n)
	for i := range n {
		numbers[i] = i
	}
	return numbers
}

func byCell(ballots ...uint32) map[uint32]uint32 {
	counts := map[uint32]uint32{}
	for cell, n := range ballots {
		counts[uint32(cell)] = n
	}
	return counts
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func planOf(p Policy, counts map[uint32]uint32) *Plan {
	return must(NewPlan(p, total(counts), maps.All(counts)))
}

// next counts up in the given base, and reports false when it wraps around.
func next(digits []int, base int) bool {
	for i := range digits {
		if digits[i] = (digits[i] + 1) % base; digits[i] != 0 {
			return true
		}
	}
	return false
}

// A crowd is all the ballots that go into just the same sums.
type crowd struct {
	sums    []int
	ballots uint32
}

func crowdsOf(plan *Plan, counts map[uint32]uint32) (crowds []crowd) {
	assignment := must(plan.Assign([32]byte{}, nil))
	for cell, ballots := range counts {
		sums := must(assignment.AppendSums(nil, 0, cell))
		if at := slices.IndexFunc(crowds, func(c crowd) bool { return slices.Equal(c.sums, sums) }); at >= 0 {
			crowds[at].ballots += ballots
		} else if ballots > 0 {
			crowds = append(crowds, crowd{sums, ballots})
		}
	}
	return crowds
}

// leastCover tries every combination of the plan's sums, and returns the fewest ballots, but for none, that one covers.
func leastCover(plan *Plan, crowds []crowd, modulus int) uint32 {
	least := uint32(math.MaxUint32)
	for factors := make([]int, len(plan.sums)); next(factors, modulus); {
		var covered uint32
		for _, c := range crowds {
			factor := 0
			for _, sum := range c.sums {
				factor += factors[sum]
			}
			if factor%modulus != 0 {
				covered += c.ballots
			}
		}
		if covered > 0 {
			least = min(least, covered)
		}
	}
	return least
}

// checkTable holds a table's plan to the reference and to both minimums.
func checkTable(t *testing.T, p Policy, counts map[uint32]uint32, moduli ...int) *Plan {
	t.Helper()
	plan := planOf(p, counts)
	if got, want := plan.Withheld(), referenceWithheld(p, counts); !slices.Equal(got, want) {
		t.Fatalf("%+v, %v: withheld %v, want %v", p, counts, got, want)
	}
	crowds, assigned := crowdsOf(plan, counts), make([]uint32, len(plan.sums))
	for _, c := range crowds {
		if c.ballots < min(p.CellMinimum, total(counts)) {
			t.Fatalf("%+v, %v: only %d ballots go into sums %v", p, counts, c.ballots, c.sums)
		}
		for _, sum := range c.sums {
			assigned[sum] += c.ballots
		}
	}
	for i, sum := range plan.Sums() {
		if sum.Ballots != assigned[i] {
			t.Fatalf("%+v, %v: %+v is assigned %d ballots", p, counts, sum, assigned[i])
		}
	}
	for _, modulus := range moduli {
		if least := leastCover(plan, crowds, modulus); least < min(p.GroupMinimum, total(counts)) {
			t.Fatalf("%+v, %v: a combination modulo %d covers %d ballots", p, counts, modulus, least)
		}
	}
	return plan
}

func TestEverySmallTable(t *testing.T) {
	for _, c := range []struct {
		roll  Breakdowns
		sizes []uint32
	}{
		{Breakdowns{2, 2}, []uint32{0, 3, 1, 2, 4, 7}},
		{Breakdowns{3, 2}, []uint32{0, 3, 1, 2}},
		{Breakdowns{2, 3}, []uint32{0, 3, 1, 2}},
		{Breakdowns{3, 3}, []uint32{0, 3, 1}},
		{Breakdowns{2, 2, 2}, []uint32{0, 3, 1}},
	} {
		if testing.Short() {
			c.sizes = c.sizes[:len(c.sizes)-1]
		}
		whole := 0
		for picks := make([]int, c.roll.Cells()); next(picks, len(c.sizes)); {
			counts := map[uint32]uint32{}
			for cell, pick := range picks {
				counts[uint32(cell)] = c.sizes[pick]
			}
			for _, cellMinimum := range []uint32{1, 2} {
				if len(checkTable(t, usingAll(c.roll, 3, cellMinimum), counts, 2, 3).Withheld()) == 0 {
					whole++
				}
			}
		}
		if whole == 0 {
			t.Errorf("%v: no table was released whole", c.roll)
		}
	}
}

func TestRandomTables(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	partial := 0
	for range 1500 {
		p := Policy{Roll: make(Breakdowns, 1+random.IntN(MaxBreakdowns)), GroupMinimum: 2 + random.Uint32N(20)}
		p.CellMinimum = 1 + random.Uint32N(p.GroupMinimum)/(1+random.Uint32N(5))
		for b := range p.Roll {
			p.Roll[b] = 1 + random.Uint32N(6)
		}
		for _, b := range random.Perm(len(p.Roll))[random.IntN(len(p.Roll)):] {
			p.Uses = append(p.Uses, uint32(b))
		}
		for p.used().Cells() > MaxCells {
			p.Uses = p.Uses[1:]
		}
		counts, reduced := map[uint32]uint32{}, map[uint32]uint32{}
		for range random.IntN(80) {
			cell, ballots := random.Uint32N(p.Roll.Cells()), random.Uint32N(12)
			counts[cell] += ballots
			reduced[p.Reduce(cell)] += ballots
		}
		plan := checkTable(t, p, counts)
		if planOf(p, reduced).Digest() != plan.Digest() || len(reduced) > int(p.used().Cells()) {
			t.Fatalf("%+v, %v: wrongly reduced to %v", p, counts, reduced)
		}
		if sums := plan.Sums(); len(sums) > 1 && sums[1].Group.Breakdown != sums[len(sums)-1].Group.Breakdown && len(plan.Withheld()) > 0 {
			partial++
		}
	}
	if partial < 300 {
		t.Errorf("only %d tables had groups of several breakdowns released, and some withheld", partial)
	}
}

// Each of these is safe one breakdown at a time. They also show that leastCover finds a leak.
func TestLeaksAcrossBreakdownsAreWithheld(t *testing.T) {
	for name, c := range map[string]struct {
		roll   Breakdowns
		counts map[uint32]uint32
	}{
		"north less urban": {Breakdowns{2, 2}, byCell(50, 0, 1, 50)},
		"parity":           {Breakdowns{2, 2, 2}, byCell(50, 0, 0, 50, 0, 50, 50, 1)},
	} {
		p := usingAll(c.roll, 10, 1)
		plan := checkTable(t, p, c.counts, 2, 3, 4, 5)
		for _, group := range plan.Withheld() {
			plan.sums = append(plan.sums, Sum{Kind: OfGroup, Group: group})
		}
		if least := leastCover(plan, crowdsOf(plan, c.counts), 2); least != 1 {
			t.Errorf("%s: with nothing withheld the least cover is %d, want 1", name, least)
		}
	}
}

// Counts cannot be negative, so they say more than their linear combinations do.
func TestTheCellMinimumHidesARareAnswer(t *testing.T) {
	counts := byCell(1, 3, 3, 3)
	for cellMinimum, want := range map[uint32]int{1: 1, 2: 4} {
		plan := planOf(usingAll(Breakdowns{2, 2}, 4, cellMinimum), counts)
		var voters [][]int
		for _, c := range crowdsOf(plan, counts) {
			voters = append(voters, slices.Repeat([][]int{c.sums}, int(c.ballots))...)
		}
		// For each result, the voters who said no in some way of reaching it.
		deniers := map[[5]int]int{}
		for yes := range 1 << len(voters) {
			var result [5]int
			for voter, sums := range voters {
				for _, sum := range sums {
					result[sum] += yes >> voter & 1
				}
			}
			deniers[result] |= ^yes
		}
		rarest := len(voters)
		for result, denying := range deniers {
			if ^denying != 0 {
				rarest = min(rarest, result[0])
			}
		}
		if rarest != want {
			t.Errorf("cell minimum %d: the rarest answer that is traced has %d voters, want %d", cellMinimum, rarest, want)
		}
	}
}
