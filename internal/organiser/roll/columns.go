package roll

import (
	"cmp"
	"slices"
)

// Columns is how a roll's first file was read, so that later files can be read alike. It goes by headings, since columns move.
type Columns struct {
	Email    string   `json:"email,omitempty"`
	Name     string   `json:"name,omitempty"`
	Weight   string   `json:"weight,omitempty"`
	Groups   []string `json:"groups,omitempty"`
	Unread   []string `json:"unread,omitempty"`
	Member   string   `json:"member,omitempty"`
	Language string   `json:"language,omitempty"`
	Surname  string   `json:"surname,omitempty"`
	Postal   []string `json:"postal,omitempty"`
	// RoundWeights is a number of significant digits, or 0.
	RoundWeights uint8 `json:"round_weights,omitempty"`
	// RoundDecimals is how many the weights were rounded to, if they were.
	RoundDecimals *uint32 `json:"round_decimals,omitempty"`
	// DecimalMark is the one that was last stated, if any. See [Earlier.Follow].
	DecimalMark Mark `json:"decimal_mark,omitempty"`
	// AsShown is false of a roll that was made up to version 4.0. See [Sheet.DropFormats] and [Layout.ByFirstRow].
	AsShown bool `json:"as_shown,omitempty"`
	// DifferentPeople is as in [Decisions], and was said of the file's own rows.
	DifferentPeople bool `json:"different_people,omitempty"`
}

// Columns has no headings if the sheet has none.
func (s *Sheet) Columns(layout Layout) Columns {
	if !layout.Header {
		return Columns{}
	}
	top := s.Rows[0]
	c := Columns{Email: top.Cell(layout.Email), Name: top.Cell(layout.Name), Weight: top.Cell(layout.Weight)}
	c.Member, c.Language, c.Surname = top.Cell(layout.Member), top.Cell(layout.Language), top.Cell(layout.Surname)
	for _, column := range given(slices.Clone(layout.Postal)) {
		c.Postal = append(c.Postal, top.Cell(column))
	}
	for _, column := range layout.Groups() {
		c.Groups = append(c.Groups, top.Cell(column))
	}
	for i, heading := range top.Cells {
		if heading != "" && !layout.Uses(i+1) {
			c.Unread = append(c.Unread, heading)
		}
	}
	return c
}

// Like fills in what a choice leaves open, so that each heading which the first file had is put to the same use, or to none.
func (s *Sheet) Like(first Columns, choice Choice) Choice {
	if len(s.Rows) == 0 || choice.NoHeader {
		return choice
	}
	lacks := func(heading string) bool {
		return !slices.ContainsFunc(s.Rows[0].Cells, func(cell string) bool { return isHeading(heading, cell) })
	}
	if choice.Group == "" && len(first.Groups) > 0 && !slices.ContainsFunc(first.Groups, lacks) {
		choice.Group, choice.MoreGroups = first.Groups[0], first.Groups[1:]
	}
	// A later file that lacks one of these is refused by its heading. To read it without would erase what members have.
	choice.Member, choice.Language, choice.Surname = cmp.Or(choice.Member, first.Member), cmp.Or(choice.Language, first.Language), cmp.Or(choice.Surname, first.Surname)
	if choice.Postal == nil {
		choice.Postal = first.Postal
	}
	if first.Member != "" {
		choice.Email, choice.Name = cmp.Or(choice.Email, first.Email), cmp.Or(choice.Name, first.Name)
	}
	if first.Member != "" && first.Email+first.Name == "" {
		choice.Name = cmp.Or(choice.Name, None)
	}
	fill := func(chosen *string, role, heading string) {
		switch {
		case *chosen != "":
		case !lacks(heading):
			*chosen = heading
		case slices.ContainsFunc(first.Unread, func(unread string) bool { return roleOf(unread) == role && !lacks(unread) }):
			*chosen = cmp.Or(heading, None) // a heading that is missing is refused by name
		}
	}
	fill(&choice.Email, "email", first.Email)
	fill(&choice.Name, "name", first.Name)
	fill(&choice.Weight, "weight", first.Weight)
	fill(&choice.Group, "group", "")
	return choice
}

// LeftUnread reports whether there are some headings, and the first file had each without reading it.
func (c Columns) LeftUnread(headings []string) bool {
	return len(headings) > 0 && !slices.ContainsFunc(headings, func(heading string) bool { return !slices.Contains(c.Unread, heading) })
}
