package rollchange

import (
	"cmp"
	"iter"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// reissue ends a member's link, and gives them a new one unless they are to have no weight.
func (d *draft) reissue(before Member, as roll.Voter) {
	after := before
	after.Voter, after.Generation = as, records.NextGeneration(max(before.Generation, d.Ledger.Generations[before.Serial]), as.Weight == 0)
	d.changes = append(d.changes, memberChange{&before, after})
}

// admit adds newcomers under the numbers that they have been given.
func (d *draft) admit(newcomers iter.Seq[Member]) {
	for v := range newcomers {
		v.Voter, _, _ = v.In(d.Job.Spec()) // [draft.checkGroups] refuses one who is in none
		d.changes = append(d.changes, memberChange{after: v})
	}
}

// placed returns a voter with their groups as the roll spells them.
func placed(v roll.Voter, spec *api.JobSpec) (roll.Voter, error) {
	spelt, _, ok := v.In(spec)
	if !ok {
		return v, Error{Obstacle: InNoGroup, Voter: v}
	}
	return spelt, nil
}

func (d *draft) leave() error {
	for _, who := range d.Leave {
		v, err := d.directory.find(who)
		if err != nil {
			return err
		}
		if !slices.Contains(d.absent, v) {
			d.absent = append(d.absent, v)
		}
	}
	for _, v := range d.absent {
		if gone := v.Voter; gone.Weight > 0 || !records.IsVacant(v.Generation) { // version 3.0 did not mark its leavers
			gone.Weight = 0
			d.reissue(v, gone)
		}
	}
	return nil
}

// renew is given the member whom the renewal names.
func (d *draft) renew(before Member) (err error) {
	r, v := d.Renew, before.Voter
	if before.Weight == 0 {
		return Error{Obstacle: NotListed, Voter: roll.Voter{Name: r.Who}}
	}
	switch v.Weight = cmp.Or(r.Weight, v.Weight); {
	case r.DropsEmail && v.Name+v.MemberNo == "" && v.Email != "":
		err = problem.Problem("This member has no name, and so needs an address.")
	case r.DropsEmail:
		v.Email = ""
	case r.Email != "" && r.Email != v.Email:
		v.Email, err = checkedAddress(r.Email)
	}
	if err == nil && r.Group != "" {
		v.Group = r.Group
		v, err = placed(v, d.Job.Spec())
	}
	if err != nil {
		return err
	}
	if v.Key() != before.Key() && d.checkNotListed(slices.Values([]Member{{Serial: before.Serial, Voter: v}})) != nil {
		if other, isListed := d.listed[v.Key()]; isListed && other.Weight == 0 && !r.DropsEmail {
			return Error{Obstacle: LeaversAddress, Voter: v}
		}
		return Error{Obstacle: AddressTaken, Voter: v}
	}
	for _, other := range d.sharers {
		if _, isRespelt := (roll.Roll{other.Voter, v}).Respelt(); isRespelt && other.ID != before.ID && v.Key() != before.Key() && !d.DifferentPeople {
			return Error{Obstacle: AddressTaken, Voter: other.Voter}
		}
	}
	d.reissue(before, v)
	return nil
}

// rejoin sees to those in Join who are or were members, and returns the others.
func (d *draft) rejoin() (newcomers roll.Roll, _ error) {
	for _, v := range d.Join {
		v, err := placed(v, d.Job.Spec())
		switch before, isListed := d.listed[v.Key()]; {
		case err != nil:
			return nil, err
		case !isListed:
			newcomers = append(newcomers, v)
		case d.isNumbered:
			if err := d.rejoinByNumber(before, v); err != nil {
				return nil, err
			}
		case d.IsWhole && v.Name != "" && before.Name == "" && d.heads.crowdOf(before.Voter) == d.heads.crowdOf(v):
			before.Name = v.Name
			d.named = append(d.named, before)
			d.correct(before, before.Name, v.Profile)
		case d.IsWhole && v.Name != "" && keyOf(v.Name) != keyOf(before.Name): // the address may have passed to a successor
			d.reissue(before, v)
		case before.Weight > 0 && (d.AreNew || (v.Name != "" && before.Name != "" && v.Likeness() != before.Likeness())):
			return nil, Error{Obstacle: HasNumber, Voter: v, Number: before.Serial}
		case d.heads.crowdOf(before.Voter) == d.heads.crowdOf(v):
			if d.IsWhole {
				d.correct(before, before.Name, v.Profile)
			}
		case before.Weight == 0, d.IsWhole:
			v.Name = cmp.Or(v.Name, before.Name)
			d.reissue(before, v)
		default:
			return nil, Error{Obstacle: HasNumber, Voter: v, Number: before.Serial}
		}
	}
	return newcomers, nil
}
