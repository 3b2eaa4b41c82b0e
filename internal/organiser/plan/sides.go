package plan

import (
	"errors"

	"github.com/quorumglass/quorumglass/internal/count"
)

// Sides has a motion's own wording, by name, so that no option can count as another side than it was meant for.
type Sides struct {
	For     Option `yaml:"for,omitempty" json:"for,omitzero"`
	Against Option `yaml:"against,omitempty" json:"against,omitzero"`
	Abstain Option `yaml:"abstain,omitempty" json:"abstain,omitzero"`
}

// options has a motion's in the order in which they count.
func (p Question) options() ([]Option, error) {
	if p.kind() != "motion" {
		if p.Sides != (Sides{}) {
			return nil, errors.New("has for, against or abstain, which only a motion can")
		}
		return p.Options, nil
	}
	var listed []string
	for _, option := range p.Options {
		listed = append(listed, option.Text)
	}
	texts, err := count.MotionOptions(listed, [3]string{p.For.Text, p.Against.Text, p.Abstain.Text})
	if err != nil || listed != nil {
		return p.Options, err
	}
	options := []Option{p.For, p.Against, p.Abstain}
	for side := range options {
		options[side].Text = texts[side]
	}
	return options, nil
}

// withNamedSides is for a question that was requested, whose options are in the order in which they counted.
func (p Question) withNamedSides() Question {
	if p.kind() != "motion" || len(p.Options) != len(count.Sides) {
		return p
	}
	for side, worded := range []*Option{&p.For, &p.Against, &p.Abstain} {
		if p.Options[side] != (Option{Text: count.Sides[side]}) {
			*worded = p.Options[side]
		}
	}
	p.Options = nil
	return p
}
