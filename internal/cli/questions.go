package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// questionFlags is a question as flags give it.
type questionFlags struct {
	plan.Question
	options       []string
	costs, points []uint
}

func addQuestionFlags(flags *pflag.FlagSet, p *questionFlags) {
	flags.StringVar(&p.Text, "question", "", "the question (default the title)")
	flags.StringVar(&p.Kind, "kind", "", "how it is answered: "+strings.Join(plan.Kinds, ", ")+" (default pick)")
	flags.StringArrayVar(&p.options, "option", nil, "one of the question's options; repeat it for each")
	p.Min = flags.Uint32("min", 0, "the fewest picks (default 1; 0 allows a blank vote), the lowest value, or the least of a budget to spend")
	p.Max = flags.Uint32("max", 0, "the most picks (default 1), the highest value, the budget, or the credits")
	flags.Uint32Var(&p.Score, "score", 0, "have voters score every option from 0 to this: short for --kind scale --max")
	flags.StringArrayVar(&p.Labels, "label", nil, "the name of a scale's step; repeat it for each, from the lowest")
	// Lets voters leave a question out. Off, so that a mean is of all who voted. Turn it on if some cannot answer.
	// Its gain was not measured (journal/slots-and-questions.md).
	flags.BoolVar(&p.Optional, "optional", false, `let a pick, a scale or a number be answered with "none"`)
	// Shows how widely the numbers are spread. Off, because among few voters the total and the variance give
	// their numbers away. Turn it on if the spread matters, and many will vote (journal/safe-defaults.md).
	flags.BoolVar(&p.Variance, "variance", false, "give a number's variance as well as its mean")
	// Lets voters rank options alike. Off, because it takes twice the slots: 16 options with ties make a ballot of
	// 41 KB, as 23 do without (journal/slots-and-questions.md). Turn it on if voters may not know every option.
	// Its gain was not measured.
	flags.BoolVar(&p.Ties, "ties", false, "let a ranking have ties, and leave options out")
	flags.Uint32Var(&p.Seats, "seats", 0, "how many options win")
	flags.StringVar(&p.Rule, "rule", "", "how a transferable vote is counted: scottish or meek (default scottish)")
	flags.StringVar(&p.Majority, "majority", "", "the `share` that carries a motion, such as 2/3 or 75% (default over half)")
	flags.UintSliceVar(&p.points, "points", nil, "a Borda count's `points` for each place, such as 3,2,1")
	flags.UintSliceVar(&p.costs, "cost", nil, "an option's `cost`; repeat it for each")
	flags.Uint64Var(&p.MaxCost, "max-cost", 0, "the most that a voter's picks may cost in all")
	flags.Uint64Var(&p.Funds, "funds", 0, "what there is to spend: by falling total, each option wins whose cost still fits")
}

func (p *pollFlags) hasFlaggedQuestion() bool {
	return len(p.flagged.options) > 0 || len(p.flagged.Labels) > 0 || p.flagged.Kind != ""
}

func (p *pollFlags) flaggedQuestion(flags *pflag.FlagSet) (plan.Question, error) {
	q, costs := p.flagged.Question, p.flagged.costs
	q.Options = plan.Options(p.flagged.options...)
	if len(costs) > 0 && len(costs) != len(q.Options) {
		return q, usagef("there are %s, and %s: give one --cost for each", count(len(q.Options), "option"), count(len(costs), "cost"))
	}
	for i, cost := range costs {
		q.Options[i].Cost = new(uint64(cost))
	}
	for _, points := range p.flagged.points {
		q.Points = append(q.Points, uint32(min(points, math.MaxUint32))) // which is refused as too many
	}
	if !flags.Changed("min") {
		q.Min = nil
	}
	if !flags.Changed("max") {
		q.Max = nil
	}
	q.Text = cmp.Or(q.Text, p.Title)
	return q, nil
}

// questionFlagIn names a flag that was given, and that describes a question but does not make one by itself.
func questionFlagIn(flags *pflag.FlagSet) string {
	for _, name := range []string{"question", "min", "max", "score", "optional", "variance", "ties", "seats", "rule", "majority", "points", "cost", "max-cost", "funds"} {
		if flags.Changed(name) {
			return name
		}
	}
	return ""
}

// settleQuestions keeps the file's questions, or else takes the one from the flags.
func (p *pollFlags) settleQuestions(flags *pflag.FlagSet) error {
	plans, byFlags := p.Questions, p.hasFlaggedQuestion()
	stray := questionFlagIn(flags)
	switch {
	case len(plans) > 0 && byFlags:
		return usagef("give the questions either in the file or with --option, not both")
	case len(plans) > 0 && stray != "":
		return usagef("describe the questions either in the file or with flags such as --%s, not both", stray)
	case len(plans) == 0 && !byFlags:
		return usagef("the poll has no question: give --option for each choice, or a file")
	case byFlags:
		q, err := p.flaggedQuestion(flags)
		if err != nil {
			return err
		}
		p.Questions = []plan.Question{q}
	}
	if _, err := plan.Questions(p.Questions); err != nil {
		return usageError{err}
	}
	return nil
}

// A questionView is a question as voters are shown it.
type questionView struct {
	Text        string   `json:"text"`
	Description string   `json:"description,omitempty"`
	Kind        string   `json:"kind"`
	Options     []string `json:"options"`
	Min         int      `json:"min"`
	Max         int      `json:"max"`
	Labels      []string `json:"labels,omitempty"`
	Optional    bool     `json:"optional,omitempty"`
	Ties        bool     `json:"ties,omitempty"`

	Points     []uint32               `json:"points,omitempty"`
	MaxCost    uint64                 `json:"max_cost,omitempty"`
	Categories map[string]plan.Limits `json:"categories,omitempty"`
	Seats      uint32                 `json:"seats,omitempty"`
	Funds      uint64                 `json:"funds,omitempty"`
	Majority   string                 `json:"majority,omitempty"`
	Rule       string                 `json:"rule,omitempty"`
	// Details has every option, if any has more than its text.
	Details []optionView `json:"details,omitempty"`

	rule     question.Question
	decimals counting.Decimals
}

// An optionView is always written as a map.
type optionView plan.Option

// details fetches a poll's, or says why it cannot. The poll can be read without them.
func (s *session) details(ctx context.Context, c *client.Client, job *api.Job) *api.Details {
	details, err := c.Details(ctx, job)
	if err != nil {
		s.warn("the options' descriptions and links could not be had: %v", err)
		return nil
	}
	return details
}

func newQuestionViews(spec *api.JobSpec) []questionView { return describeQuestions(spec, nil) }

func describeQuestions(spec *api.JobSpec, details *api.Details) (views []questionView) {
	written := plan.Written(spec, details)
	for n, rule := range records.Questions(spec) {
		q, p := spec.Questions[n], written[n]
		v := questionView{
			Text: plain(q.GetText()), Description: oneLine(q.GetDescription()), Kind: p.Kind,
			Options: make([]string, rule.Options), Min: rule.Min, Max: rule.Max, Optional: rule.Optional, Ties: rule.Ties,
			Points: p.Points, MaxCost: p.MaxCost, Categories: p.Categories, Seats: p.Seats, Funds: p.Funds, Majority: p.Majority, Rule: p.Rule,
			rule: rule, decimals: counting.Decimals(spec.WeightDecimals),
		}
		if !slices.Equal(p.Options, plan.Options(q.Options...)) {
			for _, option := range p.Options {
				v.Details = append(v.Details, optionView(option))
			}
		}
		for i, option := range q.GetOptions() {
			v.Options[i] = plain(option)
		}
		for _, label := range q.GetLabels() {
			v.Labels = append(v.Labels, plain(label))
		}
		views = append(views, v)
	}
	return views
}

func oneLine(text string) string { return plain(strings.ReplaceAll(text, "\n", " ")) }

// nameOf returns a value with its label, if it has one.
func (q questionView) nameOf(value int) string {
	if step := value - q.Min; step >= 0 && step < len(q.Labels) && q.Labels[step] != "" {
		return fmt.Sprintf("%d (%s)", value, q.Labels[step])
	}
	return fmt.Sprint(value)
}

func writeQuestions(w io.Writer, questions []questionView) {
	for _, q := range questions {
		fmt.Fprintf(w, "\n%s (%s)\n", q.Text, q.instruction())
		if q.Description != "" {
			fmt.Fprintf(w, "  %s\n", q.Description)
		}
		for i, option := range q.Options {
			if option != "" || len(q.Options) > 1 {
				fmt.Fprintf(w, "  %d. %s\n", i+1, option)
			}
			if q.Details != nil {
				q.Details[i].writeText(w)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(q.Categories)) {
			fmt.Fprintf(w, "  In %s: %s\n", plain(name), describeLimits(q.Categories[name]))
		}
		var steps []string
		for i := range q.Labels {
			steps = append(steps, q.nameOf(q.Min+i))
		}
		if steps != nil {
			fmt.Fprintf(w, "  The scale: %s\n", strings.Join(steps, ", "))
		}
	}
}

func (o optionView) writeText(w io.Writer) {
	var facts []string
	if o.Cost != nil {
		facts = append(facts, fmt.Sprint("costs ", *o.Cost))
	}
	if o.Category != "" {
		facts = append(facts, "in "+o.Category)
	}
	for _, line := range []string{strings.Join(facts, ", "), o.Description, o.Link} {
		if line != "" {
			fmt.Fprintf(w, "       %s\n", oneLine(line))
		}
	}
}

func describeLimits(l plan.Limits) string {
	text := "pick any"
	if l.Max != nil {
		text = "pick " + between(int(l.Min), int(*l.Max))
	} else if l.Min > 0 {
		text = fmt.Sprint("pick at least ", l.Min)
	}
	if l.MaxCost != nil && *l.MaxCost > 0 {
		text += fmt.Sprintf(", costing at most %d in all", *l.MaxCost)
	}
	return text
}

func between(least, most int) string {
	switch least {
	case most:
		return fmt.Sprint(most)
	case 0:
		return fmt.Sprint("at most ", most)
	}
	return fmt.Sprintf("%d to %d", least, most)
}

func (q questionView) instruction() string {
	amount := between(q.Min, q.Max)
	picks := describeLimits(plan.Limits{Min: uint32(q.Min), Max: new(uint32(q.Max)), MaxCost: &q.MaxCost})
	switch kind := q.rule.Kind; {
	case kind == question.Pick && q.Optional:
		return picks + ", or " + blankAnswer
	case kind == question.Pick:
		return picks
	case kind == question.STV:
		return fmt.Sprintf("list %s in order, the best first, to fill %s", amount, count(max(q.Seats, 1), "seat"))
	case q.Points != nil:
		return fmt.Sprintf("list %s in order, the best first, for the points %v", between(q.Min, len(q.Points)), q.Points)
	case kind == question.Budget:
		return fmt.Sprintf("share out %s points", amount)
	case kind == question.Quadratic:
		return fmt.Sprintf("vote for or against each with %d credits; n votes cost n times n", q.Max)
	case q.Ties:
		return "list them in order, the best first; join ties with =, and those left out come last"
	case q.rule.Ranks():
		return "list them all in order, the best first"
	}
	verb := "give a number"
	if len(q.Options) > 1 && q.rule.Kind == question.Scale {
		verb = "score each"
	} else if len(q.Options) > 1 {
		verb = "give each a number"
	}
	if q.Optional {
		return fmt.Sprintf("%s from %d to %d, or %s", verb, q.Min, q.Max, blankAnswer)
	}
	return fmt.Sprintf("%s from %d to %d", verb, q.Min, q.Max)
}
