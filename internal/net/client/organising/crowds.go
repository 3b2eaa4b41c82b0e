package organising

import (
	"fmt"
	"math"
	"math/bits"
)

// A Crowd is the voters whose ballots look alike in public.
type Crowd struct {
	Group  string
	Weight uint64
}

// Crowds has the size of each.
type Crowds map[Crowd]int

// Exposed counts the voters whose votes the totals may show, which is all of them unless they weigh the same.
// No number of holders hides a weight, since only those who vote hide each other (journal/safe-defaults.md).
func (c Crowds) Exposed() int {
	if !c.IsWeighted() {
		return 0
	}
	return int(c.Size().Voters)
}

// IsWeighted reports whether some voters weigh more than others.
func (c Crowds) IsWeighted() bool {
	weights := map[uint64]bool{}
	for crowd := range c {
		weights[crowd.Weight] = true
	}
	return len(weights) > 1
}

// A Size is how many some voters are, and what they weigh.
type Size struct {
	Voters uint32 `json:"voters"`
	Weight uint64 `json:"weight"`
}

// Size gives, for a weight that is vast, more than any poll holds.
func (c Crowds) Size() (all Size) {
	for crowd, size := range c {
		over, weight := bits.Mul64(crowd.Weight, uint64(size))
		if over > 0 {
			weight = math.MaxInt64
		}
		all = Size{all.Voters + uint32(size), min(all.Weight+min(weight, math.MaxInt64), math.MaxInt64)}
	}
	return all
}

// RefuseExposed says why a roll with so many exposed voters is refused. It returns nil for none.
func RefuseExposed(voters int) error {
	if voters == 0 {
		return nil
	}
	return fmt.Errorf("weights are public, and these are unequal, so the totals may show how any of the %d on the roll voted", voters)
}
