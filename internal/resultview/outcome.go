package resultview

import (
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
)

type groupResult struct {
	Breakdown string           `json:"breakdown,omitempty"`
	Group     string           `json:"group"`
	Ballots   uint32           `json:"ballots"`
	Weight    json.Number      `json:"weight"`
	Withheld  bool             `json:"withheld"`
	Questions []QuestionResult `json:"questions,omitempty"`
}

func (g groupResult) label() string { return GroupLabel(g.Breakdown, g.Group) }

// GroupLabel tells a group from its namesake in another breakdown.
func GroupLabel(breakdown, group string) string {
	if breakdown == "" {
		return display.Plain(group)
	}
	return display.Plain(breakdown + ": " + group)
}

// Weighed returns a weight, or a weighted count, as the number that it stands for.
func Weighed[N int64 | uint64](units N, decimals counting.Decimals) json.Number {
	return json.Number(counting.Format(units, decimals))
}

func allWeighed(units []uint64, decimals counting.Decimals) (numbers []json.Number) {
	for _, n := range units {
		numbers = append(numbers, Weighed(n, decimals))
	}
	return numbers
}

type QuestionResult struct {
	Text string `json:"text"`
	Kind string `json:"kind"`
	// Steps names the entries of a scale's counts.
	Steps   []string       `json:"steps,omitempty"`
	Options []optionResult `json:"options"`
	// Blank is empty unless the question allows blank votes and the tally shows them.
	Blank json.Number `json:"blank,omitempty"`
	// Asked is nil unless the question has conditions.
	Asked *askedView `json:"asked,omitempty"`
	DecisionView

	rule     question.Question
	outcome  observing.QuestionResult
	weight   uint64
	decimals counting.Decimals
	// isOnlineOnly says that paper is still to be added.
	isOnlineOnly bool
}

// An optionResult has only the figures that its kind of question gives.
type optionResult struct {
	Option   string        `json:"option"`
	Total    json.Number   `json:"total"`
	Cost     *uint64       `json:"cost,omitempty"`
	Answered json.Number   `json:"answered,omitempty"`
	Mean     *float64      `json:"mean,omitempty"`
	Median   *float64      `json:"median,omitempty"`
	Variance *float64      `json:"variance,omitempty"`
	Counts   []json.Number `json:"counts,omitempty"`
	Place    int           `json:"place,omitempty"`
	// Beats has the weight that placed this option above each one.
	Beats []json.Number `json:"beats,omitempty"`

	// These are in units of weight.
	total    int64
	answered uint64
}

// newQuestionResults lays out the results of voters who have the given weight between them.
func newQuestionResults(questions []Question, outcomes []observing.QuestionResult, weight uint64) (results []QuestionResult) {
	for i, o := range outcomes {
		q := questions[i]
		result := QuestionResult{Text: q.Text, Kind: q.Kind, rule: q.Shape, outcome: o, weight: weight, decimals: q.decimals}
		for option := range q.Options {
			result.Options = append(result.Options, newOptionResult(q, o, option))
		}
		for value := q.Min; value <= q.Max && q.Shape.Kind == question.Scale; value++ {
			result.Steps = append(result.Steps, q.NameOf(value))
		}
		if kind := q.Shape.Kind; (kind == question.Pick && (q.Optional || (q.Min == 0 && q.Max == 1))) || (kind == question.STV && q.Min == 0) {
			result.Blank = Weighed(o.Blank, q.decimals)
		}
		if len(q.OnlyIf) > 0 {
			result.leaveOutUnasked(q.OnlyIf, questions, outcomes)
		}
		results = append(results, result)
	}
	return results
}

func newOptionResult(q Question, o observing.QuestionResult, option int) optionResult {
	r := optionResult{Option: q.Options[option], Total: Weighed(o.Totals[option], q.decimals), total: o.Totals[option]}
	if q.Details != nil {
		r.Cost = q.Details[option].Cost
	}
	if o.Places != nil {
		r.Place = o.Places[option]
	}
	if o.Beats != nil {
		r.Beats = allWeighed(o.Beats[option], q.decimals)
	}
	if o.Values == nil {
		return r
	}
	values := &o.Values[option]
	r.answered, r.Answered, r.Counts = values.Answered, Weighed(values.Answered, q.decimals), allWeighed(values.Counts, q.decimals)
	if values.Answered > 0 {
		r.Mean = &values.Mean
		if q.Shape.Kind == question.Scale {
			r.Median, r.Variance = &values.Median, &values.Variance
		} else if q.Shape.Variance {
			r.Variance = &values.Variance
		}
	}
	return r
}

// rows lists the options, and then the blank votes as if they were one.
func (q QuestionResult) rows() []optionResult {
	if q.Blank == "" {
		return q.Options
	}
	return append(slices.Clip(q.Options), optionResult{Option: "(blank)", Total: q.Blank, total: int64(q.outcome.Blank)})
}

func (o optionResult) signed() string {
	if o.total < 0 {
		return string(o.Total)
	}
	return "+" + string(o.Total)
}

// onlyOrders reports whether the question is a ranking that fills no seat and funds nothing.
func (q QuestionResult) onlyOrders() bool {
	return q.outcome.Places != nil && q.Seats == 0 && q.Funds == 0
}

// sideOf says how an option of a motion counts, unless its words do.
func (q QuestionResult) sideOf(option int) string {
	if q.Kind != "motion" || option >= len(counting.Sides) || strings.EqualFold(q.Options[option].Option, counting.Sides[option]) {
		return ""
	}
	return []string{"for", "against", "an abstention"}[option]
}

// named has the options as a list gives them, with their sides.
func (q QuestionResult) named() []optionResult {
	options := slices.Clone(q.Options)
	for i := range options {
		if side := q.sideOf(i); side != "" {
			options[i].Option += " (" + side + ")"
		}
	}
	return options
}

// remarks gives an option's cost and what became of it, as further cells.
func (q QuestionResult) remarks(option int) (cells string) {
	if cost := q.rows()[option].Cost; cost != nil {
		cells = fmt.Sprint("\tcosts ", *cost)
	}
	if side := q.sideOf(option); side != "" {
		cells += "\tcounts as " + side
	}
	if fate := q.fate(option); fate != "" && q.Funds > 0 {
		cells += "\t" + fate
	}
	return cells
}

func (q QuestionResult) WriteText(w io.Writer) {
	if q.Asked != nil {
		fmt.Fprintf(w, "  %s\n", q.Asked.Sentence())
	}
	switch {
	case q.Stages != nil:
		q.stages.WriteText(w)
		fmt.Fprintln(w)
	case q.rule.Ranks():
		q.writeRanking(w)
	default:
		q.writeTotals(w)
	}
	if !q.onlyOrders() || q.LacksQuorum || q.ByLot {
		for _, line := range q.Verdict() {
			fmt.Fprintf(w, "  %s.\n", line)
		}
	}
}

func (q QuestionResult) writeTotals(w io.Writer) {
	display.Table(w, func(w io.Writer) {
		for i, o := range q.rows() {
			fmt.Fprintf(w, "  %s\t%s%s\n", o.Option, q.describe(o), q.remarks(i))
		}
	})
	if q.Steps != nil {
		fmt.Fprintln(w)
		q.writeMatrix(w, q.Steps, func(option, step int) any { return q.Options[option].Counts[step] })
	}
}

// describe gives an option's figures, in cells.
func (q QuestionResult) describe(o optionResult) string {
	switch {
	case q.rule.Kind == question.Pick:
		share := float64(o.total) / float64(max(q.weight, 1))
		return fmt.Sprintf("%*s\t%5.1f%%\t%s", len(fmt.Sprint(q.weight))+min(int(q.decimals), 1), o.Total, 100*share, display.Bar(share, 1))
	case q.rule.Kind == question.Quadratic:
		return o.signed()
	case o.Mean == nil:
		return "no answers"
	}
	cells := []string{fmt.Sprintf("mean %.2f", *o.Mean)}
	if o.Median != nil {
		cells = append(cells, fmt.Sprintf("median %g", *o.Median))
	} else if o.Variance != nil {
		cells = append(cells, fmt.Sprintf("variance %.2f\tstandard deviation %.2f", *o.Variance, math.Sqrt(*o.Variance)))
	}
	cells = append(cells, fmt.Sprint("total ", o.Total))
	if q.rule.Optional {
		cells = append(cells, fmt.Sprint("no answer ", Weighed(q.weight-min(q.weight, o.answered), q.decimals)))
	}
	return strings.Join(append(cells, display.Bar(*o.Mean, float64(q.rule.Max))), "\t")
}

func (q QuestionResult) writeRanking(w io.Writer) {
	display.Table(w, func(w io.Writer) {
		for _, i := range counting.First(q.outcome.Places, len(q.Options), nil).Winners { // which is all of them, by place
			o := q.Options[i]
			fmt.Fprintf(w, "  %d.\t%s\tBorda score %s%s\n", o.Place, o.Option, o.Total, q.remarks(i))
		}
	})
	method, first := "Schulze's method", q.firstPlaced()
	if q.rule.Kind == question.Borda {
		method = "Borda score"
	}
	switch {
	case !q.onlyOrders() || q.LacksQuorum || q.Winners == nil: // as in a group's results
	case len(first) > 1:
		fmt.Fprintf(w, "  By %s, %s tie for first place.\n", method, strings.Join(first, " and "))
	default:
		fmt.Fprintf(w, "  By %s, %s wins.\n", method, first[0])
	}
	if q.rule.Kind != question.Borda {
		q.writePairs(w)
	}
}

func (q QuestionResult) firstPlaced() (names []string) {
	for _, option := range q.outcome.Winners() {
		names = append(names, q.Options[option].Option)
	}
	return names
}

func (q QuestionResult) writePairs(w io.Writer) {
	fmt.Fprintln(w, "\n  Votes that placed the row above the column:")
	var names []string
	for _, o := range q.Options {
		names = append(names, fmt.Sprintf("%.12s", o.Option))
	}
	q.writeMatrix(w, names, func(option, other int) any {
		if option == other {
			return "-"
		}
		return q.Options[option].Beats[other]
	})
}

func (q QuestionResult) writeMatrix(w io.Writer, columns []string, entry func(option, column int) any) {
	display.Table(w, func(w io.Writer) {
		fmt.Fprintf(w, "  \t%s\n", strings.Join(columns, "\t"))
		for option, o := range q.Options {
			fmt.Fprint(w, "  ", o.Option)
			for column := range columns {
				fmt.Fprint(w, "\t", entry(option, column))
			}
			fmt.Fprintln(w)
		}
	})
}
