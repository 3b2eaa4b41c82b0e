package roll

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/width"
)

// A Profile is what is kept of a voter only for mail, letters and exports. It can change without a new link.
type Profile struct {
	// Language is a tag such as fr or pt-BR, or empty for the poll's own.
	Language string `json:"language,omitempty"`
	// Postal is their address for letters, in lines.
	Postal string `json:"postal,omitempty"`
	// Other has the rest of their row, on a roll that has member numbers.
	Other Cells `json:"other,omitempty"`
}

// Cells has a line for each: its heading, a tab and its text. No cell of a [Row] has either sign. It is a string so that voters can be compared.
type Cells string

// All gives each heading with its text.
func (c Cells) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(string(c)) {
			if heading, text, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t"); !yield(heading, text) {
				return
			}
		}
	}
}

// Get gives nothing for a heading that is not there.
func (c Cells) Get(heading string) string {
	for own, text := range c.All() {
		if own == heading {
			return text
		}
	}
	return ""
}

// MarshalJSON writes a list of pairs, since their order matters.
func (c Cells) MarshalJSON() ([]byte, error) {
	pairs := [][2]string{}
	for heading, text := range c.All() {
		pairs = append(pairs, [2]string{heading, text})
	}
	return json.Marshal(pairs)
}

// UnmarshalJSON undoes that.
func (c *Cells) UnmarshalJSON(data []byte) error {
	var pairs [][2]string
	var text strings.Builder
	err := json.Unmarshal(data, &pairs)
	for _, pair := range pairs {
		text.WriteString(tidy(pair[0]) + "\t" + tidy(pair[1]) + "\n")
	}
	*c = Cells(text.String())
	return err
}

// passHeadings are those of our own files of links, which are rolls too. No store may keep a pass.
var passHeadings = []string{"serial", "credential", "link", "second_link", "holders_link"}

// Kept returns the columns that go into each voter's [Profile.Other]. Of several with one heading, it takes the first.
func (s *Sheet) Kept(layout Layout) (columns []int) {
	if layout.Member == 0 || !layout.Header || len(s.Rows) == 0 {
		return nil
	}
	isSeen := map[string]bool{"": true}
	for i, heading := range s.Rows[0].Cells {
		if (!layout.Uses(i+1) || i+1 == layout.Surname) && !isSeen[heading] && !slices.Contains(passHeadings, heading) {
			columns, isSeen[heading] = append(columns, i+1), true
		}
	}
	return columns
}

// maxProfiles bounds their bytes in all, since a small workbook can repeat a long text in every cell.
const maxProfiles = 512 << 20

func (r *reading) profile(row Row) (p Profile) {
	var lines []string
	for _, column := range given(slices.Clone(r.layout.Postal)) {
		if cell := row.Cell(column); cell != "" {
			lines = append(lines, cell)
		}
	}
	var other strings.Builder
	for _, column := range r.kept {
		other.WriteString(r.sheet.Rows[0].Cell(column) + "\t" + row.Cell(column) + "\n")
	}
	p = Profile{Language: r.language(row), Postal: strings.Join(lines, "\n"), Other: Cells(other.String())}
	r.profiles += len(p.Postal) + len(p.Other)
	return p
}

// languageNames has those that the voting page and the messages are written in.
var languageNames = map[string]string{
	"arabic": "ar", "العربية": "ar", "german": "de", "deutsch": "de", "english": "en", "anglais": "en",
	"spanish": "es", "español": "es", "french": "fr", "français": "fr", "portuguese": "pt", "português": "pt",
}

func (r *reading) language(row Row) string {
	cell := row.Cell(r.layout.Language)
	if tag, isKnown := r.languages[cell]; isKnown || cell == "" {
		return tag
	}
	tag, isName := languageNames[fold(cell)]
	if !isName {
		parsed, err := language.Parse(width.Fold.String(cell))
		if err != nil {
			r.problems.add(row.Number, "write its code, such as en, fr or pt-BR, or leave the cell empty", "%q is not the code of a language", cell)
			return ""
		}
		tag = parsed.String()
	}
	r.languages[cell] = tag
	return tag
}

// JoinName adds a voter's surname to their name, if a layout has a column for each.
func (r *Row) JoinName(layout Layout) {
	if layout.Name > 0 {
		r.Set(layout.Name, r.Cell(layout.Name)+" "+r.Cell(layout.Surname))
	}
}

// JoinNames is [Row.JoinName] for each voter who has a surname.
func (s *Sheet) JoinNames(layout Layout) {
	rows := s.body(layout)
	for i, row := range rows {
		if row.Cell(layout.Surname) != "" {
			rows[i].JoinName(layout)
		}
	}
}

// ProfileColumns are those that it takes to write some voters' numbers and profiles to a file. The zero value has none.
type ProfileColumns struct {
	hasNumber, hasLanguage bool
	postalLines            int
	others                 []string
}

// Include adds those that a voter needs.
func (c *ProfileColumns) Include(v Voter) {
	c.hasNumber, c.hasLanguage = c.hasNumber || v.MemberNo != "", c.hasLanguage || v.Language != ""
	if v.Postal != "" {
		c.postalLines = max(c.postalLines, 1+strings.Count(v.Postal, "\n"))
	}
	for heading := range v.Other.All() {
		if !slices.Contains(c.others, heading) {
			c.others = append(c.others, heading)
		}
	}
}

// Headings tells the roll's own from those that are taken, and keeps a spreadsheet from running any.
func (c *ProfileColumns) Headings(taken []string) (headings []string) {
	if c.hasNumber {
		headings = append(headings, "member")
	}
	if c.hasLanguage {
		headings = append(headings, "language")
	}
	for line := range c.postalLines {
		headings = append(headings, fmt.Sprint("postal_", line+1))
	}
	for _, heading := range c.others {
		if slices.ContainsFunc(slices.Concat(taken, headings), func(other string) bool { return strings.EqualFold(other, heading) }) {
			heading += " in the roll"
		}
		headings = append(headings, EscapeFormula(heading))
	}
	return headings
}

// Cells has one for each heading.
func (c *ProfileColumns) Cells(v Voter) (cells []string) {
	if c.hasNumber {
		cells = append(cells, v.MemberNo)
	}
	if c.hasLanguage {
		cells = append(cells, v.Language)
	}
	lines := make([]string, c.postalLines)
	copy(lines, strings.Split(v.Postal, "\n"))
	cells = append(cells, lines...)
	for _, heading := range c.others {
		cells = append(cells, v.Other.Get(heading))
	}
	return cells
}

// Place gives a layout these columns, which come after so many others.
func (c *ProfileColumns) Place(layout *Layout, after int) {
	if c.hasNumber {
		after++
		layout.Member = after
	}
	if c.hasLanguage {
		after++
		layout.Language = after
	}
	for line := range c.postalLines {
		layout.Postal = append(layout.Postal, after+1+line)
	}
}
