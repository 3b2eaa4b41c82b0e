package roll

import (
	"slices"
	"strings"
)

// checkQuotes refuses a row of text in which two stray quotes, such as ditto marks, have made one cell of all that lies between them.
func (s *Sheet) checkQuotes(number int, cells []string) error {
	for i, cell := range cells {
		joinsTwoCells := cell == s.Separator && len(s.Rows) > 0 && len(cells) < len(s.Rows[0].Cells)
		if joinsTwoCells || (strings.Contains(cell, "\n") && s.holdsRows(cell, i, len(cells))) {
			return refuse(number, `write out what a ditto mark (") stands for, or put the cell on one line`,
				"the quote in cell %s runs on to the next quote, and takes in what look like other cells or rows", nameCell(i+1, number))
		}
	}
	return nil
}

// holdsRows tells rows from a postal address or a note. The cell has several lines, and so many others before it in a row of that width.
func (s *Sheet) holdsRows(cell string, before, width int) bool {
	cell = strings.Trim(cell, " ")
	opensAlone := strings.HasPrefix(cell, s.Separator) || cell[0] == '\n'
	closesAlone := strings.HasSuffix(cell, s.Separator)
	if opensAlone && closesAlone {
		return true
	}
	// These are the lines as they would be if the quotes were mere text.
	lines := strings.Repeat(s.Separator, before) + cell + strings.Repeat(s.Separator, width-before-1)
	rows, hasAddress := 0, false
	for line := range strings.SplitSeq(lines, "\n") {
		if strings.Trim(line, " ") == "" {
			continue
		}
		if strings.Count(line, s.Separator) != width-1 {
			return false
		}
		rows++
		hasAddress = hasAddress || (rows > 1 && slices.ContainsFunc(strings.Split(line, s.Separator), func(text string) bool { return isAddress(tidy(text)) }))
	}
	return rows > 2 || (rows == 2 && (opensAlone || closesAlone || hasAddress || s.Separator == "\t"))
}
