package roll

import (
	"math"
	"slices"
)

// Distinctive counts the voters whose weight nobody else has. Weights are public,
// and a total of distinctive ones can often be taken apart again.
func (r Roll) Distinctive() (voters int) {
	holders := map[uint64]int{}
	for _, v := range r {
		holders[v.Weight]++
	}
	for _, n := range holders {
		if n == 1 && len(holders) > 1 {
			voters++
		}
	}
	return voters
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
