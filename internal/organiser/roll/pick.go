package roll

import (
	"cmp"
	"slices"
)

// Pick reads a list that names some of a roll's members, one in each row, and returns their places among these.
//
// Under headings, a row goes by its member number, or else its address, or else its name. The headings are those of the roll's first
// file or of our exports. With none, each row is one cell that has any of the three. No row is passed over, since a member would lose their vote.
// Those who have left are among the members, since they may have voted online first, and so a row that fits one of them too is refused.
func (s *Sheet) Pick(members Roll, first Columns) (places []int, _ error) {
	if len(s.Rows) == 0 {
		return nil, refuse(0, "if it is meant to name nobody, give it just the heading name", "the list is empty, as after an export that failed")
	}
	d, layout, rows := newDirectory(members), Layout{}, s.Rows
	var problems Problems
	var heading Row
	for i, row := range s.top() {
		if layout = first.layoutOf(row); layout.Header {
			rows, heading = s.Rows[i+1:], row
			break
		}
		if slices.ContainsFunc(row.Cells, func(cell string) bool { return isAddress(cell) || d.any(cell) != nil }) {
			break // what is above the headings must be a title
		}
	}
	if !first.AsShown {
		s.DropFormats(Layout{Member: cmp.Or(layout.Member, layout.Name, 1), Name: layout.Name, Surname: layout.Surname})
	}
	if s.rival != "" {
		return nil, refuse(0, "save the list by itself", "only the first sheet is read, and the sheet %q may have members too", s.rival)
	}
	if column := d.unreadNumbers(heading, rows, layout); column != 0 {
		return nil, refuse(heading.Number, first.headings()+" over it; or, if they are not, delete the column", "column %d has member numbers, it seems, under a heading that is not the roll's", column)
	}
	rowOf := map[int]int{}
	for _, row := range rows {
		who, found := d.find(row, layout)
		switch {
		case row.hidden:
			problems.add(row.Number, "show it, or copy the rows that are meant to a new file", "it is hidden, by a filter or by hand")
		case layout.Header && slices.ContainsFunc(row.Cells[min(len(heading.Cells), len(row.Cells)):], isFilled):
			problems.add(row.Number, "put in quotes a cell that has the separator in it", "it has more cells than there are headings")
		case who == "" && !layout.Header:
			problems.add(row.Number, first.headings(), "there is no telling which of its cells names a member")
		case len(found) == 0 && !layout.Header && row.Number == rows[0].Number:
			problems.add(row.Number, "if it is a title or a heading, delete it; or "+first.headings(), "%q is not a member", who)
		case len(found) == 0:
			problems.add(row.Number, "give their member number, address or name as the roll has it", "%q is not a member", who)
		case len(found) > 1:
			problems.add(row.Number, "give their member number, or an address that is theirs alone", "several members, past or present, have %q", who)
		case d.disagrees(row, layout, found[0]):
			problems.add(row.Number, "see which of them sent the paper", "%q is %s, and the rest of the row names another member", who, members[found[0]].Label())
		case rowOf[found[0]] != 0:
			problems.add(row.Number, "count at most one of their papers, and delete the row", "%s is also in row %d", members[found[0]].Label(), rowOf[found[0]])
		default:
			rowOf[found[0]], places = row.Number, append(places, found[0])
		}
	}
	if problems != nil {
		return nil, problems
	}
	return places, nil
}

// exported is how the console's lists of voters begin.
var exported = []string{"number", "name", "email", "weight", "group"}

// layoutOf has no Header unless the row has a heading that says who is who.
func (c Columns) layoutOf(row Row) (l Layout) {
	if slices.Equal(row.Cells[:min(len(row.Cells), len(exported))], exported) { // whose first column is no member number, whatever the roll called those
		c = Columns{Member: "member"}
	}
	for i, cell := range row.Cells {
		switch column := i + 1; {
		case isHeading(c.Member, cell):
			l.Member = cmp.Or(l.Member, column)
		case isHeading(c.Email, cell), roleOf(cell) == "email":
			l.Email = cmp.Or(l.Email, column)
		case isHeading(c.Surname, cell): // which may be "Name"
			l.Surname = cmp.Or(l.Surname, column)
		case isHeading(c.Name, cell), roleOf(cell) == "name":
			l.Name = cmp.Or(l.Name, column)
		}
	}
	if l.Name == 0 { // a lone column has the whole name
		l.Name, l.Surname = l.Surname, 0
	}
	l.Header = l.Member+l.Email+l.Name > 0
	return l
}

func (c Columns) headings() string {
	if c.Member != "" {
		return "begin with a row of headings that has “" + c.Member + "”"
	}
	return "begin with a row of headings that has email or name"
}

// A directory has the places of a roll's members, by each way of naming them.
type directory struct {
	members               Roll
	numbers, mails, names map[string][]int
}

func newDirectory(members Roll) directory {
	d := directory{members, map[string][]int{}, map[string][]int{}, map[string][]int{}}
	note := func(by map[string][]int, text string, keyOf func(string) string, place int) {
		if text != "" {
			key := keyOf(text)
			by[key] = append(by[key], place)
		}
	}
	for place, v := range members {
		note(d.numbers, v.MemberNo, numberKey, place)
		note(d.mails, v.Email, contactKey, place)
		note(d.names, v.Name, contactKey, place)
	}
	return d
}

func contactKey(text string) string { return Loosen(fold(text)) }

// unreadNumbers returns a column that seems to have member numbers, in a list that would go by something less sure. It is 0 if there is none.
func (d directory) unreadNumbers(heading Row, rows []Row, l Layout) int {
	if l.Member != 0 {
		return 0
	}
	for i, title := range heading.Cells {
		column, numbers := i+1, 0
		for _, row := range rows {
			if cell := row.Cell(column); cell != "" && d.numbers[numberKey(cell)] != nil {
				numbers++
			}
		}
		if 2*numbers > len(rows) && roleOf(title) == "" && !slices.Contains([]int{l.Email, l.Name, l.Surname}, column) {
			return column
		}
	}
	return 0
}

func (d directory) byMail(cell string) []int { return d.mails[contactKey(cell)] }

func (d directory) any(cell string) []int {
	if cell == "" {
		return nil
	}
	found := slices.Concat(d.numbers[numberKey(cell)], d.names[contactKey(cell)], d.byMail(cell))
	slices.Sort(found)
	return slices.Compact(found)
}

// find returns the cell that it went by, which is empty if it could choose none.
func (d directory) find(row Row, l Layout) (who string, found []int) {
	switch filled := slices.DeleteFunc(slices.Clone(row.Cells), func(cell string) bool { return cell == "" }); {
	case !l.Header && len(filled) == 1:
		return filled[0], d.any(filled[0])
	case !l.Header:
		if filled = slices.DeleteFunc(filled, func(cell string) bool { return !isAddress(cell) }); len(filled) != 1 {
			return "", nil
		}
		return filled[0], d.byMail(filled[0])
	case row.Cell(l.Member) != "":
		return row.Cell(l.Member), d.numbers[numberKey(row.Cell(l.Member))]
	case row.Cell(l.Email) != "":
		found, named := d.byMail(row.Cell(l.Email)), d.names[contactKey(nameIn(row, l))]
		if both := slices.DeleteFunc(slices.Clone(found), func(place int) bool { return !slices.Contains(named, place) }); len(both) > 0 {
			found = both // of a couple with one address
		}
		return row.Cell(l.Email), found
	}
	return nameIn(row, l), d.names[contactKey(nameIn(row, l))]
}

func nameIn(row Row, l Layout) string { return tidy(row.Cell(l.Name) + " " + row.Cell(l.Surname)) }

// disagrees catches a mistyped number, which would strike off somebody else. A spelling that is nobody's says nothing.
func (d directory) disagrees(row Row, l Layout, place int) bool {
	isOthers := func(places []int) bool { return places != nil && !slices.Contains(places, place) }
	if !l.Header {
		return slices.ContainsFunc(row.Cells, func(cell string) bool { return isOthers(d.any(cell)) })
	}
	return isOthers(d.byMail(row.Cell(l.Email))) || isOthers(d.names[contactKey(nameIn(row, l))])
}
