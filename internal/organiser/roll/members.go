package roll

import (
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/width"
)

// A member number is text, which a spreadsheet may take for a quantity and write in its own way. One export has 004196,
// and the next 4196, 4,196 or 4196.0. So those are one number. Were they two members, the file is refused for a repeat.
var (
	// markedAsText is how a program asks a spreadsheet to leave a cell alone.
	markedAsText = regexp.MustCompile(`^(?:'(.+)|="(.+)")$`)
	grouped      = regexp.MustCompile(`^(\d{1,3}(?:,\d{3})+)(?:\.0+)?$|^(\d{1,3}(?:[ .'’]\d{3})+)(?:[.,]00?)?$`)
	zeroFraction = regexp.MustCompile(`^(\d+)[.,]0+$`)
)

const mostNumberBytes = 100

// plainNumber undoes what a spreadsheet adds to a number. It cannot put back zeros that one has dropped.
func plainNumber(cell string) string {
	if isDigits(cell) {
		return cell
	}
	if cell = width.Fold.String(markedAsText.ReplaceAllString(cell, "$1$2")); strings.Contains(cell, "+") { // with none, 1E0 is a flat
		cell = inDigits(cell)
	}
	if match := grouped.FindStringSubmatch(cell); match != nil {
		return notDigits.ReplaceAllString(match[1]+match[2], "")
	}
	return zeroFraction.ReplaceAllString(cell, "$1")
}

func numberKey(number string) string {
	if number = plainNumber(number); isDigits(number) {
		return "№" + strings.TrimLeft(number, "0")
	}
	return "№" + fold(number)
}

// IsSameNumber reports whether two spellings are of one member number.
func IsSameNumber(a, b string) bool { return numberKey(a) == numberKey(b) }

// memberNo keeps a cell as it was written, so that flat 1.200 stays so in a letter, but for a mark that it is text.
func (r *reading) memberNo(row Row) string {
	cell := row.Cell(r.layout.Member)
	if isDigits(cell) {
		return cell
	}
	return markedAsText.ReplaceAllString(cell, "$1$2")
}

// checkNumber reports whether a voter's is sound.
func (r *reading) checkNumber(v Voter) bool {
	before := len(r.problems)
	switch number := v.MemberNo; {
	case !strings.ContainsFunc(number, func(c rune) bool { return unicode.In(c, unicode.L, unicode.N) }):
		r.problems.add(v.Row, "fill it in, or delete the row", "it has no member number")
	case len(number) > mostNumberBytes:
		r.problems.add(v.Row, "see that the right column is chosen", "%q is too long for a member number", number)
	case r.layout.Header && number == r.sheet.Rows[0].Cell(r.layout.Member):
		r.problems.add(v.Row, "delete the row", "%q looks like a heading", number)
	case strings.Contains(number, "+") && scientific.MatchString(plainNumber(number)):
		r.problems.add(v.Row, "export the roll again, and if you open it in a spreadsheet, make that column text", "the member number %q has an exponent, and has lost digits", number)
	}
	return len(r.problems) == before
}

// takeNumber is checkIdentity's last step, on a roll that has numbers. Names and addresses may repeat there.
func (r *reading) takeNumber(v Voter) {
	switch earlier, repeated := r.rowOf[v.looseKey()]; {
	case !repeated:
		r.rowOf[v.looseKey()] = v.Row
	case !r.layout.addsUp():
		fix := "delete one of the rows, or give each member a number of their own; zeros at the start do not count"
		if r.layout.Weight != 0 {
			fix = "if one member has several holdings, add their weights up, as with --add-up-weights; or else " + fix
		}
		r.problems.add(v.Row, fix, "member number %s is also in row %d", v.MemberNo, earlier)
		r.problems[len(r.problems)-1].Repeat = true
	}
}
