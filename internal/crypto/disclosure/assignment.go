package disclosure

import (
	"fmt"
	"slices"
)

// An Assignment says which of a plan's sums each ballot goes into. It is safe for concurrent use.
type Assignment struct {
	plan      *Plan
	serials   []uint32 // rising; only in a ranked poll
	precincts []uint32 // of each of those
}

// Assign returns the plan's assignment. rows is the digest of the sealed rows, and serials has
// each counted voter's number once, in any order. Only a ranked poll's plan reads either.
func (p *Plan) Assign(rows [32]byte, serials []uint32) (*Assignment, error) {
	if !p.ranked {
		return &Assignment{plan: p}, nil
	}
	if voters := p.sums[0].Ballots; uint64(len(serials)) != uint64(voters) {
		return nil, fmt.Errorf("there are %d voter numbers, and %d voters were counted", len(serials), voters)
	}
	serials = slices.Clone(serials)
	slices.Sort(serials)
	for i := 1; i < len(serials); i++ {
		if serials[i] == serials[i-1] {
			return nil, fmt.Errorf("voter number %d is counted twice", serials[i])
		}
	}
	return &Assignment{plan: p, serials: serials, precincts: deal(rows, serials)}, nil
}

// AppendSums appends the sums that a counted ballot goes into, as rising indexes into the
// plan's Sums. The first is always 0. Unless the poll is ranked they depend on the cell alone.
func (a *Assignment) AppendSums(dst []int, serial, cell uint32) ([]int, error) {
	roll := a.plan.roll
	if err := roll.CheckCell(cell); err != nil {
		return dst, err
	}
	if a.plan.ranked {
		at, counted := slices.BinarySearch(a.serials, serial)
		if !counted {
			return dst, fmt.Errorf("voter number %d was not counted", serial)
		}
		return append(dst, 0, 1+int(a.precincts[at])), nil
	}
	var groups [MaxBreakdowns]uint32
	for b := range roll {
		groups[b] = roll.group(cell, uint32(b))
	}
	for i, sum := range a.plan.sums {
		if sum.Kind == OfEveryone || groups[sum.Group.Breakdown] == sum.Group.Index {
			dst = append(dst, i)
		}
	}
	return dst, nil
}
