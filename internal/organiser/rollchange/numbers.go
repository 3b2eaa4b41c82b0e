package rollchange

import (
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// On a roll with member numbers, the number alone says who is who, and nothing in namesakes.go applies.

// checkNumbering refuses to mix voters who have numbers with those who have none, since one person could then be among both.
func (d *draft) checkNumbering() error {
	at := slices.IndexFunc(d.Join, func(v roll.Voter) bool { return (v.MemberNo != "") != d.isNumbered })
	switch {
	case at < 0 || !d.hasMembers:
		return nil
	case d.isNumbered:
		return Error{Obstacle: NeedsMemberNo, Voter: d.Join[at]}
	}
	return Error{Obstacle: HasNoMemberNos}
}

// A person is all that a row says of who somebody is, but their number.
type person struct{ name, email, postal string }

// personOf is zero for a bare name or a bare address, which two members may well share.
func personOf(v roll.Voter) person {
	if v.MemberNo == "" || v.Name == "" || v.Email+v.Postal == "" {
		return person{}
	}
	if v.Email != "" {
		return person{name: keyOf(v.Name), email: v.Contact()}
	}
	return person{name: keyOf(v.Name), postal: v.Postal}
}

// twins has, for each person in a list, a member who is that person under a number that the list lacks.
type twins map[person]*Member

func twinsOf(list roll.Roll) twins {
	t := twins{}
	for _, v := range list {
		t[personOf(v)] = nil
	}
	delete(t, person{})
	return t
}

func (t twins) see(v Member) {
	if len(t) == 0 {
		return
	}
	if _, isListed := t[personOf(v.Voter)]; isListed {
		t[personOf(v.Voter)] = &v
	}
}

// checkNotRenumbered doubts a newcomer who has both a member's name and their address. That is how a number
// looks that a spreadsheet has taken for a date, or cut short.
func (d *draft) checkNotRenumbered() error {
	for _, c := range d.changes {
		if twin := d.twins[personOf(c.after.Voter)]; twin != nil && c.joins() && !d.DifferentPeople {
			return Error{Obstacle: Renumbered, Voter: twin.Voter}
		}
	}
	return nil
}

// rejoinByNumber is for one in Join whose number is or was a member's.
func (d *draft) rejoinByNumber(before Member, v roll.Voter) error {
	v.MemberNo = before.MemberNo // as it was first written, with any zeros that this file has lost
	keepsLink := before.Contact() == v.Contact() && d.heads.crowdOf(before.Voter) == d.heads.crowdOf(v)
	switch {
	case before.Weight > 0 && !d.IsWhole && (d.AreNew || !keepsLink):
		return Error{Obstacle: HasNumber, Voter: before.Voter, Number: before.Serial}
	case !keepsLink:
		d.reissue(before, v)
	case d.IsWhole:
		d.correct(before, v.Name, v.Profile)
	}
	return nil
}

// correct changes what neither a member's link nor the ledger's digest depends on.
func (d *draft) correct(v Member, name string, profile roll.Profile) {
	if v.Name != name || v.Profile != profile {
		v.Name, v.Profile = name, profile
		d.corrected = append(d.corrected, v)
	}
}
