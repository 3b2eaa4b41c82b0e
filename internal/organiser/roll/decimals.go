package roll

import (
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

// Decimals returns how many it takes to hold every weight as it is written, which may be above [MaxDecimals].
func (s *Sheet) Decimals(layout Layout) count.Decimals {
	most, _ := s.fractions(layout)
	return most
}

// fractions also returns the marks that some weight shows to be decimal ones, as 0.75 does and 1.200 does not.
func (s *Sheet) fractions(layout Layout) (most count.Decimals, marks map[string]bool) {
	marks = map[string]bool{}
	for _, row := range s.body(layout) {
		text := row.Cell(layout.Weight)
		if strings.Trim(text, "0123456789") == "" {
			continue
		}
		match := number.FindStringSubmatch(inDigits(text))
		if match == nil {
			continue
		}
		decimals := count.Decimals(len(strings.TrimRight(match[3], "0")))
		if most = max(most, decimals); decimals > 0 && !thousandsOrDecimals.MatchString(match[0]) {
			marks[match[2]] = true
		}
	}
	return most, marks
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
