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
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// kindNames is indexed by the kinds' numbers in the API.
var kindNames = []string{"pick", "scale", "number", "budget", "quadratic", "ranking", "borda"}

// A questionPlan is a question as its organiser writes it.
type questionPlan struct {
	Text        string   `yaml:"text"`
	Description string   `yaml:"description"`
	Kind        string   `yaml:"kind"`
	Options     []string `yaml:"options"`
	// Min, Max and Variance are nil if unset, which is not the same as zero.
	Min      *uint32  `yaml:"min"`
	Max      *uint32  `yaml:"max"`
	Score    uint32   `yaml:"score"`
	Labels   []string `yaml:"labels"`
	Optional bool     `yaml:"optional"`
	Variance *bool    `yaml:"variance"`
	Ties     bool     `yaml:"ties"`
}

func (p *questionPlan) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&p.Text, "question", "", "the question (default the title)")
	flags.StringVar(&p.Kind, "kind", "", "how it is answered: "+strings.Join(kindNames, ", ")+" (default pick)")
	flags.StringArrayVar(&p.Options, "option", nil, "one of the question's options; repeat it for each")
	p.Min = flags.Uint32("min", 0, "the fewest picks (default 1; 0 allows a blank vote), the lowest value, or the least of a budget to spend")
	p.Max = flags.Uint32("max", 0, "the most picks (default 1), the highest value, the budget, or the credits")
	flags.Uint32Var(&p.Score, "score", 0, "have voters score every option from 0 to this: short for --kind scale --max")
	flags.StringArrayVar(&p.Labels, "label", nil, "the name of a scale's step; repeat it for each, from the lowest")
	flags.BoolVar(&p.Optional, "optional", false, `let a scale or a number be answered with "none"`)
	p.Variance = flags.Bool("variance", true, "give a number's variance as well as its mean")
	flags.BoolVar(&p.Ties, "ties", false, "let a ranking have ties, and leave options out")
}

// questions returns the file's questions, or else the one from the flags.
func (p *plan) questions(flags *pflag.FlagSet) ([]*api.Question, error) {
	plans, flagged := p.Questions, p.flagged
	byFlags := len(flagged.Options) > 0 || len(flagged.Labels) > 0 || flagged.Kind != ""
	switch {
	case len(plans) > 0 && byFlags:
		return nil, usagef("give the questions either in the file or with --option, not both")
	case len(plans) == 0 && !byFlags:
		return nil, usagef("the poll has no question: give --option for each choice, or a file")
	case byFlags:
		if !flags.Changed("min") {
			flagged.Min = nil
		}
		if !flags.Changed("max") {
			flagged.Max = nil
		}
		if !flags.Changed("variance") {
			flagged.Variance = nil
		}
		flagged.Text = cmp.Or(flagged.Text, p.Title)
		plans = []questionPlan{flagged}
	}
	questions := make([]*api.Question, len(plans))
	for i, plan := range plans {
		var err error
		if questions[i], err = plan.question(); err != nil {
			return nil, usagef("question %d %v", i+1, err)
		}
	}
	return questions, nil
}

func (p questionPlan) question() (*api.Question, error) {
	implied := "pick"
	if p.Score > 0 || len(p.Labels) > 0 {
		implied = "scale"
	}
	name := strings.ToLower(cmp.Or(p.Kind, implied))
	kind := slices.Index(kindNames, name)
	switch {
	case kind < 0:
		return nil, fmt.Errorf("is of the kind %q, which is none of %s", p.Kind, strings.Join(kindNames, ", "))
	case p.Score > 0 && (name != "scale" || p.Max != nil):
		return nil, fmt.Errorf("has a score, which stands for a scale with that max: give one or the other")
	}
	q := &api.Question{
		Text: p.Text, Description: strings.TrimSpace(p.Description), Kind: api.Question_Kind(kind), Options: p.Options, Labels: p.Labels,
		Optional: p.Optional, Variance: or(p.Variance, name == "number"), Ties: p.Ties,
	}
	switch {
	case name == "pick":
		q.Min = or(p.Min, 1)
		q.Max = or(p.Max, max(q.Min, 1))
	case len(p.Labels) > 0 && p.Score == 0:
		q.Min = or(p.Min, 1)
		q.Max = or(p.Max, q.Min+uint32(len(p.Labels))-1)
	default:
		q.Min, q.Max = or(p.Min, 0), or(p.Max, p.Score)
	}
	if q.Max == 0 && name != "pick" && !records.Question(q).Ranks() {
		return nil, fmt.Errorf("is of the kind %s, which needs a max", name)
	}
	return q, checkChoice(q)
}

func or[T any](given *T, otherwise T) T {
	if given == nil {
		return otherwise
	}
	return *given
}

// checkChoice refuses what the network would run, but nobody means to ask.
func checkChoice(q *api.Question) error {
	if q.Kind == api.Question_KIND_UNSPECIFIED && len(q.Options) == 1 && q.Min == 1 {
		return fmt.Errorf("leaves no choice but %q: give each option separately, or a min of 0", q.Options[0])
	}
	for what, names := range map[string][]string{"option": q.Options, "label": q.Labels} {
		for i, name := range names {
			if name != "" && slices.Contains(names[:i], name) {
				return fmt.Errorf("has the %s %q twice", what, name)
			}
		}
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

	rule question.Question
}

func newQuestionViews(spec *api.JobSpec) (views []questionView) {
	for _, q := range spec.GetQuestions() {
		rule := records.Question(q)
		v := questionView{
			Text: plain(q.GetText()), Description: plain(strings.ReplaceAll(q.GetDescription(), "\n", " ")), Kind: "unknown",
			Options: make([]string, rule.Options), Min: rule.Min, Max: rule.Max, Optional: rule.Optional, Ties: rule.Ties, rule: rule,
		}
		if int(rule.Kind) < len(kindNames) {
			v.Kind = kindNames[rule.Kind]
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
