package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Kinds is indexed by the kinds' numbers in the API.
var Kinds = []string{"pick", "scale", "number", "budget", "quadratic", "ranking", "borda", "stv", "motion"}

// A Question is a question as its organiser writes it.
type Question struct {
	Text        string   `yaml:"text,omitempty" json:"text,omitempty"`
	Description string   `yaml:"description,omitempty" json:"description,omitempty"`
	Kind        string   `yaml:"kind,omitempty" json:"kind,omitempty"`
	Options     []Option `yaml:"options,omitempty" json:"options,omitempty"`
	Sides       `yaml:",inline"`
	// Min and Max are nil if unset, which is not the same as zero.
	Min      *uint32  `yaml:"min,omitempty" json:"min,omitempty"`
	Max      *uint32  `yaml:"max,omitempty" json:"max,omitempty"`
	Score    uint32   `yaml:"score,omitempty" json:"score,omitempty"`
	Labels   []string `yaml:"labels,omitempty" json:"labels,omitempty"`
	Optional bool     `yaml:"optional,omitempty" json:"optional,omitempty"`
	Variance bool     `yaml:"variance,omitempty" json:"variance,omitempty"`
	Ties     bool     `yaml:"ties,omitempty" json:"ties,omitempty"`
	// OnlyIf makes it optional too.
	OnlyIf []organising.OnlyIf `yaml:"only-if,omitempty" json:"only_if,omitempty"`

	Points     []uint32          `yaml:"points,omitempty,flow" json:"points,omitempty"`
	MaxCost    uint64            `yaml:"max-cost,omitempty" json:"max_cost,omitempty"`
	Categories map[string]Limits `yaml:"categories,omitempty" json:"categories,omitempty"`

	// The rest say who wins. Majority is for [count.ParseShare].
	Seats    uint32 `yaml:"seats,omitempty" json:"seats,omitempty"`
	Funds    uint64 `yaml:"funds,omitempty" json:"funds,omitempty"`
	Majority string `yaml:"majority,omitempty" json:"majority,omitempty"`
	// MajorityOf is "present", "roll", or else "voting".
	MajorityOf string `yaml:"majority-of,omitempty" json:"majority_of,omitempty"`
	Rule       string `yaml:"rule,omitempty" json:"rule,omitempty"`
}

// Questions returns the questions as the network takes them. It refuses what nobody means to ask.
func Questions(written []Question) ([]*api.Question, error) {
	questions := make([]*api.Question, len(written))
	for i, q := range written {
		var err error
		if questions[i], err = q.question(); err == nil {
			_, err = organising.Conditions(questions, i, q.OnlyIf)
		}
		if err != nil {
			return nil, fmt.Errorf("question %d %w", i+1, err)
		}
	}
	return questions, nil
}

func (p Question) kind() string {
	implied := "pick"
	if p.Score > 0 || len(p.Labels) > 0 {
		implied = "scale"
	}
	if p.Sides != (Sides{}) {
		implied = "motion"
	}
	return strings.ToLower(cmp.Or(p.Kind, implied))
}

func (p Question) question() (*api.Question, error) {
	name := p.kind()
	kind := slices.Index(Kinds, name)
	switch {
	case kind < 0:
		return nil, fmt.Errorf("is of the kind %q, which is none of %s", p.Kind, strings.Join(Kinds, ", "))
	case p.Score > 0 && (name != "scale" || p.Max != nil):
		return nil, fmt.Errorf("has a score, which stands for a scale with that max: give one or the other")
	}
	var err error
	if p.Options, err = p.options(); err != nil {
		return nil, err
	}
	q := &api.Question{
		Text: unfolded(p.Text), Description: strings.TrimSpace(p.Description), Kind: api.Question_Kind(kind), Labels: p.Labels,
		Optional: p.Optional || len(p.OnlyIf) > 0, Variance: p.Variance, Ties: p.Ties, Points: p.Points, MaxCost: p.MaxCost, Seats: p.Seats, Funds: p.Funds,
	}
	return q, cmp.Or(p.addOptions(q), p.addRange(q), p.addRule(q), p.addBase(q), checkChoice(q), organising.CheckScale(q))
}

// addRange fills in the least and the most that a voter gives.
func (p Question) addRange(q *api.Question) error {
	switch name := p.kind(); {
	case name == "pick" || name == "motion":
		q.Min = or(p.Min, 1)
		q.Max = or(p.Max, max(q.Min, 1))
		if p.MaxCost > 0 || len(p.Categories) > 0 { // which are limit enough
			q.Max = or(p.Max, uint32(len(p.Options)))
		}
		return nil
	case name == "stv":
		q.Min, q.Max = or(p.Min, 1), or(p.Max, uint32(question.MostPlaces(len(p.Options))))
		q.Seats = max(q.Seats, 1)
	case name == "borda" && len(p.Points) > 0:
		if q.Min = or(p.Min, 1); p.Max != nil && int(*p.Max) != len(p.Points) {
			return fmt.Errorf("has points for %d places, and a max of %d: leave the max out", len(p.Points), *p.Max)
		}
	case name == "borda" && or(p.Min, 0)+or(p.Max, 0) > 0:
		return errors.New("has voters rank only a few options, and so needs points for each place, such as [3, 2, 1]")
	case len(p.Labels) > 0 && p.Score == 0:
		q.Min = or(p.Min, organising.FirstStep(p.Labels))
		q.Max = or(p.Max, q.Min+uint32(len(p.Labels))-1)
	default:
		q.Min, q.Max = or(p.Min, 0), or(p.Max, p.Score)
	}
	if q.Max == 0 && !records.Question(q).Ranks() {
		return fmt.Errorf("is of the kind %s, which needs a max", p.kind())
	}
	return nil
}

func (p Question) addRule(q *api.Question) error {
	switch rule := count.Rule(strings.ToLower(p.Rule)); {
	case rule != "" && p.kind() != "stv":
		return errors.New("has a rule, which only the kind stv can")
	case rule == count.Meek:
		q.Rule = api.Question_RULE_MEEK
	case rule != "" && rule != count.Scottish:
		return fmt.Errorf("has the rule %q, which is neither %s nor %s", p.Rule, count.Scottish, count.Meek)
	}
	if p.Majority == "" {
		return nil
	}
	share, err := count.ParseShare(p.Majority)
	if err != nil {
		return fmt.Errorf("has a majority that cannot be read: %w", err)
	}
	q.Majority = new(api.Question_Majority)
	q.Majority.Numerator, q.Majority.Denominator = share.Fraction()
	return nil
}

func or[T any](given *T, otherwise T) T {
	if given == nil {
		return otherwise
	}
	return *given
}

// checkChoice refuses what the network would run, but nobody means to ask.
func checkChoice(q *api.Question) error {
	if q.Kind == api.Question_KIND_UNSPECIFIED && len(q.Options) == 1 && q.Min == 1 && !q.Optional {
		return fmt.Errorf("leaves no choice but %q: give each option separately, or a min of 0", q.Options[0])
	}
	if blank := slices.IndexFunc(q.Options, func(option string) bool { return organising.AsSeen(option) == "" }); blank >= 0 && len(q.Options) > 1 {
		return fmt.Errorf("needs a text for option %d", blank+1)
	}
	for what, names := range map[string][]string{"option": q.Options, "label": q.Labels} {
		seen := map[string]bool{}
		for _, name := range names {
			if name != "" && seen[organising.AsSeen(name)] {
				return fmt.Errorf("has the %s %q twice", what, name)
			}
			seen[organising.AsSeen(name)] = true
		}
	}
	return nil
}

// unfolded drops the line end that YAML puts after a folded text.
func unfolded(text string) string { return strings.TrimRight(text, "\n") }
