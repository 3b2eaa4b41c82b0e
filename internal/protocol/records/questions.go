package records

import (
	"math"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// Questions returns a job's questions without their words. They are valid if [Params] accepts the spec.
func Questions(spec *api.JobSpec) []question.Question {
	questions := make([]question.Question, len(spec.GetQuestions()))
	for i, q := range spec.GetQuestions() {
		questions[i] = Question(q)
		if q.GetKind() == api.Question_KIND_MOTION && spec.Version != 0 {
			questions[i].Kind = question.Pick
		}
	}
	return questions
}

// Question is one of [Questions].
func Question(q *api.Question) question.Question {
	plain := question.Question{
		Kind:     question.Kind(min(uint32(q.GetKind()), math.MaxUint8)),
		Options:  len(q.GetOptions()),
		Min:      small(q.GetMin()),
		Max:      small(q.GetMax()),
		Optional: q.GetOptional(),
		Variance: q.GetVariance(),
		Ties:     q.GetTies(),
	}
	if plain.Kind == question.Scale || plain.Kind == question.Number {
		plain.Options = max(plain.Options, 1)
	}
	for _, points := range q.GetPoints() {
		plain.Points = append(plain.Points, small(points))
	}
	limitPicks(&plain, q)
	return plain
}

// small keeps a number within an int, which may have only 32 bits. No valid one is changed.
func small[N uint32 | uint64](x N) int { return int(min(x, math.MaxInt32)) }

func signed(cost uint64) int64 { return int64(min(cost, math.MaxInt64)) }

// limitPicks leaves the costs out unless they limit a ballot: they may only say what can be funded.
func limitPicks(plain *question.Question, q *api.Question) {
	plain.MaxCost = signed(q.GetMaxCost())
	costly := plain.MaxCost != 0
	for _, c := range q.GetCategories() {
		category := question.Category{Min: small(c.GetMin()), Max: small(c.GetMax()), MaxCost: signed(c.GetMaxCost())}
		for _, option := range c.GetOptions() {
			category.Options = append(category.Options, small(option))
		}
		plain.Categories, costly = append(plain.Categories, category), costly || category.MaxCost != 0
	}
	if costly {
		for _, cost := range q.GetCosts() {
			plain.Costs = append(plain.Costs, signed(cost))
		}
	}
}

func checkLabels(spec *api.JobSpec) error {
	for i, q := range spec.Questions {
		switch {
		case len(q.Labels) == 0:
		case q.Kind != api.Question_KIND_SCALE:
			return invalid("question %d has labels, which only a scale can", i+1)
		case len(q.Labels) != Question(q).Steps():
			return invalid("question %d has %d labels, and its scale from %d to %d takes %d", i+1, len(q.Labels), q.Min, q.Max, Question(q).Steps())
		}
	}
	return nil
}
