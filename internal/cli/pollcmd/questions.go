package pollcmd

import (
	"cmp"
	"errors"
	"math"
	"strings"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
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
	flags.StringVar(&p.For.Text, "for", "", "a motion's `wording` for a vote in favour (default For)")
	flags.StringVar(&p.Against.Text, "against", "", "its `wording` for a vote against (default Against)")
	flags.StringVar(&p.Abstain.Text, "abstain", "", "its `wording` for an abstention (default Abstain)")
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
	flags.StringVar(&p.MajorityOf, "majority-of", "", "`whom` that is a share of: voting, present (see --present) or roll (default voting)")
	flags.UintSliceVar(&p.points, "points", nil, "a Borda count's `points` for each place, such as 3,2,1")
	flags.UintSliceVar(&p.costs, "cost", nil, "an option's `cost`; repeat it for each")
	flags.Uint64Var(&p.MaxCost, "max-cost", 0, "the most that a voter's picks may cost in all")
	flags.Uint64Var(&p.Funds, "funds", 0, "what there is to spend: by falling total, each option wins whose cost still fits")
}

func (p *pollFlags) hasFlaggedQuestion() bool {
	return len(p.flagged.options) > 0 || len(p.flagged.Labels) > 0 || p.flagged.Kind != "" || p.flagged.Sides != (plan.Sides{})
}

func (p *pollFlags) flaggedQuestion(flags *pflag.FlagSet) (plan.Question, error) {
	q, costs := p.flagged.Question, p.flagged.costs
	q.Options = plan.Options(p.flagged.options...)
	if len(costs) > 0 && len(costs) != len(q.Options) {
		return q, command.Usagef("there are %s, and %s: give one --cost for each", display.Count(len(q.Options), "option"), display.Count(len(costs), "cost"))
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
	for _, name := range []string{"question", "min", "max", "score", "optional", "variance", "ties", "seats", "rule", "majority", "majority-of", "points", "cost", "max-cost", "funds"} {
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
		return command.Usagef("give the questions either in the file or with flags such as --option, not both")
	case len(plans) > 0 && stray != "":
		return command.Usagef("describe the questions either in the file or with flags such as --%s, not both", stray)
	case len(plans) == 0 && !byFlags:
		return command.Usagef("the poll has no question: give --option for each choice, or a file")
	case byFlags:
		q, err := p.flaggedQuestion(flags)
		if err != nil {
			return err
		}
		p.Questions = []plan.Question{q}
	}
	switch _, err := plan.Questions(p.Questions); {
	case errors.Is(err, counting.ErrUnnamedSides) && byFlags:
		return command.WithHint(command.UsageError{Err: err}, `in place of --option, give the likes of --for "Sell the hall" --against "Keep the hall"`)
	case errors.Is(err, counting.ErrUnnamedSides):
		return command.WithHint(command.UsageError{Err: err}, `in place of options:, write lines such as "for: Sell the hall" and "against: Keep the hall"`)
	case err != nil:
		return command.UsageError{Err: err}
	}
	return nil
}
