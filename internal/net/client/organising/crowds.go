package organising

import (
	"fmt"
	"math"
	"math/bits"
)

// LeastHolders is how many voters of a group must share each weight, unless the organiser accepts that votes
// may show. Each ballot's weight and group are public, so a total of rare weights can be taken apart again.
// It is a default of the tools, and no rule of the ledger (journal/safe-defaults.md).
const LeastHolders = 5

// A Crowd is the voters whose ballots look alike in public.
type Crowd struct {
	Group  string
	Weight uint64
}

// Crowds has the size of each.
type Crowds map[Crowd]int

// Exposed counts the voters in crowds of fewer than [LeastHolders]. Where all weigh the same, weights expose nobody.
func (c Crowds) Exposed() (voters int) {
	if !c.IsWeighted() {
		return 0
	}
	for _, size := range c {
		if size < LeastHolders {
			voters += size
		}
	}
	return voters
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
	return fmt.Errorf("weights are public, so the totals may show the votes of %d on the roll: fewer than %d in their group have their weight", voters, LeastHolders)
}
