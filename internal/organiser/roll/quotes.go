package roll

import (
	"regexp"
	"strings"
)

var commaInANumber = regexp.MustCompile(`\d,\d`)

// A quoteCheck finds where two stray quotes, such as ditto marks, have made one cell of all that lies between them.
type quoteCheck struct {
	*Sheet
	// spaced says that the file puts a space after its separators, as prose does.
	spaced bool
}

func newQuoteCheck(s *Sheet, text string) quoteCheck {
	first, _, _ := strings.Cut(text, "\n")
	return quoteCheck{s, s.Separator == "\t" || (strings.Contains(first, s.Separator) && strings.Count(first, s.Separator) == strings.Count(first, s.Separator+" "))}
}

// check is given each row before it is added to the sheet.
func (q quoteCheck) check(number int, cells []string) error {
	for i, cell := range cells {
		joinsTwoCells := cell == q.Separator && len(q.Rows) > 0 && len(cells) < len(q.Rows[0].Cells)
		if joinsTwoCells || (strings.Contains(cell, "\n") && q.holdsRows(cells, i)) {
			return refuse(number, `write out what a ditto mark (") stands for, or put the cell on one line`,
				"the quote in cell %s runs on to the next quote, and takes in what look like other cells or rows", nameCell(i+1, number))
		}
	}
	return nil
}

// holdsRows tells rows from a postal address or a note, in a cell of several lines.
func (q quoteCheck) holdsRows(cells []string, index int) bool {
	cell, width := strings.Trim(cells[index], " "), len(cells)
	opensAlone := strings.HasPrefix(cell, q.Separator) || cell[0] == '\n'
	closesAlone := strings.HasSuffix(cell, q.Separator)
	if opensAlone && closesAlone {
		return true
	}
	splitting := cell
	if !q.hasNumbersSideBySide(cells) {
		splitting = commaInANumber.ReplaceAllString(cell, "")
	}
	if width > 1 && !strings.Contains(splitting, q.Separator) {
		return false
	}
	if !q.spaced {
		cell = strings.ReplaceAll(cell, q.Separator+" ", " ")
	}
	// These are the lines as they would be if the quotes were mere text.
	lines := strings.Split(cell, "\n")
	filled, nearlyFitting, endsFit := 0, 0, true
	for i, line := range lines {
		parts, before, after := strings.Split(line, q.Separator), 0, 0
		if i == 0 {
			before = index
		} else if i == len(lines)-1 {
			after = width - index - 1
		} else if strings.Trim(line, " ") == "" {
			continue
		}
		for j, part := range parts {
			if isAddress(tidy(part)) && q.hasAddressAt(cells, before+j) {
				return true
			}
		}
		filled++
		spare := before + len(parts) + after - width
		if len(q.Rows) > 0 && width+spare == len(q.Rows[0].Cells) { // quotes in two columns change this row's width
			spare = 0
		}
		if spare != 0 && (i == 0 || i == len(lines)-1) {
			endsFit = false
		}
		if endsLine := len(parts) == 2 && tidy(parts[1]) == ""; len(parts) > 1 && !endsLine && max(spare, -spare) <= 1 {
			nearlyFitting++
		}
	}
	if endsFit && (opensAlone || closesAlone || q.Separator == "\t") && width > 1 {
		return true
	}
	return nearlyFitting > 1 || (endsFit && (nearlyFitting > 0 || (width == 1 && filled > 2)))
}

// hasNumbersSideBySide reports whether a separator stands between digits in a row, or in the one above it.
func (q quoteCheck) hasNumbersSideBySide(cells []string) bool {
	has := func(cells []string) bool {
		for i, cell := range cells[1:] {
			if before := cells[i]; before != "" && cell != "" && commaInANumber.MatchString(before[len(before)-1:]+","+cell[:1]) {
				return true
			}
		}
		return false
	}
	return has(cells) || (len(q.Rows) > 0 && has(q.Rows[len(q.Rows)-1].Cells))
}

// hasAddressAt reports whether a row, or the one above it, has an address at an index.
func (q quoteCheck) hasAddressAt(cells []string, index int) bool {
	return (index < len(cells) && isAddress(tidy(cells[index]))) || (len(q.Rows) > 0 && isAddress(q.Rows[len(q.Rows)-1].Cell(index+1)))
}
