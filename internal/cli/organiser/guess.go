package organiser

import (
	"regexp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/cli/roll"
)

// The console guesses further than the command line would, since the organiser
// sees the columns before anything is issued. It never guesses at weights or groups.
var (
	nameHeading    = regexp.MustCompile(`(?i)name`)
	surnameHeading = regexp.MustCompile(`(?i)^(sur|last|family).?name$`)
	anyHeading     = regexp.MustCompile(`(?i)^[^@]*(name|mail)[^@]*$`)
)

func filled(row roll.Row) int {
	return len(slices.DeleteFunc(slices.Clone(row.Cells), func(cell string) bool { return cell == "" }))
}

// parse passes over lines of title: rows of one cell that stand above a row of headings.
func parse(content []byte) (*roll.Sheet, error) {
	const mostTitles = 3
	sheet, err := roll.Parse(content)
	if err != nil {
		return nil, err
	}
	first := slices.IndexFunc(sheet.Rows, func(row roll.Row) bool { return filled(row) > 1 })
	if first < 1 || first > mostTitles || !anyHeading.MatchString(strings.Join(sheet.Rows[first].Cells, " ")) {
		return sheet, nil
	}
	width := len(sheet.Rows[0].Cells)
	sheet.Rows = sheet.Rows[first:]
	sheet.Rows[0].Set(width, sheet.Rows[0].Cell(width)) // the first row says how wide the others may be
	return sheet, nil
}

func guessReading(file string, sheet *roll.Sheet) Reading {
	layout, _ := sheet.Layout(roll.Choice{}) // it returns what it found even so
	surname := 0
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
		case layout.Header && surnameHeading.MatchString(heading):
			surname = column
		case layout.Header && layout.Name == 0 && nameHeading.MatchString(heading):
			layout.Name = column
		}
	}
	if layout.Name == 0 {
		layout.Name, surname = surname, 0
	}
	return Reading{File: file, Layout: layout, Surname: surname, JoinGroups: true}
}
