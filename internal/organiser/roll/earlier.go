package roll

import (
	"math"
	"strconv"
	"sync"

	"github.com/quorumglass/quorumglass/internal/count"
)

// An Earlier is the roll that a later file adds to, or brings up to date.
type Earlier struct {
	Columns
	decimals count.Decimals
	// members is by key. Few files need it.
	members func() (map[string]Voter, error)
}

// NewEarlier calls each at most once, to go through the roll's members. Their weights have so many decimals.
func NewEarlier(columns Columns, decimals count.Decimals, each func(see func(Voter)) error) *Earlier {
	return &Earlier{columns, decimals, sync.OnceValues(func() (map[string]Voter, error) {
		members := map[string]Voter{}
		return members, each(func(v Voter) {
			members[v.Key()] = Voter{MemberNo: v.MemberNo, Name: v.Name, Email: v.Email, Weight: v.Weight}
		})
	})}
}

// Follow gives a later sheet's layout what the roll settles: the decimal mark, and whose holdings go by their first row.
func (e *Earlier) Follow(s *Sheet, layout Layout) (Layout, error) {
	needsMark := e.DecimalMark != "" && s.MarkDoubt(layout) != nil
	keepsHolders := !e.AsShown && layout.addsUp()
	if !needsMark && !keepsHolders {
		return layout, nil
	}
	members, err := e.members()
	if needsMark && e.bearsOutMark(s, layout, members) {
		layout.Mark = e.DecimalMark
	}
	if keepsHolders {
		layout.ByFirstRow = func(first Voter) bool { return members[first.Key()].Identity() == first.Identity() }
	}
	return layout, err
}

// bearsOutMark reports whether the mark that was stated of an earlier file is this one's too, which may have been saved in another
// locale. It is if some members have weights such as 1,200, and by that mark each keeps about their weight. By the other it is out by a thousand.
func (e *Earlier) bearsOutMark(s *Sheet, layout Layout, members map[string]Voter) bool {
	const mostFactor = 2 // which allows for any rounding
	r, marked := reading{layout: layout}, layout
	marked.Mark = e.DecimalMark
	weights, unclear := map[string]float64{}, map[string]bool{}
	for _, row := range s.body(layout) {
		key := Voter{MemberNo: r.memberNo(row), Name: row.Cell(layout.Name), Email: row.Cell(layout.Email)}.Key()
		text, _ := marked.weightIn(row)
		if match := number.FindStringSubmatch(text); match != nil && members[key].Weight > 0 {
			weight, _ := strconv.ParseFloat(notDigits.ReplaceAllString(match[1], "")+"."+match[3], 64) // one out of range is infinite
			if weights[key] += weight; layout.isUnclear(row) {
				unclear[key] = true
			}
		}
	}
	for key := range unclear {
		had := float64(members[key].Weight) / float64(e.decimals.One())
		if math.Max(had/weights[key], weights[key]/had) > mostFactor {
			return false
		}
	}
	return len(unclear) > 0
}
