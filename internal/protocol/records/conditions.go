package records

import (
	"cmp"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// IsAsked reports whether a page asks a question, given the options that the voter has picked in each earlier one.
// A question that was not asked has no picks.
func IsAsked(details *api.Details, question int, picks [][]int) bool {
	return !slices.ContainsFunc(details.GetConditions(), func(c *api.Condition) bool {
		isNamed := func(option int) bool { return slices.Contains(c.Options, uint32(option)) }
		return int(c.Question) == question && !slices.ContainsFunc(picks[c.Earlier], isNamed)
	})
}

func isPick(q *api.Question) bool {
	return q.GetKind() == api.Question_KIND_UNSPECIFIED || q.GetKind() == api.Question_KIND_MOTION
}

// MayBeBlank reports whether a ballot can leave a question unanswered.
func MayBeBlank(q *api.Question) bool {
	needsOne := func(c *api.Question_Category) bool { return c.GetMin() > 0 }
	return q.GetOptional() || (isPick(q) && q.GetMin() == 0 && !slices.ContainsFunc(q.GetCategories(), needsOne))
}

func checkConditions(spec *api.JobSpec, conditions []*api.Condition) error {
	var last *api.Condition
	for _, c := range conditions {
		if uint64(c.GetQuestion()) >= uint64(len(spec.Questions)) || c.GetEarlier() >= c.GetQuestion() {
			return invalid("a question can be skipped only by the answer to an earlier one")
		}
		switch earlier := spec.Questions[c.Earlier]; {
		case last != nil && cmp.Or(cmp.Compare(last.Question, c.Question), cmp.Compare(last.Earlier, c.Earlier)) >= 0:
			return invalid("the conditions are not by rising question and earlier question")
		case !MayBeBlank(spec.Questions[c.Question]):
			return invalid("question %d can be skipped, so it must be optional", c.Question+1)
		case !isPick(earlier):
			return invalid("question %d depends on question %d, which must then be a pick or a motion", c.Question+1, c.Earlier+1)
		case len(c.Options) == 0 || !isRising(c.Options) || uint64(c.Options[len(c.Options)-1]) >= uint64(len(earlier.GetOptions())):
			return invalid("question %d must depend on some options of question %d, in their order", c.Question+1, c.Earlier+1)
		}
		last = c
	}
	return nil
}
