package roll

import (
	"math"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/width"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// maxProblems is far more than anybody would mend, and bounds their memory.
const maxProblems = 50_000

// maxGroups is far more than anybody would merge into the few that a poll can have, and bounds their memory.
const maxGroups = 10_000

// body returns the rows below the header.
func (s *Sheet) body(layout Layout) []Row {
	if layout.Header && len(s.Rows) > 0 {
		return s.Rows[1:]
	}
	return s.Rows
}

// Read returns the sheet's voters, or every problem of every row.
func (s *Sheet) Read(layout Layout) (Roll, error) {
	rows := s.body(layout)
	if len(rows) == 0 {
		return nil, refuse(0, "list one voter in each row", "it has no voters")
	}
	r := reading{sheet: s, layout: layout, rowOf: map[string]int{}, groups: map[string]bool{}, placeOf: map[string]int{}, languages: map[string]string{}, kept: s.Kept(layout)}
	r.ragged = slices.ContainsFunc(rows, func(row Row) bool { return len(row.Cells) != len(rows[0].Cells) })
	r.shortest = len(slices.MinFunc(rows, func(a, b Row) int { return len(a.Cells) - len(b.Cells) }).Cells)
	r.voters = make(Roll, 0, len(rows))
	for _, row := range rows {
		r.take(row)
		if len(r.problems) > maxProblems {
			return nil, refuse(0, "see that the right columns are chosen", "it has over %d problems, and the first is in %s", maxProblems, r.problems[0])
		}
		if r.profiles > maxProfiles {
			return nil, errTooLarge
		}
		if len(r.groups) > maxGroups {
			return nil, refuse(0, "see that the right column is chosen for the group", "it has over %d groups", maxGroups)
		}
	}
	if problems := append(s.MarkDoubt(layout), r.problems...); problems != nil {
		slices.SortStableFunc(problems, func(a, b Problem) int { return a.Row - b.Row })
		return nil, problems
	}
	return r.voters, nil
}

// Size is how many rows are below the header.
func (s *Sheet) Size(layout Layout) int { return len(s.body(layout)) }

type reading struct {
	sheet    *Sheet
	layout   Layout
	ragged   bool   // the voters' rows differ in length
	shortest int    // and this is the least
	above    uint64 // the weight of the rows so far
	problems Problems
	rowOf    map[string]int // by a voter's key
	groups   map[string]bool
	voters   Roll
	placeOf  map[string]int // among the voters, if weights are added up

	kept      []int             // the columns for each profile
	profiles  int               // their bytes so far
	languages map[string]string // the tag of each cell
}

// take adds a row's voter, or else its weight to the voter who has its number or address.
func (r *reading) take(row Row) {
	earlier := len(r.problems)
	v := r.voter(row)
	if len(r.problems) == earlier && r.layout.addsUp() && v.Email+v.MemberNo != "" {
		if place, repeated := r.placeOf[v.looseKey()]; repeated {
			r.addUp(&r.voters[place], v)
			return
		}
		r.placeOf[v.looseKey()] = len(r.voters)
	}
	r.voters = append(r.voters, v)
}

func (r *reading) voter(row Row) Voter {
	v := Voter{Row: row.Number, Name: row.Cell(r.layout.Name), Email: row.Cell(r.layout.Email), Weight: r.layout.Decimals.One()}
	v.MemberNo = r.memberNo(row)
	width := len(r.sheet.Rows[0].Cells)
	if len(row.Cells) > width && r.mayHaveShifted(row, width) {
		r.problems.add(v.Row, "give every column a heading, and put quotes around a cell that holds the separator",
			"it has %d cells, and the first row has %d", len(row.Cells), width)
		return v
	}
	if !r.layout.Header && len(row.Cells) > r.shortest && r.maySplitWeight(row) { // the first row is no measure, as it may be this one
		r.problems.add(v.Row, "write the weight with no comma, or give every column a heading", "the weight could be %s or %[1]s,%s", row.Cell(r.layout.Weight), row.Cell(r.layout.Weight+1))
		return v
	}
	if !r.checkCells(row) {
		return v
	}
	earlier := len(r.problems)
	if r.layout.Member == 0 || r.checkNumber(v) {
		r.checkIdentity(v)
	}
	if r.layout.Weight != 0 {
		v.Weight = r.weight(row)
	}
	if isTotals(v, r.above) {
		r.problems.add(v.Row, "delete the row; if it is a voter, give them an address or another name", "%q looks like a row of totals", v.Name)
	} else {
		r.above = min(r.above+v.Weight, math.MaxInt64)
	}
	v.Group, v.Profile = r.cell(row), r.profile(row)
	if len(r.problems) > earlier && r.rowOf[v.looseKey()] == v.Row {
		delete(r.rowOf, v.looseKey()) // a bad row may be left out, so a later one is no repeat of it
	}
	return v
}

func (r *reading) cell(row Row) string {
	columns := r.layout.Groups()
	groups := make([]string, len(columns))
	for i, column := range columns {
		groups[i] = row.Cell(column)
		r.groups[groups[i]] = true
		if len(columns) > 1 && strings.Contains(groups[i], organising.CellSeparator) {
			r.problems.add(row.Number, "write it with another sign", "the group %q has a %s, which is what separates a voter's groups", groups[i], organising.CellSeparator)
		}
	}
	return Cell(groups...)
}

var threeDigits = regexp.MustCompile(`^\d{3}$`)

// mayHaveShifted reports whether a row that is too long may have been split within a cell. Some
// programs end every row with a separator, and that moves nothing.
func (r *reading) mayHaveShifted(row Row, width int) bool {
	// A cell that is split pushes the next ones along, so more than one must be filled.
	first := slices.IndexFunc(row.Cells, isFilled)
	several := slices.ContainsFunc(row.Cells[first+1:], isFilled)
	return slices.ContainsFunc(row.Cells[width:], isFilled) || r.maySplitWeight(row) || (r.ragged && several)
}

func (r *reading) maySplitWeight(row Row) bool {
	return r.layout.Weight != 0 && r.sheet.Separator == "," && threeDigits.MatchString(row.Cell(r.layout.Weight+1))
}

// Checked returns a voter as it would be read from a row of a roll, or its [Problems].
func (v Voter) Checked() (Voter, error) {
	cells := []string{v.Email, v.Name, strconv.FormatUint(v.Weight, 10), v.Group, v.Language, v.MemberNo}
	layout := Layout{Email: 1, Name: 2, Weight: 3, Group: 4, Language: 5}
	if v.MemberNo != "" {
		layout.Member = 6
	}
	for line := range strings.Lines(v.Postal) {
		cells, layout.Postal = append(cells, line), append(layout.Postal, len(cells)+1)
	}
	read, err := NewSheet([][]string{cells}).Read(layout)
	if err != nil {
		return v, err
	}
	read[0].Row, read[0].Other = v.Row, v.Other
	return read[0], nil
}

// Loosen has a key see through full-width letters, and the quotes that mail programs put around an address. Registers store [Voter.Key], so that cannot.
func Loosen(key string) string { return strings.Trim(width.Fold.String(key), "'") }

func (v Voter) looseKey() string { return Loosen(v.Key()) }

func (r *reading) checkIdentity(v Voter) {
	earlier, repeated := r.rowOf[v.looseKey()]
	switch {
	case v.Key() == "":
		r.problems.add(v.Row, "fill it in, or delete the row", "it has no address and no name")
	case v.Email+v.MemberNo == "" && !strings.ContainsFunc(v.Name, func(c rune) bool { return unicode.In(c, unicode.L, unicode.N, unicode.So) }):
		r.problems.add(v.Row, "fill it in, or delete the row", "it has no address, and %q is no name", v.Name)
	case roleOf(v.Label()) != "", v.Email+v.MemberNo == "" && r.layout.Header && fold(v.Name) == fold(r.sheet.Rows[0].Cell(r.layout.Name)):
		r.problems.add(v.Row, "delete the row", "%q looks like a heading", v.Label())
	case v.Email != "" && !isAddress(v.Email):
		r.problems.add(v.Row, "write one address, such as ann@example.org, and nothing else", "%q is not an email address", v.Email)
	case r.sheet.Encoding == Windows1252 && strings.ContainsFunc(v.Email, func(c rune) bool { return c > unicode.MaxASCII }):
		r.problems.add(v.Row, saveAsCSV, "the file is not Unicode, so the letters of %q are a guess", v.Email)
	case v.MemberNo != "":
		r.takeNumber(v)
	case repeated && v.Email != "" && r.layout.addsUp():
	case repeated && v.Email != "":
		fix := "delete one of the rows, or give each voter an address of their own, or name a column of member numbers, as with --member-column"
		if r.layout.Weight != 0 {
			fix = "if one voter has several holdings, add their weights up, as with --add-up-weights; or else " + fix
		}
		r.problems.add(v.Row, fix, "%s is also in row %d", v.Email, earlier)
		r.problems[len(r.problems)-1].Repeat = true
	case repeated:
		r.problems.add(v.Row, "delete one of the rows, or tell the two apart by name or address, or name a column of member numbers, as with --member-column", "%q is also in row %d", v.Name, earlier)
	default:
		r.rowOf[v.looseKey()] = v.Row
	}
}

// isAddress accepts a bare address. A space or an invisible character inside
// one would let the same mailbox be listed twice.
func isAddress(text string) bool {
	if !strings.Contains(text, "@") || strings.ContainsFunc(text, func(c rune) bool { return c == ' ' || !unicode.IsPrint(c) }) {
		return false
	}
	parsed, err := mail.ParseAddress(text)
	return err == nil && parsed.Address == text
}

var (
	// thousandsOrDecimals is twelve hundred in one country, and 1.2 in the next.
	thousandsOrDecimals = regexp.MustCompile(`^[1-9]\d{0,2}[.,]\d{3}$`)
	notDigits           = regexp.MustCompile(`\D`)
	scientific          = regexp.MustCompile(`^(\d)(?:[.,](\d+))?[eE]\+?(\d{1,2})$`)
)

// inDigits rewrites full-width digits, and a whole number such as 1.200E+03 that shows every one of its digits.
func inDigits(text string) string {
	text = width.Fold.String(text)
	match := scientific.FindStringSubmatch(text)
	if match == nil {
		return text
	}
	decimals := match[2]
	power, _ := strconv.Atoi(match[3]) // it is two digits at most
	if power > len(decimals) || strings.Trim(decimals[power:], "0") != "" {
		return text
	}
	return match[1] + decimals[:power]
}

func (r *reading) weight(from Row) uint64 {
	row, text := from.Number, from.storedCell(r.layout.Weight)
	// Nearly all are plain digits, and the patterns below were two fifths of the time that a roll took to read.
	if whole, err := strconv.ParseUint(text, 10, 64); err == nil && whole > 0 && whole <= MaxWeight/r.layout.Decimals.One() {
		return whole * r.layout.Decimals.One()
	}
	text, known := r.layout.weightIn(from)
	match := number.FindStringSubmatch(text)
	switch {
	case text == "":
		r.problems.add(row, "give every voter a weight, or leave the column out", "the weight is missing")
		return 0
	case r.layout.isUnclear(from): // which Read reports once for all such rows
		return 0
	case scientific.MatchString(text):
		r.problems.add(row, "format the column as plain numbers with all their digits, and save it again", "the weight %q has an exponent, and may have lost digits", text)
		return 0
	case match == nil && (known == "" || !inThousands.MatchString(text)):
		r.problems.add(row, "write it in digits alone, such as 1200 or 0.75", "the weight %q is not a plain number", text)
		return 0
	case match == nil, match[2] != "" && known != "" && Mark(match[2]) != known:
		r.problems.add(row, "write all the weights with one decimal mark, or choose the other", "the weight %q does not have the decimal mark %q", text, known)
		r.problems[len(r.problems)-1].Doubt = UnclearMark
		return 0
	}
	weight, exact, err := unitsOf(match, r.layout.Decimals)
	switch {
	case err != nil || weight > MaxWeight:
		r.problems.add(row, "divide all the weights by 10 or 100", "the weight %s is above the limit of %s", text, count.Format(uint64(MaxWeight), r.layout.Decimals))
	case !exact && !r.layout.Round:
		r.problems.add(row, "have the weights rounded, as with --weight-decimals 4", "the weight %s has more than %d decimals", text, r.layout.Decimals)
	case !exact && weight == 0:
		r.problems.add(row, "keep more decimals", "the weight %s is 0 when it is rounded to %d decimals", text, r.layout.Decimals)
	case weight == 0:
		r.problems.add(row, "delete the row of someone who has no vote", "the weight is 0")
	}
	return weight
}
