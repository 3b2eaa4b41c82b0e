package roll

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A workbook stores ZIP code 02134 as 2134, and member M-0040 as 40. The rest is in the cell's format (ECMA-376, part 1, 18.8.31).
// A cell is read as it is shown, which is also how a spreadsheet saves it as CSV. Only a weight is the number that is stored.

// builtInFormats has those that a workbook names without spelling them out. The others show a date, or all of a number's digits.
var builtInFormats = map[int]string{
	1: "0", 2: "0.00", 3: "#,##0", 4: "#,##0.00", 9: "0%", 10: "0.00%", 12: "# ?/?", 13: "# ??/??",
	37: "#,##0", 38: "#,##0", 39: "#,##0.00", 40: "#,##0.00",
}

// A format has sections for numbers above zero, those below, zero and text; or else for the numbers that its conditions name.
type format []section

type section struct {
	// comparison and bound are as in [<=99999]. There may be none.
	comparison string
	bound      float64
	pieces     []piece
}

// A piece is either a sign with a meaning, such as 0 for a digit, or a text that is shown as it is.
type piece struct {
	sign byte
	text string
}

var (
	formatToken = regexp.MustCompile(`(?s)"[^"]*"|\[[^\[\]]*\]|[\\_*].|(?i:general|standa+rd|e[-+])|.`)
	condition   = regexp.MustCompile(`^\[([<>=]{1,2})(-?[\d.]+)\]$`)
	currency    = regexp.MustCompile(`^\[\$([^-\]]*)`)
)

func parseFormat(code string) format {
	f := format{{}}
	for _, token := range formatToken.FindAllString(code, -1) {
		s := &f[len(f)-1]
		var p piece
		switch lower := strings.ToLower(token); {
		case token == ";":
			f = append(f, section{})
			continue
		case condition.MatchString(token):
			parts := condition.FindStringSubmatch(token)
			s.comparison = parts[1]
			s.bound, _ = strconv.ParseFloat(parts[2], 64) // a spreadsheet saves none that is malformed
		case currency.MatchString(token):
			p.text = currency.FindStringSubmatch(token)[1]
		case lower == "e+", lower == "e-": // which hides digits that the workbook has
			return nil
		case lower == "general", strings.HasPrefix(lower, "standa"):
			p.sign = 'G'
		case len(token) == 1 && strings.Contains("0#?.,%/@", token):
			p.sign = token[0]
		case len(token) == 1:
			p.text = token
		case token[0] == '"':
			p.text = strings.Trim(token, `"`)
		case token[0] == '\\':
			p.text = token[1:]
		case !strings.Contains("[_*", token[:1]): // those are colours and padding
			p.text = token
		}
		s.pieces = append(s.pieces, p)
	}
	return f
}

func (s section) admits(value float64) bool {
	return (strings.Contains(s.comparison, "<") && value < s.bound) || (strings.Contains(s.comparison, ">") && value > s.bound) ||
		(strings.Contains(s.comparison, "=") && value == s.bound)
}

func (s section) has(signs string) bool {
	return slices.ContainsFunc(s.pieces, func(p piece) bool { return p.sign != 0 && strings.IndexByte(signs, p.sign) >= 0 })
}

// showText applies the likes of "M-"@.
func (f format) showText(text string) string {
	if len(f) == 0 || !isFilled(text) || text == unsaved || isFailure(text) || !f[len(f)-1].has("@") {
		return text
	}
	var shown strings.Builder
	isShown := false
	for _, p := range f[len(f)-1].pieces {
		if shown.WriteString(p.text); p.sign == '@' && !isShown { // only once, or a small workbook could fill the memory
			shown.WriteString(text)
			isShown = true
		}
	}
	return shown.String()
}

var unsignedNumber = regexp.MustCompile(`^\d{1,30}(\.\d{1,30})?$`)

// showNumber leaves as it is what names nobody: a date, or a number below zero. It is not known how a fraction, or a number in thousands, is shown.
func (f format) showNumber(stored string) (shown string, known bool) {
	if len(f) == 0 || !unsignedNumber.MatchString(stored) {
		return stored, true
	}
	value, _ := strconv.ParseFloat(stored, 64) // it is one
	chosen := 0
	if f[0].comparison != "" {
		chosen = slices.IndexFunc(f, func(s section) bool { return s.comparison == "" || s.admits(value) })
	} else if value == 0 && len(f) > 2 {
		chosen = 2
	}
	if chosen < 0 {
		return stored, true
	}
	return f[chosen].show(stored, value)
}

func (s section) show(stored string, value float64) (shown string, known bool) {
	// whole counts the places before the point, and least those that show a zero for want of a digit.
	var whole, least, decimals int
	var hasPoint, inThousands, endsInComma bool
	for i, p := range s.pieces {
		isPlace := p.sign == '0' || p.sign == '#' || p.sign == '?'
		switch {
		case isPlace && hasPoint:
			decimals, endsInComma = decimals+1, false
		case isPlace:
			whole, inThousands, endsInComma = whole+1, inThousands || endsInComma, false
			if p.sign == '0' || least > 0 {
				least++
			}
		case p.sign == '.' && whole > 0:
			hasPoint = true
		case p.sign == ',' && whole > 0:
			endsInComma = true
		case p.sign == '%':
			value *= 100
		case p.sign == '/' && i > 0 && s.pieces[i-1].sign != 0:
			return stored, false
		}
	}
	digits := strconv.FormatFloat(value*(1+1e-15), 'f', decimals, 64) // a spreadsheet rounds a half up
	if isDigits(stored) && !s.has("%") {                              // which may be too long for a float
		digits = stored + "." + strings.Repeat("0", decimals)
	}
	before, after, _ := strings.Cut(digits, ".")
	if before = strings.TrimLeft(before, "0"); endsInComma || (len(s.pieces) > 0 && whole == 0 && s.has("0#?")) {
		return stored, false
	}
	before = strings.Repeat("0", max(0, least-len(before))) + before
	return s.fill(stored, before, after, whole, inThousands), true
}

// fill puts a number's digits in their places. The first place takes all that the others have no room for.
func (s section) fill(stored, before, after string, places int, inThousands bool) string {
	var shown strings.Builder
	hasBegun := false
	for _, p := range s.pieces {
		switch isPlace := p.sign == '0' || p.sign == '#' || p.sign == '?'; {
		case p.sign == 0:
			shown.WriteString(p.text)
		case p.sign == 'G', p.sign == '@':
			shown.WriteString(stored)
		case isPlace && places > 0:
			for places, hasBegun = places-1, true; len(before) > places; before = before[1:] {
				if shown.WriteByte(before[0]); inThousands && len(before) > 1 && len(before)%3 == 1 {
					shown.WriteByte(',')
				}
			}
		case isPlace && after != "":
			if p.sign == '0' || strings.Trim(after, "0") != "" {
				shown.WriteByte(after[0])
			}
			after = after[1:]
		case !isPlace && (p.sign != ',' || !hasBegun):
			shown.WriteByte(p.sign)
		}
	}
	return shown.String()
}

// storedCell is [Row.Cell] without the cell's format.
func (r Row) storedCell(column int) string {
	if column >= 1 && column <= len(r.stored) && r.stored[column-1] != "" {
		return r.stored[column-1]
	}
	return r.Cell(column)
}

// DropFormats has the cells that say who a voter is, and in which groups, read as they were up to version 4.0.
// A roll that has member 40 would otherwise take M-0040 for a newcomer.
func (s *Sheet) DropFormats(layout Layout) {
	columns := append(given([]int{layout.Member, layout.Email, layout.Name, layout.Surname, layout.Language}), layout.Groups()...)
	for i := range s.Rows {
		row := &s.Rows[i]
		for _, column := range columns {
			if row.unshown &^= only(column); column <= len(row.stored) && row.stored[column-1] != "" {
				row.Cells[column-1] = row.stored[column-1]
			}
		}
	}
}
