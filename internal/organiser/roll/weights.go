package roll

import (
	"fmt"
	"math"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// Distinctive counts the voters whose weight too few of their cell have. Weights are public,
// and a total of distinctive ones can often be taken apart again.
func (r Roll) Distinctive() int {
	crowds := client.Crowds{}
	for _, v := range r {
		crowds[client.Crowd{Group: v.Group, Weight: v.Weight}]++
	}
	return crowds.Exposed()
}

// ExposedBy reports whether adding these voters brings distinctive weights to a roll that has none.
func (r Roll) ExposedBy(added Roll, spec *api.JobSpec) bool {
	all := slices.Concat(r, added)
	for i, v := range all {
		_, cell, _ := v.In(spec)
		all[i].Group = fmt.Sprint(cell)
	}
	return r.Distinctive() == 0 && all.Distinctive() > 0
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
func (r Roll) Size() client.Size { return client.Size{Voters: uint32(len(r)), Weight: r.Weight()} }
