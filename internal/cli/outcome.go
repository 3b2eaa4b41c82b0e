package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

type groupResult struct {
	Group     string           `json:"group"`
	Ballots   uint32           `json:"ballots"`
	Weight    uint64           `json:"weight"`
	Withheld  bool             `json:"withheld"`
	Questions []questionResult `json:"questions,omitempty"`
}

type questionResult struct {
	Text string `json:"text"`
	Kind string `json:"kind"`
	// Steps names the entries of a scale's counts.
	Steps   []string       `json:"steps,omitempty"`
	Options []optionResult `json:"options"`
	// Blank is nil unless the question allows blank votes and the tally shows them.
	Blank   *uint64  `json:"blank,omitempty"`
	Winners []string `json:"winners,omitempty"`

	rule    question.Question
	outcome client.QuestionResult
	weight  uint64
}

// An optionResult has only the figures that its kind of question gives.
type optionResult struct {
	Option   string   `json:"option"`
	Total    int64    `json:"total"`
	Answered *uint64  `json:"answered,omitempty"`
	Mean     *float64 `json:"mean,omitempty"`
	Median   *float64 `json:"median,omitempty"`
	Variance *float64 `json:"variance,omitempty"`
	Counts   []uint64 `json:"counts,omitempty"`
	Place    int      `json:"place,omitempty"`
	// Beats has the weight that placed this option above each one.
	Beats []uint64 `json:"beats,omitempty"`
}

// newQuestionResults lays out the results of voters who have the given weight between them.
func newQuestionResults(questions []questionView, outcomes []client.QuestionResult, weight uint64) (results []questionResult) {
	for i, o := range outcomes {
		q := questions[i]
		result := questionResult{Text: q.Text, Kind: q.Kind, rule: q.rule, outcome: o, weight: weight}
		for option := range q.Options {
			result.Options = append(result.Options, newOptionResult(q, o, option))
		}
		for _, winner := range o.Winners() {
			result.Winners = append(result.Winners, q.Options[winner])
		}
		for value := q.Min; value <= q.Max && q.rule.Kind == question.Scale; value++ {
			result.Steps = append(result.Steps, q.nameOf(value))
		}
		if q.rule.Kind == question.Pick && (q.Optional || (q.Min == 0 && q.Max == 1)) {
			result.Blank = &o.Blank
		}
		results = append(results, result)
	}
	return results
}

func newOptionResult(q questionView, o client.QuestionResult, option int) optionResult {
	r := optionResult{Option: q.Options[option], Total: o.Totals[option]}
	if o.Places != nil {
		r.Place = o.Places[option]
	}
	if o.Beats != nil {
		r.Beats = o.Beats[option]
	}
	if o.Values == nil {
		return r
	}
	values := &o.Values[option]
	r.Answered, r.Counts = &values.Answered, values.Counts
	if values.Answered > 0 {
		r.Mean = &values.Mean
		if q.rule.Kind == question.Scale {
			r.Median, r.Variance = &values.Median, &values.Variance
		} else if q.rule.Variance {
			r.Variance = &values.Variance
		}
	}
	return r
}

// rows lists the options, and then the blank votes as if they were one.
func (q questionResult) rows() []optionResult {
	if q.Blank == nil {
		return q.Options
	}
	return append(slices.Clip(q.Options), optionResult{Option: "(blank)", Total: int64(*q.Blank)})
}

func (q questionResult) writeText(w io.Writer) {
	if q.rule.Ranks() {
		q.writeRanking(w)
		return
	}
	table(w, func(w io.Writer) {
		for _, o := range q.rows() {
			fmt.Fprintf(w, "  %s\t%s\n", o.Option, q.describe(o))
		}
	})
	if q.Steps != nil {
		fmt.Fprintln(w)
		q.writeMatrix(w, q.Steps, func(option, step int) any { return q.Options[option].Counts[step] })
	}
}

// describe gives an option's figures, in cells.
func (q questionResult) describe(o optionResult) string {
	switch {
	case q.rule.Kind == question.Pick:
		share := float64(o.Total) / float64(max(q.weight, 1))
		return fmt.Sprintf("%*d\t%5.1f%%\t%s", len(fmt.Sprint(q.weight)), o.Total, 100*share, bar(share, 1))
	case q.rule.Kind == question.Quadratic:
		return fmt.Sprintf("%+d", o.Total)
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
		cells = append(cells, fmt.Sprint("no answer ", q.weight-min(q.weight, *o.Answered)))
	}
	return strings.Join(append(cells, bar(*o.Mean, float64(q.rule.Max))), "\t")
}

func (q questionResult) writeRanking(w io.Writer) {
	table(w, func(w io.Writer) {
		byPlace := func(a, b optionResult) int { return cmp.Compare(a.Place, b.Place) }
		for _, o := range slices.SortedStableFunc(slices.Values(q.Options), byPlace) {
			fmt.Fprintf(w, "  %d.\t%s\tBorda score %d\n", o.Place, o.Option, o.Total)
		}
	})
	method, outcome := "Schulze's method", q.Winners[0]+" wins"
	if q.rule.Kind == question.Borda {
		method = "Borda score"
	}
	if len(q.Winners) > 1 {
		outcome = strings.Join(q.Winners, " and ") + " tie for first place"
	}
	fmt.Fprintf(w, "  By %s, %s.\n", method, outcome)
	if q.rule.Kind != question.Borda {
		q.writePairs(w)
	}
}

func (q questionResult) writePairs(w io.Writer) {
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

func (q questionResult) writeMatrix(w io.Writer, columns []string, entry func(option, column int) any) {
	table(w, func(w io.Writer) {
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
