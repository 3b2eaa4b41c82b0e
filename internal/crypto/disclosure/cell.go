package disclosure

import "fmt"

// The limits of a roll. Within them it has at most 8^8 cells.
const (
	MaxBreakdowns = 8
	MaxGroups     = 64 // in all its breakdowns together
)

// Breakdowns holds the number of groups in each of a roll's breakdowns.
//
// A cell is one group from each, as a number in mixed radix whose lowest digit
// is the first breakdown's. A roll with no breakdowns has the one cell 0.
// The other methods need breakdowns that pass Check.
type Breakdowns []uint32

// Check refuses breakdowns that no roll may have.
func (b Breakdowns) Check() error {
	if len(b) > MaxBreakdowns {
		return fmt.Errorf("there are %d breakdowns, and the most is %d", len(b), MaxBreakdowns)
	}
	var all uint64
	for i, groups := range b {
		if groups == 0 {
			return fmt.Errorf("breakdown %d has no groups", i)
		}
		all += uint64(groups)
	}
	if all > MaxGroups {
		return fmt.Errorf("the breakdowns have %d groups in all, and the most is %d", all, MaxGroups)
	}
	return nil
}

// Cells returns the number of cells. Every number below it is one.
func (b Breakdowns) Cells() uint32 {
	cells := uint32(1)
	for _, groups := range b {
		cells *= groups
	}
	return cells
}

// CheckCell refuses a number that is not a cell.
func (b Breakdowns) CheckCell(cell uint32) error {
	if cell >= b.Cells() {
		return fmt.Errorf("there is no cell %d: the roll has %d", cell, b.Cells())
	}
	return nil
}

// Pack returns the cell of a voter who is in the given group of each breakdown.
func (b Breakdowns) Pack(groups []uint32) (uint32, error) {
	if len(groups) != len(b) {
		return 0, fmt.Errorf("%d groups were given for %d breakdowns", len(groups), len(b))
	}
	var cell uint32
	for i, group := range groups {
		if group >= b[i] {
			return 0, fmt.Errorf("there is no group %d: breakdown %d has %d", group, i, b[i])
		}
		cell += group * b[:i].Cells()
	}
	return cell, nil
}

// Unpack returns a cell's group in each breakdown.
func (b Breakdowns) Unpack(cell uint32) ([]uint32, error) {
	if err := b.CheckCell(cell); err != nil {
		return nil, err
	}
	groups := make([]uint32, len(b))
	for i := range groups {
		groups[i] = b.group(cell, uint32(i))
	}
	return groups, nil
}

func (b Breakdowns) group(cell, breakdown uint32) uint32 {
	return cell / b[:breakdown].Cells() % b[breakdown]
}
