package check

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// This file follows docs/disclosure.md, and shares no code with the product.

// A table counts ballots by their group in each breakdown so far.
type table map[[workload.MaxBreakdowns]int]int

// pool stands for all the pooled groups of a breakdown.
const pool = -1

// withheldOfBreakdowns numbers the groups of all breakdowns end to end.
func (p *Poll) withheldOfBreakdowns() (withheld []uint32) {
	sizes, least := p.Group.Breakdowns, p.Group.LeastReleased()
	pooled, first := make([][]bool, 0, len(sizes)), 0
	for newest, groups := range sizes {
		ballots, order := make([]int, groups), make([]int, groups)
		for serial := range p.Acknowledged {
			ballots[p.GroupsOf(serial)[newest]]++
		}
		for group := range order {
			order[group] = group
		}
		slices.SortStableFunc(order, func(a, b int) int { return ballots[a] - ballots[b] })
		pooled = append(pooled, make([]bool, groups))
		for _, group := range order {
			if len(p.Acknowledged) >= least && p.table(pooled).isSafe(len(pooled), least) {
				break
			}
			pooled[newest][group] = true
		}
		for group := range groups {
			if pooled[newest][group] || ballots[group] == 0 {
				withheld = append(withheld, uint32(first+group))
			}
		}
		first += groups
	}
	return withheld
}

func (p *Poll) table(pooled [][]bool) table {
	t := table{}
	for serial := range p.Acknowledged {
		var cell [workload.MaxBreakdowns]int
		for breakdown, group := range p.GroupsOf(serial)[:len(pooled)] {
			if cell[breakdown] = group; pooled[breakdown][group] {
				cell[breakdown] = pool
			}
		}
		t[cell]++
	}
	return t
}

// isSafe goes by the default cell minimum, which the lab's polls have.
func (t table) isSafe(breakdowns, groupMinimum int) bool {
	for _, ballots := range t {
		if ballots < min(5, groupMinimum) {
			return false
		}
	}
	for breakdown := range breakdowns {
		if !t.isConnected(breakdown, groupMinimum) {
			return false
		}
	}
	return true
}

func (t table) isConnected(breakdown, groupMinimum int) bool {
	var left []int
	for cell := range t {
		left = append(left, cell[breakdown])
	}
	slices.Sort(left)
	left = slices.Compact(left)
	reached, left := []int{left[0]}, left[1:]
	for i := 0; i < len(reached); i++ {
		left = slices.DeleteFunc(left, func(group int) bool {
			bridged := t.pairs(breakdown, reached[i], group) >= groupMinimum
			if bridged {
				reached = append(reached, group)
			}
			return bridged
		})
	}
	return len(left) == 0
}

// pairs counts the disjoint pairs of ballots that differ only by being in groups a and b.
func (t table) pairs(breakdown, a, b int) (pairs int) {
	for cell, ballots := range t {
		if cell[breakdown] == a {
			cell[breakdown] = b
			pairs += min(ballots, t[cell])
		}
	}
	return pairs
}
