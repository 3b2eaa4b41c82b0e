package roll

import (
	"cmp"
	"strings"

	"github.com/quorumglass/quorumglass/internal/count"
)

// A voter may have a row for each of their holdings, and their details may be in any of those.

func (r *reading) addUp(first *Voter, v Voter) {
	switch {
	case groupKey(v.Group) != groupKey(first.Group):
		r.problems.add(v.Row, "give the rows one group, or an address each", "its weight cannot be added to that of row %d, which has the same address or number, and another group", first.Row)
	case first.Weight+v.Weight > MaxWeight:
		r.problems.add(v.Row, "divide all the weights by 10 or 100", "the weights of %s add up to more than the limit of %s", v.Label(), count.Format(uint64(MaxWeight), r.layout.Decimals))
	default:
		first.Weight += v.Weight
		if !r.layout.goesByFirstRow(*first) {
			first.Name, first.Email = cmp.Or(first.Name, v.Name), cmp.Or(first.Email, v.Email)
		}
		first.Language, first.Postal, first.Other = cmp.Or(first.Language, v.Language), cmp.Or(first.Postal, v.Postal), first.Other.filledFrom(v.Other)
	}
}

func (l Layout) goesByFirstRow(first Voter) bool { return l.ByFirstRow != nil && l.ByFirstRow(first) }

func (c Cells) filledFrom(other Cells) Cells {
	var filled strings.Builder
	for heading, text := range c.All() {
		if text == "" {
			text = other.Get(heading)
		}
		filled.WriteString(heading + "\t" + text + "\n")
	}
	return Cells(filled.String())
}

// otherHolders returns a doubt for each of the first few rows that would be added to somebody with another name or address.
// That is how a mistyped number looks, and one member would get the other's vote.
func (s *Sheet) otherHolders(layout Layout) (doubts Problems) {
	const most = 50
	if !layout.addsUp() || layout.Member == 0 {
		return nil
	}
	r, holders := reading{layout: layout}, map[string]Voter{}
	for _, row := range s.body(layout) {
		v := Voter{Row: row.Number, MemberNo: r.memberNo(row), Name: row.Cell(layout.Name), Email: row.Cell(layout.Email)}
		first, repeated := holders[v.looseKey()]
		if !repeated {
			holders[v.looseKey()] = v
			continue
		}
		if v.MemberNo == "" || len(doubts) == most || layout.goesByFirstRow(first) {
			continue
		}
		var own, theirs string
		if v.Email != "" && first.Email != "" && Mailbox(v.Email) != Mailbox(first.Email) {
			own, theirs = v.Email, first.Email
		}
		if v.Name != "" && first.Name != "" && v.Likeness() != first.Likeness() {
			own, theirs = v.Name, first.Name
		}
		if own != "" {
			doubts.add(v.Row, "", "%q has the member number %s, as %q has above, and would get no link", own, v.MemberNo, theirs)
			doubts[len(doubts)-1].Doubt = OtherHolder
		}
		first.Name, first.Email = cmp.Or(first.Name, v.Name), cmp.Or(first.Email, v.Email)
		holders[v.looseKey()] = first
	}
	return doubts
}
