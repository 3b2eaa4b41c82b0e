package plan

import "math"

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

// GroupOf is the group of a serial's pass. Groups have sizes in proportion to
// 1/rank, and multiples of the golden ratio spread each evenly over the serials.
func (p *Poll) GroupOf(serial int) int {
	var all float64
	for rank := 1; rank <= p.Group.Groups; rank++ {
		all += 1 / float64(rank)
	}
	// In integers, since machines that fuse a product with a sum would round otherwise.
	const golden = 0x9e3779b9
	place, reached := float64(uint32(serial)*golden)/(1<<32), 0.0
	for group := range p.Group.Groups - 1 {
		reached += 1 / float64(group+1)
		if place < reached/all {
			return group
		}
	}
	return max(0, p.Group.Groups-1)
}
