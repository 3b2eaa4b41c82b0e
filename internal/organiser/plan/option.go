package plan

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/organiser/picture"
)

// An Option is written as its text alone, or as a map.
type Option struct {
	Text        string      `yaml:"text" json:"text"`
	Description string      `yaml:"description,omitempty" json:"description,omitempty"`
	Link        string      `yaml:"link,omitempty" json:"link,omitempty"`
	Picture     picture.URL `yaml:"picture,omitempty" json:"picture,omitempty"`
	// Cost is nil if unset, which is not the same as free.
	Cost     *uint64 `yaml:"cost,omitempty" json:"cost,omitempty"`
	Category string  `yaml:"category,omitempty" json:"category,omitempty"`
}

// Options returns options that have only these texts.
func Options(texts ...string) (options []Option) {
	for _, text := range texts {
		options = append(options, Option{Text: text})
	}
	return options
}

// optionMap is an Option without its ways of being written.
type optionMap Option

func (o Option) shortest() any {
	if o == (Option{Text: o.Text}) {
		return o.Text
	}
	return optionMap(o)
}

// MarshalYAML writes only the text if there is no more.
func (o Option) MarshalYAML() (any, error) { return o.shortest(), nil }

// MarshalJSON does likewise.
func (o Option) MarshalJSON() ([]byte, error) { return json.Marshal(o.shortest()) }

// UnmarshalYAML takes either form. With this signature, the decoder still refuses unknown keys.
func (o *Option) UnmarshalYAML(decode func(any) error) error {
	if *o = (Option{}); decode(&o.Text) == nil {
		return nil
	}
	return decode((*optionMap)(o))
}

// UnmarshalJSON takes either form.
func (o *Option) UnmarshalJSON(data []byte) error {
	return o.UnmarshalYAML(func(into any) error { return json.Unmarshal(data, into) })
}

// Limits bound a voter's picks within one category. Nil is no limit.
type Limits struct {
	Min     uint32  `yaml:"min,omitempty" json:"min,omitempty"`
	Max     *uint32 `yaml:"max,omitempty" json:"max,omitempty"`
	MaxCost *uint64 `yaml:"max-cost,omitempty" json:"max_cost,omitempty"`
}

// addOptions gives q the options' texts, costs and categories.
func (p Question) addOptions(q *api.Question) error {
	for i, o := range p.Options {
		if o.Text == "" && o != (Option{}) {
			return fmt.Errorf("needs a text for option %d", i+1)
		}
		q.Options = append(q.Options, unfolded(o.Text))
		if o.Cost != nil {
			q.Costs = append(q.Costs, *o.Cost)
		}
		if o.Category == "" || p.kind() != "pick" {
			continue
		}
		if categoryOf(q, o.Category) == nil {
			q.Categories = append(q.Categories, &api.Question_Category{Name: o.Category})
		}
		category := categoryOf(q, o.Category)
		category.Options = append(category.Options, uint32(i))
	}
	highestLimit := p.MaxCost
	for _, name := range slices.Sorted(maps.Keys(p.Categories)) {
		limits, category := p.Categories[name], categoryOf(q, name)
		switch {
		case p.kind() != "pick":
			return errors.New("has limits by category, which only a pick can")
		case category == nil:
			return fmt.Errorf("limits the category %q, which none of its options is in", name)
		case or(limits.Max, 1) == 0 || or(limits.MaxCost, 1) == 0:
			return fmt.Errorf("allows nothing of the category %q: leave its options out, or its limit", name)
		}
		category.Min, category.Max, category.MaxCost = limits.Min, min(or(limits.Max, 0), uint32(len(category.Options))), or(limits.MaxCost, 0)
		highestLimit = max(highestLimit, category.MaxCost)
	}
	needsCosts := len(q.Costs) > 0 || highestLimit > 0 || p.Funds > 0
	if lacking := slices.IndexFunc(p.Options, func(o Option) bool { return o.Cost == nil }); needsCosts && lacking >= 0 {
		return fmt.Errorf("needs a cost for every option, and %q has none", p.Options[lacking].Text)
	}
	return nil
}

func categoryOf(q *api.Question, name string) *api.Question_Category {
	for _, category := range q.Categories {
		if category.Name == name {
			return category
		}
	}
	return nil
}
