package question

import (
	"errors"
	"fmt"
	"slices"
)

// An Answer is a voter's reply to one question. For a Pick it lists the picked
// options, numbered from 0. For every other kind it has an entry for each option:
//
//	Scale, Number    its value, or NoAnswer if the question is Optional
//	Budget           its points
//	Quadratic        its votes, below zero if against
//	Ranking, Borda   its place, from 1; with Ties, places may repeat, and NoAnswer is below them all
//	STV, or Points   its place, or NoAnswer; the places given run from 1 with no gap or repeat
type Answer []int

// NoAnswer stands for an option that the voter passed over.
const NoAnswer = -1

// A Vote is answers as the bits of their questions' [Rule], each 0 or 1.
type Vote []uint64

// Encode turns one answer for each question into a vote.
func Encode(questions []Question, answers []Answer) (Vote, error) {
	if len(answers) != len(questions) {
		return nil, fmt.Errorf("%w: %d answers to %d questions", ErrInvalidAnswer, len(answers), len(questions))
	}
	b := builder{vote: make(Vote, 0, SizeOf(questions...).Bits)}
	for i, q := range questions {
		if err := q.CheckAnswer(answers[i]); err != nil {
			return nil, fmt.Errorf("%w: question %d %v", ErrInvalidAnswer, i+1, err)
		}
		b.add(q, answers[i])
	}
	return b.vote, nil
}

// CheckAnswer says what the question takes, if that is not what it was given.
func (q Question) CheckAnswer(answer Answer) error {
	if q.Kind == Pick {
		return q.checkPicks(answer)
	}
	if len(answer) != q.Options {
		return fmt.Errorf("takes %d values, not %d", q.Options, len(answer))
	}
	if q.ranksTop() {
		return q.checkTop(answer)
	}
	switch q.Kind {
	case Scale, Number:
		if !allWithin(answer, q.Min, q.Max, q.Optional) {
			return fmt.Errorf("takes values from %d to %d", q.Min, q.Max)
		}
	case Budget:
		if !allWithin(answer, 0, q.Max, false) || sum(answer) < int64(q.Min) || sum(answer) > int64(q.Max) {
			return fmt.Errorf("takes points that add up to %s", between(q.Min, q.Max))
		}
	case Quadratic:
		if !allWithin(answer, -q.MostVotes(), q.MostVotes(), false) || sumOfSquares(answer) > int64(q.Max) {
			return fmt.Errorf("takes votes whose squares add up to at most %d", q.Max)
		}
	default:
		if !allWithin(answer, 1, q.Options, q.Ties) {
			return fmt.Errorf("takes places from 1 to %d", q.Options)
		}
		if !q.Ties && repeats(answer) {
			return errors.New("takes each place once")
		}
	}
	return nil
}

func between(least, most int) string {
	if least == most {
		return fmt.Sprint(most)
	}
	return fmt.Sprintf("between %d and %d", least, most)
}

// Least returns a legal answer that says as little as the question allows.
func (q Question) Least() Answer {
	if q.Kind == Pick {
		return q.leastPicks()
	}
	answer := make(Answer, q.Options)
	for i := range answer {
		switch {
		case q.Optional || q.Ties || (q.ranksTop() && i >= q.Min):
			answer[i] = NoAnswer
		case q.Ranks():
			answer[i] = i + 1
		case q.Kind != Budget || i == 0:
			answer[i] = q.Min
		}
	}
	return answer
}

// The rest take the same path through every legal answer.

// less is 1 if a < b and 0 otherwise. a - b must not overflow.
func less(a, b int64) int64 { return int64(uint64(a-b) >> 63) }

func equal(a, b int64) int64 { return 1 - (less(a, b) | less(b, a)) }

func allWithin(values Answer, least, most int, orNoAnswer bool) bool {
	if slices.ContainsFunc(values, func(x int) bool { return x < -MaxValue || x > MaxValue }) {
		return false
	}
	var outside int64
	for _, x := range values {
		excused := int64(one(orNoAnswer)) & equal(int64(x), NoAnswer)
		outside |= (less(int64(x), int64(least)) | less(int64(most), int64(x))) &^ excused
	}
	return outside == 0
}

func repeats(values Answer) bool {
	var found int64
	for i, x := range values {
		for _, y := range values[:i] {
			found |= equal(int64(x), int64(y))
		}
	}
	return found == 1
}

func sum(values Answer) (total int64) {
	for _, x := range values {
		total += int64(x)
	}
	return total
}

func sumOfSquares(values Answer) (total int64) {
	for _, x := range values {
		total += int64(x) * int64(x)
	}
	return total
}
