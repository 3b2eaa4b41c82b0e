package roll

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// MaxDecimals is the most that a poll's weights can have.
const MaxDecimals = count.Decimals(records.MaxWeightDecimals)

// number has a whole part such as 1200, 1 200 or 1'200, and then perhaps a point or a comma, and decimals.
var number = regexp.MustCompile(`^(\d+|\d{1,3}(?:[ '’]\d{3})+)(?:([.,])(\d{1,30}))?$`)

// inThousands has a whole part such as 1,200 or 1.200.000, and then perhaps decimals.
var inThousands = regexp.MustCompile(`^([1-9]\d{0,2}(?:(?:,\d{3})+|(?:\.\d{3})+))([.,]\d+)?$`)

// Decimals returns how many it takes to hold every weight as it is written, which may be above [MaxDecimals].
func (s *Sheet) Decimals(layout Layout) (most count.Decimals) {
	for _, row := range s.body(layout) {
		if isDigits(row.storedCell(layout.Weight)) {
			continue
		}
		text, _ := layout.weightIn(row)
		if match := number.FindStringSubmatch(text); match != nil {
			most = max(most, count.Decimals(len(strings.TrimRight(match[3], "0"))))
		}
	}
	return most
}

// isDigits is true of nearly every weight, and spares it the patterns.
func isDigits(text string) bool { return strings.Trim(text, "0123456789") == "" }

// MarkDoubt returns one doubt for all the weights such as 1,200, if there are any and the layout has no mark. No other
// row is evidence, since one mistyped weight would then multiply or divide the rest by a thousand.
func (s *Sheet) MarkDoubt(layout Layout) (doubt Problems) {
	var unclear []Row
	for _, row := range s.body(layout) {
		if layout.isUnclear(row) {
			unclear = append(unclear, row)
		}
	}
	if unclear != nil {
		doubt.add(unclear[0].Number, "", "the weight %q could be thousands or decimals%s", unclear[0].storedCell(layout.Weight), andOthers(len(unclear)))
		doubt[0].Doubt = UnclearMark
	}
	return doubt
}

func (l Layout) isUnclear(row Row) bool {
	if isDigits(row.storedCell(l.Weight)) {
		return false
	}
	text, known := l.weightIn(row)
	return known == "" && thousandsOrDecimals.MatchString(text)
}

// A Mark stands between a number's whole part and its decimals.
type Mark string

// The marks.
const (
	Point Mark = "."
	Comma Mark = ","
)

func (m Mark) other() Mark {
	if m == Point {
		return Comma
	}
	return Point
}

var markNames = map[Mark]string{"": "", Point: "point", Comma: "comma"}

// MarshalText gives its name.
func (m Mark) MarshalText() ([]byte, error) { return []byte(markNames[m]), nil }

// UnmarshalText takes its name.
func (m *Mark) UnmarshalText(text []byte) error {
	for mark, name := range markNames {
		if strings.EqualFold(name, string(text)) {
			*m = mark
			return nil
		}
	}
	return errors.New("want point or comma for the decimal mark")
}

// weightIn returns a row's weight in digits, and its decimal mark if the organiser or a workbook has said what that is, or it is like 1,200.5.
func (l Layout) weightIn(row Row) (text string, known Mark) {
	text = inDigits(row.storedCell(l.Weight))
	if row.numbers.has(l.Weight) {
		return text, Point
	}
	match := inThousands.FindStringSubmatch(text)
	if match == nil {
		return text, l.Mark
	}
	ifThousands := Mark(notDigits.FindString(match[1])).other()
	if l.Mark == ifThousands || (l.Mark == "" && !thousandsOrDecimals.MatchString(text)) {
		return notDigits.ReplaceAllString(match[1], "") + match[2], ifThousands
	}
	return text, l.Mark
}

// unitsOf takes the parts of a [number].
func unitsOf(match []string, decimals count.Decimals) (units uint64, exact bool, err error) {
	return decimals.Parse(notDigits.ReplaceAllString(match[1], "") + "." + cmp.Or(match[3], "0"))
}

// ErrTwoReadings follows a number such as 1.000.
var ErrTwoReadings = errors.New("could be thousands or decimals")

// ParseWeight reads a weight that stands alone, such as a quorum, as one in a roll is read. It never rounds.
func ParseWeight(text string, decimals count.Decimals) (uint64, error) {
	text = inDigits(tidy(text))
	if thousandsOrDecimals.MatchString(text) {
		return 0, fmt.Errorf("%q %w: write %s, or %[1]s0", text, ErrTwoReadings, notDigits.ReplaceAllString(text, ""))
	}
	if match := number.FindStringSubmatch(text); match != nil {
		if units, exact, err := unitsOf(match, decimals); err != nil || exact {
			return units, err
		}
	}
	return 0, fmt.Errorf("%q is not a number with at most %d decimals", text, decimals)
}

// FormatWeight writes a weight so that it has one reading.
func FormatWeight(units uint64, decimals count.Decimals) string {
	text := count.Format(units, decimals)
	if thousandsOrDecimals.MatchString(text) {
		return text + "0"
	}
	return text
}

// FewestDecimals returns how many it takes to hold weights that now have so many. Each one more widens every counter.
func (r Roll) FewestDecimals(now count.Decimals) (fewest count.Decimals) {
	for _, v := range r {
		for v.Weight%(now-fewest).One() != 0 {
			fewest++
		}
	}
	return fewest
}

// Rescaled returns the same weights in other units, or the [Problems] of one that cannot be held so.
func (r Roll) Rescaled(from, to count.Decimals) (Roll, error) {
	if from == to {
		return r, nil
	}
	up, down := (to - min(from, to)).One(), (from - min(from, to)).One()
	scaled := slices.Clone(r)
	for i, v := range scaled {
		switch {
		case v.Weight%down != 0:
			return nil, refuse(v.Row, "round it", "the weight %s has more decimals than the poll's %d", count.Format(v.Weight, from), to)
		case v.Weight > MaxWeight/up:
			return nil, refuse(v.Row, "give a smaller one", "the weight %s is above the limit of %s", count.Format(v.Weight, from), count.Format(uint64(MaxWeight), to))
		}
		scaled[i].Weight = v.Weight / down * up
	}
	return scaled, nil
}
