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
func (s *Sheet) Decimals(layout Layout) count.Decimals {
	most, _ := s.fractions(layout)
	return most
}

// fractions also returns the decimal mark, if the weights show it, as 0.75 does and 1.200 does not. Whoever writes
// 1,5 does not pad 12 to 12,000, so a few of the first kind say nothing of many of the second.
// A few weights may also be mistyped, as 1234,567 may. One is outweighed by one sign of thousands, and a few by two signs:
// padded weights, whole ones such as 350, and a mark that is unusual in such a file.
func (s *Sheet) fractions(layout Layout) (most count.Decimals, mark Mark) {
	showing, ruledOut := map[Mark]int{}, map[Mark]bool{}
	var doubtful, padded, withThree int
	var isSure, padsToThree, hasTenths bool
	for _, row := range s.body(layout) {
		if strings.Trim(row.Cell(layout.Weight), "0123456789") == "" {
			continue
		}
		text, known := layout.weightIn(row)
		match := number.FindStringSubmatch(text)
		if match == nil {
			continue
		}
		decimals := count.Decimals(len(strings.TrimRight(match[3], "0")))
		switch most = max(most, decimals); {
		case row.numbers.has(layout.Weight):
		case known != "": // beside 1,200,000, the comma of 1,200 is no decimal one
			ruledOut[known.other()] = true
		case thousandsOrDecimals.MatchString(text):
			if doubtful++; decimals < 3 {
				padded++
			}
		case decimals > 0:
			mark = Mark(match[2])
			showing[mark]++
			switch len(match[3]) {
			case 1: // which takes two slips to make of thousands
				hasTenths = true
			case 3:
				withThree++
			}
			if match[1] == "0" || notDigits.MatchString(match[1]) { // which no slip makes of thousands
				isSure, padsToThree = true, padsToThree || len(match[3]) == 3
			}
		}
	}
	if len(showing) == 0 && layout.ExpectsThousandths {
		mark, padsToThree = s.localMark(layout), true
	}
	var mayBeMistyped bool
	if shown := showing[mark]; shown > 0 && shown <= doubtful && !isSure {
		signs := min(padded, 1)
		if s.wholesSuggestThousands(layout) {
			signs++
		}
		if !hasTenths && mark != cmp.Or(markBySeparator[s.Separator], Point) {
			signs++
		}
		isLone, areFew := shown == 1 && doubtful > 1, shown <= max(3, doubtful/20)
		mayBeMistyped = (isLone && signs > 0) || (areFew && signs > 1)
		padsToThree = signs == 1 && 2*withThree >= padded // as in a column with three fixed decimals
	}
	if len(showing) > 1 || ruledOut[mark] || mayBeMistyped || (showing[mark] < padded && !padsToThree) {
		return most, ""
	}
	return most, mark
}

// markBySeparator has the decimal mark of the spreadsheets that write each separator.
var markBySeparator = map[string]Mark{",": Point, ";": Comma}

// localMark is that of this file's separator. There is none if the whole weights suggest thousands.
func (s *Sheet) localMark(layout Layout) Mark {
	if s.wholesSuggestThousands(layout) {
		return ""
	}
	return markBySeparator[s.Separator]
}

// wholesSuggestThousands is true of 350 beside 1.234, 50 beside 1.200, and 5 beside 1.000.
func (s *Sheet) wholesSuggestThousands(layout Layout) bool {
	var digits, zeros int
	for _, row := range s.body(layout) {
		switch text := inDigits(row.Cell(layout.Weight)); {
		case thousandsOrDecimals.MatchString(text):
			zeros = max(zeros, len(text)-len(strings.TrimRight(text, "0")))
		case len(text) <= 3 && !notDigits.MatchString(text):
			digits = max(digits, len(text))
		}
	}
	return digits == 3 || digits+zeros > 3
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
		if name == string(text) {
			*m = mark
			return nil
		}
	}
	return errors.New("want point or comma for the decimal mark")
}

// weightIn returns a row's weight in digits, and its decimal mark if the organiser or a workbook has said what that is, or it is like 1,200.5.
func (l Layout) weightIn(row Row) (text string, known Mark) {
	text = inDigits(row.Cell(l.Weight))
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
