package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func addQuestionFlags(flags *pflag.FlagSet, p *plan.Question) {
	flags.StringVar(&p.Text, "question", "", "the question (default the title)")
	flags.StringVar(&p.Kind, "kind", "", "how it is answered: "+strings.Join(plan.Kinds, ", ")+" (default pick)")
	flags.StringArrayVar(&p.Options, "option", nil, "one of the question's options; repeat it for each")
	p.Min = flags.Uint32("min", 0, "the fewest picks (default 1; 0 allows a blank vote), the lowest value, or the least of a budget to spend")
	p.Max = flags.Uint32("max", 0, "the most picks (default 1), the highest value, the budget, or the credits")
	flags.Uint32Var(&p.Score, "score", 0, "have voters score every option from 0 to this: short for --kind scale --max")
	flags.StringArrayVar(&p.Labels, "label", nil, "the name of a scale's step; repeat it for each, from the lowest")
	// Lets voters leave a question out. Off, so that a mean is of all who voted. Turn it on if some cannot answer.
	// Its gain was not measured (journal/slots-and-questions.md).
	flags.BoolVar(&p.Optional, "optional", false, `let a scale or a number be answered with "none"`)
	// Shows how widely the numbers are spread. Off, because among few voters the total and the variance give
	// their numbers away. Turn it on if the spread matters, and many will vote (journal/safe-defaults.md).
	flags.BoolVar(&p.Variance, "variance", false, "give a number's variance as well as its mean")
	// Lets voters rank options alike. Off, because it takes twice the slots: 16 options with ties make a ballot of
	// 41 KB, as 23 do without (journal/slots-and-questions.md). Turn it on if voters may not know every option.
	// Its gain was not measured.
	flags.BoolVar(&p.Ties, "ties", false, "let a ranking have ties, and leave options out")
}

func (p *pollFlags) hasFlaggedQuestion() bool {
	return len(p.flagged.Options) > 0 || len(p.flagged.Labels) > 0 || p.flagged.Kind != ""
}

func (p *pollFlags) flaggedQuestion(flags *pflag.FlagSet) plan.Question {
	q := p.flagged
	if !flags.Changed("min") {
		q.Min = nil
	}
	if !flags.Changed("max") {
		q.Max = nil
	}
	q.Text = cmp.Or(q.Text, p.Title)
	return q
}

// questions returns the file's questions, or else the one from the flags.
func (p *pollFlags) questions(flags *pflag.FlagSet) ([]*api.Question, error) {
	plans, byFlags := p.Questions, p.hasFlaggedQuestion()
	ofAQuestion := []string{"question", "min", "max", "score", "optional", "variance", "ties"}
	stray := slices.IndexFunc(ofAQuestion, flags.Changed)
	switch {
	case len(plans) > 0 && byFlags:
		return nil, usagef("give the questions either in the file or with --option, not both")
	case len(plans) > 0 && stray >= 0:
		return nil, usagef("describe the questions either in the file or with flags such as --%s, not both", ofAQuestion[stray])
	case len(plans) == 0 && !byFlags:
		return nil, usagef("the poll has no question: give --option for each choice, or a file")
	case byFlags:
		plans = []plan.Question{p.flaggedQuestion(flags)}
	}
	questions, err := plan.Questions(plans)
	if err != nil {
		return nil, usageError{err}
	}
	return questions, nil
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

	rule question.Question
}

func newQuestionViews(spec *api.JobSpec) (views []questionView) {
	for n, rule := range records.Questions(spec) {
		q := spec.Questions[n]
		v := questionView{
			Text: plain(q.GetText()), Description: plain(strings.ReplaceAll(q.GetDescription(), "\n", " ")), Kind: "unknown",
			Options: make([]string, rule.Options), Min: rule.Min, Max: rule.Max, Optional: rule.Optional, Ties: rule.Ties, rule: rule,
		}
		if q.GetKind() == api.Question_KIND_MOTION {
			v.Kind = "motion" // its rule is a pick's
		} else if int(rule.Kind) < len(plan.Kinds) {
			v.Kind = plan.Kinds[rule.Kind]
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

func (q questionView) instruction() string {
	amount := fmt.Sprintf("%d to %d", q.Min, q.Max)
	if q.Min == q.Max {
		amount = fmt.Sprint(q.Max)
	} else if q.Min == 0 {
		amount = fmt.Sprint("at most ", q.Max)
	}
	switch kind := q.rule.Kind; {
	case kind == question.Pick:
		return "pick " + amount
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
