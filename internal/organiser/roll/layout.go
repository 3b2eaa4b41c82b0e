package roll

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/width"

	"github.com/quorumglass/quorumglass/internal/count"
)

// A Layout says what each column of a sheet is for. Columns are numbered from 1,
// and 0 means that there is none. For the others, see [Sheet.Kept].
type Layout struct {
	// Header says that the first row holds headings, and not a voter.
	Header bool `json:"header"`
	Email  int  `json:"email,omitempty"`
	Name   int  `json:"name,omitempty"`
	Weight int  `json:"weight,omitempty"`
	Group  int  `json:"group,omitempty"`
	// MoreGroups are the columns of further breakdowns.
	MoreGroups []int `json:"more_groups,omitempty"`
	// No heading gives a column one of these uses: only the organiser does. Postal has a column for each line.
	Member   int   `json:"member,omitempty"`
	Language int   `json:"language,omitempty"`
	Postal   []int `json:"postal,omitempty"`
	// Surname is for [Sheet.JoinNames].
	Surname int `json:"surname,omitempty"`

	// Decimals is how many the weights are read with. One that has more is refused, unless Round is set.
	Decimals count.Decimals `json:"-"`
	Round    bool           `json:"-"`
	// Mark is the weights' decimal mark, or empty if the organiser has not stated it.
	Mark Mark `json:"-"`
	// AddUp makes one voter of the rows of one address, if there is a column of weights.
	AddUp bool `json:"-"`
	// ByFirstRow, if set, is true of a voter whom the roll knows by their first row, as it did all up to version 4.0. An address from a later one would end their link.
	ByFirstRow func(first Voter) bool `json:"-"`
}

func (l Layout) addsUp() bool { return l.AddUp && l.Weight != 0 }

// Groups returns the column of each breakdown.
func (l Layout) Groups() []int { return given(append([]int{l.Group}, l.MoreGroups...)) }

// Columns returns all that are read.
func (l Layout) Columns() []int {
	return append(given(append([]int{l.Email, l.Name, l.Weight, l.Member, l.Language, l.Surname}, l.Postal...)), l.Groups()...)
}

func given(columns []int) []int {
	return slices.DeleteFunc(columns, func(column int) bool { return column <= 0 })
}

// Uses reports whether a column is read.
func (l Layout) Uses(column int) bool {
	return slices.Contains([]int{l.Email, l.Name, l.Weight, l.Group, l.Member, l.Language, l.Surname}, column) || slices.Contains(l.MoreGroups, column) || slices.Contains(l.Postal, column)
}

// None, in a [Choice], leaves out a column although its heading names it.
const None = "none"

// A Choice is what a person says of a sheet's columns: each is a heading, a
// number from 1, or [None]. One that is empty is left to the header.
type Choice struct {
	Email, Name, Weight, Group string
	Member, Language, Surname  string
	MoreGroups, Postal         []string
	// NoHeader says that the first row is a voter.
	NoHeader bool
}

const nameColumns = "begin with a row of headings, out of email, name, weight and group; or choose the columns"

var withoutJoints = strings.NewReplacer("-", "", "_", "", " ", "")

// roleOf returns what a heading says that its column is for, if anything.
func roleOf(heading string) string {
	switch plain := strings.TrimRight(withoutJoints.Replace(strings.ToLower(width.Fold.String(heading))), ".:*"); plain {
	case "email", "emailaddress":
		return "email"
	case "name", "fullname":
		return "name"
	case "weight", "group":
		return plain
	}
	return ""
}

// namesVoters reports whether a cell is the heading of the names or of the addresses.
func namesVoters(cell string) bool {
	return slices.Contains([]string{"email", "name"}, roleOf(tidy(cell)))
}

// nearTop is how many rows are searched for headings that are not in the first.
const nearTop = 20

func (s *Sheet) top() []Row { return s.Rows[:min(len(s.Rows), nearTop)] }

// unclearTop is the refusal of a sheet whose first row has no heading.
func (s *Sheet) unclearTop() error {
	first := s.Rows[0].Number
	for _, row := range s.top() {
		if slices.ContainsFunc(row.Cells, namesVoters) {
			return refuse(first, "delete the rows above the headings, or move them below if they are voters",
				"the headings seem to be in row %d, and there is no telling whether this is a title or a voter", row.Number)
		}
	}
	if s.rival != "" {
		return refuse(0, "move the sheet of voters to the front", "only the first sheet is read, which has no headings; the voters may be in the sheet %q", s.rival)
	}
	return refuse(first, nameColumns+", and say if there is no header", "there is no telling whether this is a header or a voter")
}

// HasUnclearTop reports whether the first row has neither an address nor a known heading, so that it could be a voter or a header.
func (s *Sheet) HasUnclearTop() bool {
	return len(s.Rows) > 0 && !slices.ContainsFunc(s.Rows[0].Cells, func(cell string) bool { return isAddress(cell) || roleOf(cell) != "" })
}

// Layout finds the columns by their headings, where choice does not name them.
// Only a bare list of addresses can do without both.
func (s *Sheet) Layout(choice Choice) (Layout, error) {
	if len(s.Rows) == 0 {
		return Layout{}, refuse(0, "list one voter in each row", "it is empty")
	}
	first := s.Rows[0]
	// A row with an address is a voter, even if that voter's group is called "Name".
	noHeader := choice.NoHeader || slices.ContainsFunc(first.Cells, isAddress)
	layout := Layout{Header: !noHeader}
	var headings []string
	if layout.Header {
		headings = first.Cells
	}
	uses := choice.uses(&layout)
	if layout.Header && !slices.ContainsFunc(headings, func(heading string) bool {
		return roleOf(heading) != "" || slices.ContainsFunc(uses, func(u use) bool { return isHeading(u.chosen, heading) })
	}) {
		return layout, s.unclearTop()
	}

	var problems Problems
	for _, u := range uses {
		role := u.role
		switch found := findColumns(headings, role, u.chosen, len(first.Cells)); {
		case u.chosen == "" && len(found) == 1 && found[0] == layout.Surname: // as "Name" is beside "Vorname"
		case len(found) > 1:
			problems.add(first.Number, "rename one, or choose one by its number", "columns %d and %d could both be the %s", found[0], found[1], role)
		case len(found) == 1 && layout.Uses(found[0]):
			problems.add(first.Number, "choose another column for one of the two", "column %d has a use already, and cannot also be the %s", found[0], role)
		case len(found) == 1:
			*u.column = found[0]
		case u.chosen != "" && u.chosen != None:
			problems.add(first.Number, "choose a column by its heading, or by its number from 1", "there is no column %q for the %s", u.chosen, role)
		}
	}
	if problems != nil {
		return layout, problems
	}
	if !layout.Header && choice.Email == "" && s.isBareList() {
		layout.Email = slices.IndexFunc(first.Cells, isFilled) + 1
	}
	if layout.Email == 0 && layout.Name == 0 && (layout.Member == 0 || choice.Name != None) {
		return layout, refuse(first.Number, nameColumns, "nothing says which column has the addresses or the names")
	}
	if layout.Name == 0 {
		layout.Name, layout.Surname = layout.Surname, 0
	}
	return layout, nil
}

// A use is one that a column can be put to, with what was chosen for it, and where a layout has it.
type use struct {
	role, chosen string
	column       *int
}

func (c Choice) uses(l *Layout) []use {
	uses := []use{{"surname", c.Surname, &l.Surname}, {"email", c.Email, &l.Email}, {"name", c.Name, &l.Name}, {"weight", c.Weight, &l.Weight}, {"group", c.Group, &l.Group}}
	several := func(role string, chosen []string, columns *[]int) {
		*columns = append(*columns, make([]int, len(chosen))...)
		for i := range chosen {
			uses = append(uses, use{role, chosen[i], &(*columns)[i]})
		}
	}
	several("group", c.MoreGroups, &l.MoreGroups)
	several("postal address", c.Postal, &l.Postal)
	return append(uses, use{"member number", c.Member, &l.Member}, use{"language", c.Language, &l.Language})
}

// isHeading reports whether a choice names a heading. A number never does: it
// would make a header of a voter whose weight is that number.
func isHeading(chosen, heading string) bool {
	_, err := strconv.Atoi(chosen)
	return err != nil && heading != "" && chosen != None && fold(tidy(chosen)) == fold(heading)
}

func findColumns(headings []string, role, chosen string, width int) (columns []int) {
	number, err := strconv.Atoi(chosen)
	if err == nil && number >= 1 && number <= width {
		return []int{number}
	}
	for i, heading := range headings {
		if (chosen == "" && roleOf(heading) == role) || isHeading(chosen, heading) {
			columns = append(columns, i+1)
		}
	}
	return columns
}

// isBareList reports whether the sheet has one column in use, which begins with an address.
func (s *Sheet) isBareList() bool {
	column := slices.IndexFunc(s.Rows[0].Cells, isFilled)
	for _, row := range s.Rows {
		if slices.IndexFunc(row.Cells, isFilled) != column || slices.ContainsFunc(row.Cells[column+1:], isFilled) {
			return false
		}
	}
	return isAddress(s.Rows[0].Cells[column])
}
