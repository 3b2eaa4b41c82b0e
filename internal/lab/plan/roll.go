package plan

import (
	"math"
	"slices"
)

// Weight is that of a serial's pass. The serial is the voter's rank, less one.
func (p *Poll) Weight(serial int) uint64 {
	w := p.Group.Weights
	return max(1, uint64(float64(w.Largest)/math.Pow(float64(serial+1), w.Zipf)))
}

// TotalWeight is that of the passes with the first n serials.
func (p *Poll) TotalWeight(n int) (total uint64) {
	for serial := range n {
		total += p.Weight(serial)
	}
	return total
}

// GroupsOf is a serial's group in each breakdown. Groups have sizes in proportion to 1/rank. Multiples of an irrational
// number, another for each breakdown, spread each group evenly over the serials and over the other breakdowns' groups.
func (p *Poll) GroupsOf(serial int) (groups []int) {
	// The fractions of the golden ratio, and of the roots of 2, 3, 7, 11, 13, 17 and 19. In integers,
	// since machines that fuse a product with a sum would round otherwise.
	steps := [...]uint32{0x9e3779b9, 0x6a09e667, 0xbb67ae85, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}
	for i, count := range p.Group.GroupCounts() {
		groups = append(groups, groupAt(float64(uint32(serial)*steps[i])/(1<<32), count))
	}
	return groups
}

func groupAt(place float64, groups int) int {
	var all, reached float64
	for rank := 1; rank <= groups; rank++ {
		all += 1 / float64(rank)
	}
	for group := range groups - 1 {
		reached += 1 / float64(group+1)
		if place < reached/all {
			return group
		}
	}
	return groups - 1
}

// GroupOf is what a serial's pass has for its groups: their cell, which with one breakdown is the group.
func (p *Poll) GroupOf(serial int) (cell int) {
	for i, group := range slices.Backward(p.GroupsOf(serial)) {
		cell = cell*p.Group.GroupCounts()[i] + group
	}
	return cell
}
