package disclosure

import (
	"errors"
	"fmt"
	"slices"
)

// MaxCells is the most cells that the breakdowns used by one poll may make. It bounds
// the counts that the ledger keeps, and its work at the seal, however many vote.
const MaxCells = 1 << 16

// A Policy is what a poll's request fixes about the sums that may be decrypted.
type Policy struct {
	Roll Breakdowns
	// Uses lists the roll's breakdowns that the poll uses, by index. The order matters:
	// where two cannot both be shown, the later one's groups are withheld.
	Uses []uint32
	// GroupMinimum is the fewest ballots that a linear combination of sums may cover, and
	// CellMinimum the fewest that go into just the same sums. Both are 0 if Uses is empty.
	GroupMinimum, CellMinimum uint32
	// Ranked says that the poll has a ranked question, and so precincts.
	Ranked bool
}

// DefaultCellMinimum returns the cell minimum for an organiser who names none.
func DefaultCellMinimum(groupMinimum uint32) uint32 { return min(5, groupMinimum) }

// Check refuses a policy that no poll may have.
func (p Policy) Check() error {
	if err := p.Roll.Check(); err != nil {
		return err
	}
	for i, breakdown := range p.Uses {
		if breakdown >= uint32(len(p.Roll)) {
			return fmt.Errorf("there is no breakdown %d: the roll has %d", breakdown, len(p.Roll))
		}
		if slices.Contains(p.Uses[:i], breakdown) {
			return fmt.Errorf("breakdown %d is used twice", breakdown)
		}
	}
	switch cells := p.used().Cells(); {
	case len(p.Uses) == 0:
		if p.GroupMinimum != 0 || p.CellMinimum != 0 {
			return errors.New("the poll has a group or cell minimum, and no breakdowns")
		}
	case p.Ranked:
		return errors.New("a poll with a ranked question cannot use breakdowns")
	case p.GroupMinimum < 2:
		return errors.New("the group minimum must be at least 2, or a group's result could be one voter's ballot")
	case p.CellMinimum < 1 || p.CellMinimum > p.GroupMinimum:
		return fmt.Errorf("the cell minimum must be from 1 to the group minimum, %d", p.GroupMinimum)
	case cells > MaxCells:
		return fmt.Errorf("the poll's groups can be combined in %d ways, and the most is %d: use fewer breakdowns", cells, MaxCells)
	}
	return nil
}

// Reduce moves a cell to group 0 of each breakdown that the poll does not use. That changes
// neither the plan nor a ballot's sums, and leaves at most MaxCells different cells to count.
// The policy must pass Check, and the cell CheckCell.
func (p Policy) Reduce(cell uint32) uint32 {
	var reduced uint32
	for _, breakdown := range p.Uses {
		reduced += p.Roll.group(cell, breakdown) * p.Roll[:breakdown].Cells()
	}
	return reduced
}

// used returns the poll's own breakdowns, in its order.
func (p Policy) used() Breakdowns {
	used := make(Breakdowns, len(p.Uses))
	for i, breakdown := range p.Uses {
		used[i] = p.Roll[breakdown]
	}
	return used
}
