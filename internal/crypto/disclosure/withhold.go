package disclosure

import (
	"cmp"
	"slices"
	"sort"
)

// A table has the number of ballots in every cell of some breakdowns.
// They add up to less than 2^32, so no sum below overflows.
type table struct {
	shape   Breakdowns
	ballots []uint32
}

func newTable(shape Breakdowns) table {
	return table{shape: shape, ballots: make([]uint32, shape.Cells())}
}

// release returns the ballots in each group of each breakdown, or 0 for a group
// that is withheld. It pools t's own counts as it goes.
func (t table) release(groupMinimum, cellMinimum uint32) [][]uint32 {
	everyone := t.first(0).ballots[0]
	released := make([][]uint32, len(t.shape))
	for b := range t.shape {
		soFar := t.first(b + 1)
		sizes := soFar.sizes(b)
		order := smallestFirst(sizes)

		pooled := len(order)
		if everyone >= groupMinimum {
			// Pooling shrinks no occupied cell and breaks no bridge, so a safe table
			// stays safe, and bisection finds the least pool.
			pooled = sort.Search(len(order), func(n int) bool {
				trial := table{shape: soFar.shape, ballots: slices.Clone(soFar.ballots)}
				trial.pool(b, order[:n])
				return trial.safe(groupMinimum, cellMinimum)
			})
		}
		t.pool(b, order[:pooled])
		for _, group := range order[:pooled] {
			sizes[group] = 0
		}
		released[b] = sizes
	}
	return released
}

// smallestFirst returns the groups by rising size, and equal ones by rising index.
func smallestFirst(sizes []uint32) []int {
	order := make([]int, len(sizes))
	for group := range order {
		order[group] = group
	}
	slices.SortStableFunc(order, func(g, h int) int { return cmp.Compare(sizes[g], sizes[h]) })
	return order
}

// first returns the table of the first n breakdowns alone.
func (t table) first(n int) table {
	sum := newTable(t.shape[:n])
	for block := range slices.Chunk(t.ballots, len(sum.ballots)) {
		for cell, ballots := range block {
			sum.ballots[cell] += ballots
		}
	}
	return sum
}

// lines visits each set of cells that differ only in breakdown b.
// Group g's cell is line[g*step].
func (t table) lines(b int, visit func(line []uint32, step int)) {
	step := int(t.shape[:b].Cells())
	for block := range slices.Chunk(t.ballots, step*int(t.shape[b])) {
		for start := range step {
			visit(block[start:], step)
		}
	}
}

// sizes returns the ballots in each group of breakdown b.
func (t table) sizes(b int) []uint32 {
	sizes := make([]uint32, t.shape[b])
	t.lines(b, func(line []uint32, step int) {
		for g := range sizes {
			sizes[g] += line[g*step]
		}
	})
	return sizes
}

// pool moves the ballots of some groups of breakdown b into the first of them.
func (t table) pool(b int, groups []int) {
	if len(groups) < 2 {
		return
	}
	t.lines(b, func(line []uint32, step int) {
		for _, g := range groups[1:] {
			line[groups[0]*step] += line[g*step]
			line[g*step] = 0
		}
	})
}

// safe says whether every group of the table could be released.
func (t table) safe(groupMinimum, cellMinimum uint32) bool {
	if slices.ContainsFunc(t.ballots, func(n uint32) bool { return 0 < n && n < cellMinimum }) {
		return false
	}
	for b := range t.shape {
		if !t.connected(b, groupMinimum) {
			return false
		}
	}
	return true
}

// connected says whether bridges join all the occupied groups of breakdown b. A bridge is
// groupMinimum disjoint pairs of ballots that differ only by being in its two groups.
// A combination of sums that weighs those groups differently covers a ballot of each pair.
func (t table) connected(b int, groupMinimum uint32) bool {
	var groups []int
	for g, size := range t.sizes(b) {
		if size > 0 {
			groups = append(groups, g)
		}
	}
	// A breadth-first search, whose queue is groups[next:reached].
	reached := 1
	for next := 0; next < reached && reached < len(groups); next++ {
		var pairs [MaxGroups]uint32
		t.lines(b, func(line []uint32, step int) {
			for _, h := range groups[reached:] {
				pairs[h] += min(line[groups[next]*step], line[h*step])
			}
		})
		for i := reached; i < len(groups); i++ {
			if pairs[groups[i]] >= groupMinimum {
				groups[reached], groups[i] = groups[i], groups[reached]
				reached++
			}
		}
	}
	return reached >= len(groups)
}
