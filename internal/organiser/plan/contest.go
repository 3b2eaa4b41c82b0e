package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.yaml.in/yaml/v3"
)

// A Contest is one poll of an election, as its organiser writes it.
type Contest struct {
	Poll Poll `yaml:",inline"`
	// For has the groups that may vote, by their column. With several columns, a member must be in one group of each.
	For          map[string]Names `yaml:"for"`
	Spare        *uint32          `yaml:"spare"`
	WeightColumn string           `yaml:"weight-column"`
	GroupColumns Names            `yaml:"group-column"`
	// Line is where its file has it, or zero.
	Line int `yaml:"-" json:"-"`
}

// Names are written as a list, or as the only one.
type Names []string

// UnmarshalYAML takes either form.
func (n *Names) UnmarshalYAML(decode func(any) error) error {
	if *n = make(Names, 1); decode(&(*n)[0]) == nil {
		return nil
	}
	return decode((*[]string)(n))
}

// A WrittenContest is one in a file, which may leave keys to its election. It may also have a question's keys, in place of a list of one.
type WrittenContest struct {
	node     *yaml.Node
	question *Question
}

// contestKeys sets aside those that are not a contest's own.
type contestKeys struct {
	Contest Contest              `yaml:",inline"`
	Others  map[string]yaml.Node `yaml:",inline"`
}

// treeOf is given the very node that is being decoded.
type treeOf struct{ *yaml.Node }

func (t *treeOf) UnmarshalYAML(node *yaml.Node) error {
	t.Node = node
	return nil
}

// UnmarshalYAML has the signature with which the decoder still refuses unknown keys.
func (w *WrittenContest) UnmarshalYAML(decode func(any) error) error {
	var tree treeOf
	var keys contestKeys
	if err := errors.Join(decode(&tree), checkFor(tree.Node)); err != nil {
		return err
	}
	if err := decode(&keys); err != nil {
		return err
	}
	if w.node = tree.Node; len(keys.Others) == 0 {
		return nil
	}
	// A question has some keys that a contest has too, so it is decoded from the same node with only the others.
	whole := tree.Content
	defer func() { tree.Content = whole }()
	tree.Content = nil
	for _, name := range slices.Sorted(maps.Keys(keys.Others)) {
		value := keys.Others[name]
		tree.Content = append(tree.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: name, Line: value.Line}, &value)
	}
	if err := decode(&w.question); err != nil {
		return err
	}
	if len(keys.Contest.Poll.Questions) > 0 {
		return fmt.Errorf("line %d: a contest has either questions: or one question's keys, such as %s:, and not both", tree.Line, tree.Content[0].Value)
	}
	return nil
}

// checkFor refuses a for: that would leave the contest open to everybody.
func checkFor(contest *yaml.Node) error {
	if contest.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: a contest is a map, such as {title: President, options: [Ada, Bram]}", contest.Line)
	}
	for pair := range slices.Chunk(contest.Content, 2) {
		value := pair[1]
		if value.Alias != nil {
			value = value.Alias
		}
		if pair[0].Value == "for" && (value.Kind != yaml.MappingNode || len(value.Content) == 0) {
			return fmt.Errorf("line %d: for: names a column of the roll and its groups, as in {region: North}; a motion's own wording goes in a list of questions", pair[0].Line)
		}
	}
	return nil
}

// In returns the contest with what it leaves out taken from its election, but for its title, description and questions.
func (w WrittenContest) In(election Contest) (Contest, error) {
	keys := contestKeys{Contest: election}
	c := &keys.Contest
	if c.Poll.Title, c.Poll.Description, c.Poll.Questions, c.For = "", "", nil, nil; c.Spare != nil {
		c.Spare = new(*c.Spare) // which the decoder would write through
	}
	c.Poll.Translations = nil // likewise
	if err := w.node.Decode(&keys); err != nil {
		return Contest{}, err
	}
	c.Poll.Translations = joined(election.Poll.Translations, c.Poll.Translations)
	if c.Line = w.node.Line; w.question != nil {
		q := *w.question
		if q.Text == "" {
			q.Text = c.Poll.Title
		}
		c.Poll.Questions = []Question{q}
	}
	return *c, nil
}
