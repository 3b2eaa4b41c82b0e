package organiser

import (
	"cmp"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// KeepColumns notes how the latest file of the whole roll was read.
func (r *Register) KeepColumns(columns roll.Columns) error {
	return r.db.Set(r.ID, func(p *Poll) { p.Columns = &columns })
}

// KeepFirstColumns leaves any that are noted, since a command that is run again may read the first file otherwise than the members were.
func (r *Register) KeepFirstColumns(columns roll.Columns) error {
	return r.db.Set(r.ID, func(p *Poll) { p.Columns = cmp.Or(p.Columns, &columns) })
}

// NamesNobody reports whether it has no voter whom a file could name, as when it is new.
func (r *Register) NamesNobody() (bool, error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil || p.Issuing != nil || len(p.Recalled) > 0 {
		return false, err
	}
	for v := range r.db.Members.Each(p, &err) {
		if v.Key() != "" {
			return false, nil
		}
	}
	return err == nil, err
}

// Columns returns what [Register.KeepColumns] noted, which may be nothing.
func (r *Register) Columns() (roll.Columns, error) {
	p, err := r.db.Polls.Get(r.ID)
	if err != nil || p.Columns == nil {
		return roll.Columns{}, err
	}
	return *p.Columns, nil
}

// Earlier returns the roll, for reading a later file. The columns are its own.
func (r *Register) Earlier(columns roll.Columns) *roll.Earlier {
	return r.earlierRoll(r.ID, columns, r.decimals)
}

func (d *Desk) earlierRoll(id string, columns roll.Columns, decimals count.Decimals) *roll.Earlier {
	return roll.NewEarlier(columns, decimals, func(see func(roll.Voter)) error {
		p, err := d.db.Polls.Get(id)
		if err != nil {
			return err
		}
		for v := range d.db.Members.Each(p, &err) {
			see(v.Voter)
		}
		return err
	})
}

// IsWeighted reports whether any member's weight is other than 1.
func (r *Register) IsWeighted() (bool, error) {
	return r.db.Members.AnyWeighsOtherThan(r.decimals.One()) // a register has one roll
}

// columnsOf returns how a standing roll's file was read. A register keeps that, and a console the file itself.
func (d *Desk) columnsOf(front string) (none roll.Columns, _ error) {
	p, err := d.db.Polls.Get(front)
	if err != nil {
		return none, err
	}
	if p.Columns != nil {
		return *p.Columns, nil
	}
	file, err := d.db.Files.Get(front, store.RollFile)
	if file == nil {
		return none, err
	}
	sheet, err := roll.Parse(file)
	if err != nil {
		return none, err
	}
	sheet.DropTitles()
	columns := sheet.Columns(layoutOf(p.Reading))
	columns.AsShown = p.Reading.AsShown
	return columns, nil
}
