package roll

import (
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// Distinctive counts the voters whose votes the totals may show: all, if their weights are unequal.
func (r Roll) Distinctive() int {
	crowds := organising.Crowds{}
	for _, v := range r {
		crowds[organising.Crowd{Weight: v.Weight}]++
	}
	return crowds.Exposed()
}

// Rounded returns the roll with each weight rounded to so many significant digits, at least 1.
func (r Roll) Rounded(digits int) Roll {
	rounded := slices.Clone(r)
	for i, v := range rounded {
		unit := uint64(1)
		for float64(v.Weight/unit) >= math.Pow10(digits) {
			unit *= 10
		}
		rounded[i].Weight = (v.Weight + unit/2) / unit * unit
	}
	return rounded
}

// Size returns how many the voters are, and what they weigh.
func (r Roll) Size() organising.Size {
	return organising.Size{Voters: uint32(len(r)), Weight: r.Weight()}
}
