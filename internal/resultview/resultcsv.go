package resultview

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/seal"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// The column of counts lists a scale's steps from the lowest, or a ranking's row of the pairwise matrix, for programs.
// For people, each of those figures also has a labelled column after these.
var csvHeader = []string{"question", "option", "total", "mean", "median", "variance", "answered", "place", "counts", "group"}

// A resultSheet gains a column for each label, as that is first used.
type resultSheet struct {
	labels []string
	rows   []resultRow
}

type resultRow struct {
	cells    []string
	labelled map[string]string
	// turnout is that of the row's group, or else everybody's.
	turnout [2]string
}

func (v Result) WriteCSV(w io.Writer) error {
	sheet := v.sheet()
	return organiser.WriteCSV(w, append([][]string{csvHeadings(sheet.labels)}, sheet.cells(sheet.labels)...))
}

func csvHeadings(labels []string) []string {
	return slices.Concat(csvHeader, labels, []string{"ballots", "weight"})
}

func (v Result) sheet() (sheet resultSheet) {
	sheet.addCounted(v, groupResult{Ballots: v.Ballots, Weight: v.Weight, Questions: v.Questions}, "combined", false)
	for _, part := range v.Parts() {
		sheet.addCounted(v, groupResult{Ballots: part.Ballots, Weight: part.Weight, Questions: part.Questions}, strings.ToLower(part.name), part.Proved)
	}
	for _, g := range v.Groups {
		sheet.addCounted(v, g, "online", !v.Unproved)
	}
	if v.OnlineOnly {
		sheet.addColumn("counted", "online only, so nothing is decided")
	} else if v.Paper != nil {
		sheet.labels = append(sheet.labels, "counted", "proved")
	}
	if v.Unproved && v.Paper == nil {
		sheet.addColumn("proved", "no")
	}
	inUTC := func(t time.Time) string { return t.UTC().Format(time.DateTime + " MST") } // so that the file is the same for everybody
	for i, move := range v.Moves.sentencesWith(inUTC) {
		sheet.addColumn(fmt.Sprint("move ", i+1), move)
	}
	if v.QuorumMet != nil {
		sheet.addColumn("quorum", map[bool]string{true: "met", false: "not met, so nothing is decided"}[*v.QuorumMet])
	}
	if v.Inquorate != "" {
		sheet.addColumn("meeting", v.Inquorate)
	}
	if v.ShutOut != nil && !(v.Full && v.ShutOut.OneOut) {
		sheet.addColumn("warning", v.ShutOut.Headline())
	} else if v.Full {
		sheet.addColumn("warning", seal.Doubt)
	}
	return sheet
}

// cells has a column for each of these labels.
func (s *resultSheet) cells(labels []string) (rows [][]string) {
	for _, row := range s.rows {
		for _, label := range labels {
			row.cells = append(row.cells, row.labelled[label])
		}
		rows = append(rows, append(row.cells, row.turnout[:]...))
	}
	return rows
}

// addColumn is for what is true of the whole poll. A row of its own would be taken for an option.
func (s *resultSheet) addColumn(label, text string) {
	s.labels = append(s.labels, label)
	for _, row := range s.rows {
		if row.labelled != nil {
			row.labelled[label] = text
		}
	}
}

func (s *resultSheet) addGroup(g groupResult) {
	turnout := [2]string{fmt.Sprint(g.Ballots), string(g.Weight)}
	if g.Withheld {
		s.rows = append(s.rows, resultRow{cells: []string{1: "(withheld)", 9: roll.EscapeFormula(g.label())}, turnout: turnout})
		return
	}
	for _, q := range g.Questions {
		for i, o := range q.rows() {
			place, counts := "", strings.Trim(fmt.Sprint(slices.Concat(o.Counts, o.Beats)), "[]")
			if o.Place > 0 {
				place = fmt.Sprint(o.Place)
			}
			cells := []string{roll.EscapeFormula(q.Text), roll.EscapeFormula(o.Option), fmt.Sprint(o.Total),
				ifAny(o.Mean), ifAny(o.Median), ifAny(o.Variance), string(o.Answered), place, counts, roll.EscapeFormula(g.label())}
			s.rows = append(s.rows, resultRow{cells, s.label(q, i, o), turnout})
		}
	}
}

// label names the figures of a question's option that the fixed columns do not explain.
func (s *resultSheet) label(q QuestionResult, option int, o optionResult) map[string]string {
	labelled := map[string]string{}
	add := func(label string, figure any) {
		label = roll.EscapeFormula(label)
		labelled[label] = fmt.Sprint(figure)
		if !slices.Contains(s.labels, label) {
			s.labels = append(s.labels, label)
		}
	}
	if o.Place > 0 {
		add("Borda points", o.Total)
	}
	if o.Cost != nil {
		add("cost", *o.Cost)
	}
	if q.Verdict() != nil && (!q.onlyOrders() || q.ByLot) {
		add("outcome", q.fate(option))
	}
	for stage, totals := range q.Stages {
		if option < len(totals) { // and is not the blank votes
			add(fmt.Sprint("stage ", stage+1), totals[option])
		}
	}
	if q.Stages != nil {
		add("quota", q.Quota)
	}
	for step, weight := range o.Counts {
		add("gave "+q.Steps[step], weight)
	}
	for other, weight := range o.Beats {
		var figure any = weight
		if other == option {
			figure = ""
		}
		add(fmt.Sprintf("above option %d (%s)", other+1, q.Options[other].Option), figure)
	}
	if q.Asked != nil {
		add("asked", q.Asked.Sentence())
	}
	if q.ByLot {
		add("ties", "broken by lot")
	} else if q.TooManyTies {
		add("ties", "too many to follow")
	}
	return labelled
}

func ifAny[T any](value *T) string {
	if value == nil {
		return ""
	}
	return fmt.Sprint(*value)
}
