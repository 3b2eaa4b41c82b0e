package question

import (
	"errors"
	"fmt"
)

const maxOptionsV2 = 256

// CheckV2 is [Check] for a poll of version 2, which can ask less. What it takes never changes.
func CheckV2(questions []Question) error { return checkEach(questions, Question.checkV2) }

func (q Question) checkV2() error {
	switch {
	case q.Kind > Borda:
		return errors.New("is of an unknown kind")
	case q.Options < 1 || q.Options > maxOptionsV2:
		return fmt.Errorf("has %d options, and may have 1 to %d", q.Options, maxOptionsV2)
	case q.Optional && q.Kind != Scale && q.Kind != Number:
		return errors.New(`offers "no answer", which only a scale or a number can`)
	case q.limitsPicks() || len(q.Points) > 0:
		return errors.New("has costs, categories or points, which take a poll of version 3")
	}
	return q.check()
}
