package roll

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/width"
)

// A Doubt is something in a roll that can be read in two ways, which give
// different voters, weights or groups. Only the organiser can settle it.
type Doubt string

// The doubts. [Decisions] has the answer to each.
const (
	OtherSheets   Doubt = "other_sheets"
	HiddenRows    Doubt = "hidden_rows"
	UnreadNumbers Doubt = "unread_numbers"
	MayBeTotals   Doubt = "may_be_totals"
	SimilarGroups Doubt = "similar_groups"
	SameMailbox   Doubt = "same_mailbox"
	OtherHolder   Doubt = "other_holder"
	// UnclearMark comes from [Sheet.Read], since no weight can be given until it is settled. Its row is no bad one, to be left out.
	UnclearMark Doubt = "unclear_mark"
)

// Decisions are an organiser's answers to doubts. The zero value has none.
type Decisions struct {
	// FirstSheet says that a workbook's other sheets have no voters.
	FirstSheet bool    `yaml:"first-sheet,omitempty" json:"first_sheet,omitempty"`
	HiddenRows Verdict `yaml:"hidden-rows,omitempty" json:"hidden_rows,omitempty"`
	// WeightChosen says that the layout's weight column, or its having none, is the organiser's choice.
	WeightChosen bool `yaml:"-" json:"weight_chosen,omitempty"`
	// DecimalMark says whether 1.200 and 1,200 have decimals or thousands.
	DecimalMark Mark `yaml:"decimal-mark,omitempty" json:"decimal_mark,omitempty"`
	// AddUpWeights says that the rows of one address are one voter's holdings.
	AddUpWeights bool `yaml:"add-up-weights,omitempty" json:"add_up_weights,omitempty"`
	// OneHolder says so of the rows of one member number, even if their names or addresses differ.
	OneHolder bool `yaml:"one-holder,omitempty" json:"one_holder,omitempty"`
	// NoTotals says that rows which may be totals are voters.
	NoTotals bool `yaml:"no-totals,omitempty" json:"no_totals,omitempty"`
	// GroupsAsWritten makes a group of each spelling.
	GroupsAsWritten bool `yaml:"groups-as-written,omitempty" json:"groups_as_written,omitempty"`
	// DifferentPeople says that voters who share a mailbox are not one person.
	DifferentPeople bool `yaml:"different-people,omitempty" json:"different_people,omitempty"`
}

// A Verdict says whether some rows are voters. It is empty until one is given.
type Verdict string

// The verdicts.
const (
	Keep Verdict = "keep"
	Skip Verdict = "skip"
)

// MarshalText and UnmarshalText let a verdict be a flag, or a key in a file.
func (v Verdict) MarshalText() ([]byte, error) { return []byte(v), nil }

// UnmarshalText refuses any other word, which would otherwise pass for a decision.
func (v *Verdict) UnmarshalText(text []byte) error {
	verdict := Verdict(strings.ToLower(string(text)))
	if !slices.Contains([]Verdict{"", Keep, Skip}, verdict) {
		return errors.New("want keep or skip for hidden rows")
	}
	*v = verdict
	return nil
}

// Hidden returns the numbers of the voters' rows that a workbook does not show.
func (s *Sheet) Hidden(layout Layout) (numbers []int) {
	for _, row := range s.body(layout) {
		if row.hidden {
			numbers = append(numbers, row.Number)
		}
	}
	return numbers
}

// Doubts returns those that are still to be settled, for the voters that were read with
// this layout. They have no Fix, since that depends on how the organiser gives decisions.
func (s *Sheet) Doubts(layout Layout, voters Roll, decided Decisions) (doubts Problems) {
	add := func(doubt Doubt, row int, format string, args ...any) {
		doubts.add(row, "", format, args...)
		doubts[len(doubts)-1].Doubt = doubt
	}
	if s.rival != "" && !decided.FirstSheet {
		add(OtherSheets, 0, "only the first sheet is read, and the sheet %q may have voters too", s.rival)
	}
	if hidden := s.Hidden(layout); len(hidden) > 0 && decided.HiddenRows != Keep {
		add(HiddenRows, hidden[0], "it is hidden, by a filter or by hand%s", andOthers(len(hidden)))
	}
	if !decided.WeightChosen {
		for _, column := range s.unreadNumbers(layout) {
			add(UnreadNumbers, 0, "%s has numbers that may be weights, and is not read", s.nameColumn(layout, column))
		}
	}
	if totals := voters.MayBeTotals(); len(totals) > 0 && !decided.NoTotals {
		add(MayBeTotals, totals[0].Row, "%q, with weight %d, may be a row of totals%s", totals[0].Name, totals[0].Weight, andOthers(len(totals)))
	}
	if !decided.GroupsAsWritten {
		doubts = append(doubts, s.Form(layout).doubts(voters)...)
	}
	if !decided.OneHolder {
		doubts = append(doubts, s.otherHolders(layout)...)
	}
	if !decided.DifferentPeople {
		doubts = append(doubts, voters.sameMailboxes()...)
	}
	return doubts
}

func (f Form) doubts(voters Roll) (doubts Problems) {
	for _, one := range f.apart(voters) {
		if first, second, found := one.similarGroups(); found {
			doubts.add(second.Row, "", "the group %q may be the same as %q in row %d", second.Group, first.Group, first.Row)
			doubts[len(doubts)-1].Doubt = SimilarGroups
		}
	}
	return doubts
}

func andOthers(rows int) string {
	if rows == 1 {
		return ""
	}
	return fmt.Sprintf(" (the first of %d such rows)", rows)
}

func (s *Sheet) nameColumn(layout Layout, column int) string {
	if heading := s.Rows[0].Cell(column); layout.Header && heading != "" {
		return fmt.Sprintf("column %d, %.60q,", column, heading)
	}
	return fmt.Sprint("column ", column)
}

const figure = `[.,]?\p{Nd}+([ '’.,]\d{2,3})*([.,]\d+)?((?i:e)[-+]?\d+| ?/ ?\d+)?`

var (
	// amount is wider than what a weight may be: 12.5% is none, but was surely meant for one.
	amount = regexp.MustCompile(`^('|\p{Sc} ?|[A-Z]{3} )?` + figure + ` ?(?i:%|‰|\p{Sc}|(\pL+ )*(shares?|votes?))?$`)
	// measure has any word for its unit. So has the odd street, which is why it takes a whole column of them.
	measure = regexp.MustCompile(`^` + figure + ` ?\pL+[²³.]?$`)
	// phrase has several. So have most streets, which is why they must be the same all the way down.
	phrase     = regexp.MustCompile(`^` + figure + ` ?(?P<unit>(\pL+ )+\pL+?)s?$`)
	dottedDate = regexp.MustCompile(`^\d\d?\.\d\d\.\d{4}$`)
)

// isBlank also goes for the dash that stands for none.
func isBlank(cell string) bool { return strings.TrimFunc(cell, unicode.IsPunct) == "" }

// firstUnits has, by column, the unit of its first phrase.
type firstUnits map[int]string

func (u firstUnits) match(column int, cell string) bool {
	parts := phrase.FindStringSubmatch(cell)
	if parts == nil {
		return false
	}
	unit := parts[phrase.SubexpIndex("unit")]
	if u[column] == "" {
		u[column] = unit
	}
	return strings.EqualFold(u[column], unit)
}

// unreadNumbers returns the first few columns that are not read, in which half or more of the filled cells are amounts, or all are amounts or measures.
func (s *Sheet) unreadNumbers(layout Layout) (columns []int) {
	const most = 10
	var amounts, measures, filled []int
	units, phrases := firstUnits{}, map[int]int{}
	for _, row := range s.body(layout) {
		for i := range row.Cells {
			cell := row.storedCell(i + 1)
			if i == len(filled) {
				amounts, measures, filled = append(amounts, 0), append(measures, 0), append(filled, 0)
			}
			if (isBlank(cell) && !isFailure(cell)) || layout.Uses(i+1) {
				continue
			}
			filled[i]++
			if len(cell) > longText || dottedDate.MatchString(cell) {
				continue
			}
			switch cell = width.Fold.String(cell); {
			case amount.MatchString(cell), isFailure(cell):
				amounts[i]++
			case measure.MatchString(cell):
				measures[i]++
			case units.match(i, cell):
				phrases[i]++
			}
		}
	}
	for i := range filled {
		// A file of passes is a roll too, and has the voter numbers.
		isSerial := layout.Header && s.Rows[0].Cell(i+1) == "serial"
		hasNumbers := 2*amounts[i] >= filled[i] || amounts[i]+max(measures[i], phrases[i]) == filled[i]
		if filled[i] > 0 && hasNumbers && !isSerial && len(columns) < most {
			columns = append(columns, i+1)
		}
	}
	return columns
}
