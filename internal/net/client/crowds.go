package client

import "fmt"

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
	weights := map[uint64]bool{}
	for crowd, size := range c {
		weights[crowd.Weight] = true
		if size < LeastHolders {
			voters += size
		}
	}
	if len(weights) < 2 {
		return 0
	}
	return voters
}

// RefuseExposed says why a roll with so many exposed voters is refused. It returns nil for none.
func RefuseExposed(voters int) error {
	if voters == 0 {
		return nil
	}
	return fmt.Errorf("weights are public, so the totals may show the votes of %d on the roll: fewer than %d in their group have their weight", voters, LeastHolders)
}
