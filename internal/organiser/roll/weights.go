package roll

import (
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// Distinctive counts the voters whose weight too few of their cell have. Weights are public,
// and a total of distinctive ones can often be taken apart again.
func (r Roll) Distinctive() int { return r.crowds().Exposed() }

func (r Roll) crowds() organising.Crowds {
	crowds := organising.Crowds{}
	for _, v := range r {
		crowds[v.crowd()]++
	}
	return crowds
}

func (v Voter) crowd() organising.Crowd { return organising.Crowd{Group: v.Group, Weight: v.Weight} }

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
