package organiser

import "github.com/quorumglass/quorumglass/internal/organiser/roll"

// KeepColumns notes how the latest file of the whole roll was read.
func (r *Register) KeepColumns(columns roll.Columns) error {
	return r.db.Set(r.ID, func(p *Poll) { p.Columns = &columns })
}

// Columns returns what [Register.KeepColumns] noted, which may be nothing.
func (r *Register) Columns() (roll.Columns, error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil || p.Columns == nil {
		return roll.Columns{}, err
	}
	return *p.Columns, nil
}

// IsWeighted reports whether any member's weight is other than 1.
func (r *Register) IsWeighted() (bool, error) {
	return r.db.Members.AnyWeighsOtherThan(r.decimals.One()) // a register has one roll
}
