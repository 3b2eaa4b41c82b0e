package organiser

import "github.com/quorumglass/quorumglass/internal/organiser/roll"

// KeepColumns notes how the latest file of the whole roll was read.
func (r *Register) KeepColumns(columns roll.Columns) error {
	return r.set(r.ID, func(p *Poll) { p.Columns = &columns })
}

// Columns returns what [Register.KeepColumns] noted, which may be nothing.
func (r *Register) Columns() (roll.Columns, error) {
	p, err := getPoll(r.db, r.ID)
	if err != nil || p.Columns == nil {
		return roll.Columns{}, err
	}
	return *p.Columns, nil
}

// IsWeighted reports whether any member's weight is other than 1.
func (r *Register) IsWeighted() (is bool, err error) {
	const query = "SELECT EXISTS (SELECT 1 FROM members WHERE weight NOT IN (0, ?))" // a register has one roll
	err = r.db.QueryRow(query, r.decimals.One()).Scan(&is)
	return is, err
}
