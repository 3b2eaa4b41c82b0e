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
	}
	return questions
}

// Question is one of [Questions].
func Question(q *api.Question) question.Question {
	// An int may have only 32 bits.
	small := func(x uint32) int { return int(min(x, math.MaxInt32)) }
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
	return plain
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
