package organising

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
)

// An OnlyIf has the voting page ask a question only of those who picked one of some options in an earlier pick or motion.
type OnlyIf struct {
	// Question counts from 1.
	Question int      `yaml:"question" json:"question"`
	Options  []string `yaml:"options,flow" json:"options"`
}

// Conditions returns those of one of a poll's questions, by its index. An error goes on from that question's name.
func Conditions(questions []*api.Question, index int, written []OnlyIf) (all []*api.Condition, _ error) {
	isPick := func(q *api.Question) bool {
		return q.Kind == api.Question_KIND_UNSPECIFIED || q.Kind == api.Question_KIND_MOTION
	}
	for _, skip := range written {
		switch kind := questions[index].Kind; {
		case kind != api.Question_KIND_UNSPECIFIED && kind != api.Question_KIND_SCALE && kind != api.Question_KIND_NUMBER:
			return nil, errors.New("cannot be skipped: only a pick, a scale or a number can go unanswered")
		case skip.Question < 1 || skip.Question > index || !isPick(questions[skip.Question-1]):
			return nil, fmt.Errorf("depends on question %d, which is no earlier pick or motion", skip.Question)
		case slices.ContainsFunc(all, func(c *api.Condition) bool { return int(c.Earlier) == skip.Question-1 }):
			return nil, fmt.Errorf("names question %d twice: list its options together", skip.Question)
		}
		earlier := questions[skip.Question-1]
		c := &api.Condition{Question: uint32(index), Earlier: uint32(skip.Question - 1)}
		for _, text := range skip.Options {
			at := slices.IndexFunc(earlier.Options, func(option string) bool { return AsSeen(option) == AsSeen(text) })
			if at < 0 {
				return nil, fmt.Errorf("depends on %q, and the options of question %d are: %s", text, skip.Question, strings.Join(earlier.Options, ", "))
			}
			c.Options = append(c.Options, uint32(at))
		}
		if slices.Sort(c.Options); c.Options == nil {
			return nil, fmt.Errorf("depends on question %d, and names none of its options", skip.Question)
		}
		c.Options, all = slices.Compact(c.Options), append(all, c)
	}
	slices.SortFunc(all, func(a, b *api.Condition) int { return cmp.Compare(a.Earlier, b.Earlier) })
	return all, nil
}

// OnlyIfs undoes [Conditions].
func OnlyIfs(questions []*api.Question, index int, conditions []*api.Condition) (written []OnlyIf) {
	for _, c := range conditions {
		if int(c.Question) != index {
			continue
		}
		skip := OnlyIf{Question: int(c.Earlier) + 1}
		for _, option := range c.Options {
			skip.Options = append(skip.Options, questions[c.Earlier].Options[option])
		}
		written = append(written, skip)
	}
	return written
}

func (skip OnlyIf) String() string {
	return fmt.Sprintf("question %d is answered “%s”", skip.Question, strings.Join(skip.Options, "” or “"))
}

// IsSkipped reports whether the answers before a question's own leave it unasked.
func IsSkipped[Answer ~[]int](conditions []*api.Condition, before []Answer) bool {
	return slices.ContainsFunc(conditions, func(c *api.Condition) bool {
		return int(c.Question) == len(before) && !slices.ContainsFunc(c.Options, func(option uint32) bool { return slices.Contains(before[c.Earlier], int(option)) })
	})
}
