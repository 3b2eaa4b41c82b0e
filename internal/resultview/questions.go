package resultview

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Question is a question as voters are shown it.
type Question struct {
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
	OnlyIf     []organising.OnlyIf    `json:"only_if,omitempty"`
	// Details has every option, if any has more than its text.
	Details []optionView `json:"details,omitempty"`

	Shape    question.Question `json:"-"`
	decimals counting.Decimals
}

// An optionView is always written as a map.
type optionView plan.Option

func Questions(spec *api.JobSpec) []Question { return DescribeQuestions(spec, nil) }

func DescribeQuestions(spec *api.JobSpec, details *api.Details) (views []Question) {
	written := plan.Written(spec, details)
	for n, rule := range records.Questions(spec) {
		q, p := spec.Questions[n], written[n]
		v := Question{
			Text: display.Plain(q.GetText()), Description: oneLine(q.GetDescription()), Kind: p.Kind,
			Options: make([]string, rule.Options), Min: rule.Min, Max: rule.Max, Optional: rule.Optional, Ties: rule.Ties,
			Points: p.Points, MaxCost: p.MaxCost, Categories: p.Categories, Seats: p.Seats, Funds: p.Funds, Majority: p.Majority, Rule: p.Rule, OnlyIf: p.OnlyIf,
			Shape: rule, decimals: counting.Decimals(spec.WeightDecimals),
		}
		if !slices.Equal(p.Options, plan.Options(q.Options...)) {
			for _, option := range p.Options {
				v.Details = append(v.Details, optionView(option))
			}
		}
		for i, option := range q.GetOptions() {
			v.Options[i] = display.Plain(option)
		}
		for _, label := range q.GetLabels() {
			v.Labels = append(v.Labels, display.Plain(label))
		}
		views = append(views, v)
	}
	return views
}

func oneLine(text string) string { return display.Plain(strings.ReplaceAll(text, "\n", " ")) }

// NameOf returns a value with its label, if it has one that says more.
func (q Question) NameOf(value int) string {
	if step := value - q.Min; step >= 0 && step < len(q.Labels) && q.Labels[step] != "" && q.Labels[step] != fmt.Sprint(value) {
		return fmt.Sprintf("%d (%s)", value, q.Labels[step])
	}
	return fmt.Sprint(value)
}

func WriteQuestions(w io.Writer, questions []Question) {
	for _, q := range questions {
		fmt.Fprintf(w, "\n%s (%s)\n", q.Text, q.instruction())
		if q.Description != "" {
			fmt.Fprintf(w, "  %s\n", q.Description)
		}
		for _, skip := range q.OnlyIf {
			fmt.Fprintf(w, "  Answer only if %s, and otherwise give none.\n", display.Plain(skip.String()))
		}
		for i, option := range q.Options {
			if q.Kind == "motion" && i < len(counting.Sides) && option != counting.Sides[i] {
				option = counting.Sides[i] + ": " + option
			}
			if option != "" || len(q.Options) > 1 {
				fmt.Fprintf(w, "  %d. %s\n", i+1, option)
			}
			if q.Details != nil {
				q.Details[i].WriteText(w)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(q.Categories)) {
			fmt.Fprintf(w, "  In %s: %s\n", display.Plain(name), describeLimits(q.Categories[name]))
		}
		var steps []string
		for i := range q.Labels {
			steps = append(steps, q.NameOf(q.Min+i))
		}
		if steps != nil {
			fmt.Fprintf(w, "  The scale: %s\n", strings.Join(steps, ", "))
		}
	}
}

func (o optionView) WriteText(w io.Writer) {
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
		text = "pick " + Between(int(l.Min), int(*l.Max))
	} else if l.Min > 0 {
		text = fmt.Sprint("pick at least ", l.Min)
	}
	if l.MaxCost != nil && *l.MaxCost > 0 {
		text += fmt.Sprintf(", costing at most %d in all", *l.MaxCost)
	}
	return text
}

func Between(least, most int) string {
	switch least {
	case most:
		return fmt.Sprint(most)
	case 0:
		return fmt.Sprint("at most ", most)
	}
	return fmt.Sprintf("%d to %d", least, most)
}

func (q Question) instruction() string {
	amount := Between(q.Min, q.Max)
	picks := describeLimits(plan.Limits{Min: uint32(q.Min), Max: new(uint32(q.Max)), MaxCost: &q.MaxCost})
	switch kind := q.Shape.Kind; {
	case kind == question.Pick && q.Optional:
		return picks + ", or " + BlankAnswer
	case kind == question.Pick:
		return picks
	case kind == question.STV:
		return fmt.Sprintf("list %s in order, the best first, to fill %s", amount, display.Count(max(q.Seats, 1), "seat"))
	case q.Points != nil:
		return fmt.Sprintf("list %s in order, the best first, for the points %v", Between(q.Min, len(q.Points)), q.Points)
	case kind == question.Budget:
		return fmt.Sprintf("share out %s points", amount)
	case kind == question.Quadratic:
		return fmt.Sprintf("vote for or against each with %d credits; n votes cost n times n", q.Max)
	case q.Ties:
		return "list them in order, the best first; join ties with =, and those left out come last"
	case q.Shape.Ranks():
		return "list them all in order, the best first"
	}
	verb := "give a number"
	if len(q.Options) > 1 && q.Shape.Kind == question.Scale {
		verb = "score each"
	} else if len(q.Options) > 1 {
		verb = "give each a number"
	}
	if q.Optional {
		return fmt.Sprintf("%s from %d to %d, or %s", verb, q.Min, q.Max, BlankAnswer)
	}
	return fmt.Sprintf("%s from %d to %d", verb, q.Min, q.Max)
}

// BlankAnswer picks nothing, or gives no answer, unless an option or a label has that very name. Then it takes a # before it.
const BlankAnswer = "none"

// MayLeaveOut reports whether the question is a ranking that need not have every option.
func (q Question) MayLeaveOut() bool { return q.Ties || q.Shape.Places() > 0 }
