package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Kinds is indexed by the kinds' numbers in the API.
var Kinds = []string{"pick", "scale", "number", "budget", "quadratic", "ranking", "borda"}

// A Question is a question as its organiser writes it.
type Question struct {
	Text        string   `yaml:"text,omitempty" json:"text,omitempty"`
	Description string   `yaml:"description,omitempty" json:"description,omitempty"`
	Kind        string   `yaml:"kind,omitempty" json:"kind,omitempty"`
	Options     []string `yaml:"options,omitempty" json:"options,omitempty"`
	// Min and Max are nil if unset, which is not the same as zero.
	Min      *uint32  `yaml:"min,omitempty" json:"min,omitempty"`
	Max      *uint32  `yaml:"max,omitempty" json:"max,omitempty"`
	Score    uint32   `yaml:"score,omitempty" json:"score,omitempty"`
	Labels   []string `yaml:"labels,omitempty" json:"labels,omitempty"`
	Optional bool     `yaml:"optional,omitempty" json:"optional,omitempty"`
	Variance bool     `yaml:"variance,omitempty" json:"variance,omitempty"`
	Ties     bool     `yaml:"ties,omitempty" json:"ties,omitempty"`
}

// Questions returns the questions as the network takes them. It refuses what nobody means to ask.
func Questions(written []Question) ([]*api.Question, error) {
	questions := make([]*api.Question, len(written))
	for i, q := range written {
		var err error
		questions[i], err = q.question()
		if err != nil {
			return nil, fmt.Errorf("question %d %w", i+1, err)
		}
	}
	return questions, nil
}

func (p Question) question() (*api.Question, error) {
	implied := "pick"
	if p.Score > 0 || len(p.Labels) > 0 {
		implied = "scale"
	}
	name := strings.ToLower(cmp.Or(p.Kind, implied))
	kind := slices.Index(Kinds, name)
	switch {
	case kind < 0:
		return nil, fmt.Errorf("is of the kind %q, which is none of %s", p.Kind, strings.Join(Kinds, ", "))
	case p.Score > 0 && (name != "scale" || p.Max != nil):
		return nil, fmt.Errorf("has a score, which stands for a scale with that max: give one or the other")
	}
	q := &api.Question{
		Text: p.Text, Description: strings.TrimSpace(p.Description), Kind: api.Question_Kind(kind), Options: p.Options, Labels: p.Labels,
		Optional: p.Optional, Variance: p.Variance, Ties: p.Ties,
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
