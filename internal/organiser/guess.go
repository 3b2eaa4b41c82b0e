package organiser

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// The console guesses further than the command line would, since the organiser
// sees the columns before anything is issued. It never guesses at weights or groups.
var (
	nameHeading     = regexp.MustCompile(`(?i)name`)
	likelyHeading   = regexp.MustCompile(`(?i)name\b|\b(e-?)?mail|address`)
	surnameHeading  = regexp.MustCompile(`(?i)^((sur|last|family|nach|familien).?name|nom|apellidos?|sobrenome)$`)
	forenameHeading = regexp.MustCompile(`(?i)^((first|given|fore|vor).?name|prénom|nombre|nome)$`)
	languageHeading = regexp.MustCompile(`(?i)^((preferred )?language|lang|langue|sprache|idioma|língua)$`)
	memberHeading   = regexp.MustCompile(`(?i)^member(ship)?[ _-]?(no|nr|number|id|#)\.?$`)
)

func guessReading(file string, sheet *roll.Sheet) Reading {
	layout, _ := sheet.Layout(roll.Choice{}) // it returns what it found even so
	if sheet.HasUnclearTop() {
		top := strings.Join(sheet.Rows[0].Cells, " ")
		layout.Header = (likelyHeading.MatchString(top) || slices.ContainsFunc(sheet.Rows[0].Cells, forenameHeading.MatchString)) && !strings.Contains(top, "@")
	}
	var forename, surname, member int
	for i, heading := range sheet.Rows[0].Cells {
		column, addresses := i+1, 0
		for _, row := range sheet.Rows {
			if strings.Contains(row.Cell(column), "@") {
				addresses++
			}
		}
		switch {
		case layout.Uses(column):
		case layout.Email == 0 && 2*addresses >= len(sheet.Rows):
			layout.Email = column
		case layout.Header && layout.Language == 0 && languageHeading.MatchString(heading):
			layout.Language = column
		case layout.Header && member == 0 && memberHeading.MatchString(heading):
			member = column
		case layout.Header && surnameHeading.MatchString(heading):
			surname = column
		case layout.Header && layout.Name == 0 && (nameHeading.MatchString(heading) || forenameHeading.MatchString(heading)):
			layout.Name = column
		case layout.Header && forenameHeading.MatchString(heading):
			forename = column
		}
	}
	if forename != 0 { // beside which a bare "Name" is the surname
		layout.Name, surname = forename, cmp.Or(surname, layout.Name)
	}
	if layout.Name == 0 {
		layout.Name, surname = surname, 0
	}
	if member != 0 && tellsRowsApart(sheet, member, true) && tellsRowsApart(sheet, cmp.Or(layout.Email, layout.Name), false) {
		layout.Member = member // and so every row gets one link, whichever says who is who
	}
	return Reading{File: file, Layout: layout, Surname: surname, AsShown: true}
}

// tellsRowsApart reports whether no two rows under the headings have the same in a column.
func tellsRowsApart(sheet *roll.Sheet, column int, mustBeFilled bool) bool {
	seen := map[string]bool{"": mustBeFilled}
	for _, row := range sheet.Rows[1:] {
		cell := strings.ToLower(row.Cell(column))
		if seen[cell] {
			return false
		}
		seen[cell] = cell != ""
	}
	return true
}
