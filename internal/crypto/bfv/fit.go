package bfv

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// A TooLargeError refuses a job that does not fit a ballot, and says what would.
// Each figure fits with all else as it was asked, or is 0 if no such change is enough.
type TooLargeError struct {
	// Questions is how many of the first questions fit.
	Questions int
	// Largest is the index of the question that takes the most room. Options and Max are what it could have.
	Largest, Options, Max int
	Groups                int
	// Ungrouped says that the job fits without groups.
	Ungrouped bool
	Weight    uint64
	// Ballots is a number of voters that fits, at the same weight each.
	Ballots uint32
}

func (e *TooLargeError) Error() string {
	var ways []string
	offer := func(fits bool, format string, args ...any) {
		if fits {
			ways = append(ways, fmt.Sprintf(format, args...))
		}
	}
	offer(e.Questions == 1, "only the first question")
	offer(e.Questions > 1, "only the first %d questions", e.Questions)
	offer(e.Options > 0, "%d options in question %d", e.Options, e.Largest+1)
	offer(e.Max > 0, "a maximum of %d in question %d", e.Max, e.Largest+1)
	offer(e.Groups > 0, "%d groups", e.Groups)
	offer(e.Groups == 0 && e.Ungrouped, "no groups")
	offer(e.Ballots > 0, "%d voters", e.Ballots)
	offer(e.Weight > 0, "a total weight of %d", e.Weight)
	if len(ways) == 0 {
		return fmt.Sprintf("%v; split it into several polls, and make question %d smaller", ErrTooLarge, e.Largest+1)
	}
	return fmt.Sprintf("%v; it would fit with %s", ErrTooLarge, strings.Join(ways, ", or with "))
}

func (e *TooLargeError) Unwrap() error { return ErrTooLarge }

func tooLarge(spec Spec) *TooLargeError {
	room := func(q question.Question) int {
		size := question.SizeOf(q)
		return 64*size.Counters + size.Bits + size.Trits // a ballot holds 64 trits for each counter
	}
	q := slices.MaxFunc(spec.Questions, func(a, b question.Question) int { return room(a) - room(b) })
	e := &TooLargeError{Largest: slices.Index(spec.Questions, q)}

	e.Questions = int(spec.mostThatFit(1, uint64(len(spec.Questions)), func(s *Spec, n uint64) { s.Questions = s.Questions[:n] }))
	e.Options = int(spec.mostThatFit(2, uint64(q.Options), func(s *Spec, n uint64) {
		smaller := &s.Questions[e.Largest]
		smaller.Options = int(n)
		if q.Kind == question.Pick {
			smaller.Min, smaller.Max = min(q.Min, int(n)), min(q.Max, int(n))
		}
	}))
	if q.Kind != question.Pick {
		e.Max = int(spec.mostThatFit(uint64(q.Min+1), uint64(q.Max), func(s *Spec, n uint64) { s.Questions[e.Largest].Max = int(n) }))
	}
	e.Groups = int(spec.mostThatFit(2, uint64(spec.Groups), func(s *Spec, n uint64) { s.Groups = int(n) }))
	e.Ungrouped = spec.mostThatFit(1, 2, func(s *Spec, _ uint64) { s.Groups = 0 }) == 1

	each := max(1, spec.MaxWeight/uint64(spec.MaxBallots))
	e.Ballots = uint32(spec.mostThatFit(1, uint64(spec.MaxBallots), func(s *Spec, n uint64) { s.MaxBallots, s.MaxWeight = uint32(n), n*each }))
	e.Weight = spec.mostThatFit(uint64(spec.MaxBallots), spec.MaxWeight, func(s *Spec, n uint64) { s.MaxWeight = n })
	return e
}

// mostThatFit bisects for a number from least, and below asked, that fits when one more does not. It is 0 if least does not fit.
func (s Spec) mostThatFit(least, asked uint64, change func(*Spec, uint64)) uint64 {
	fits := func(n uint64) bool {
		changed := s
		changed.Questions = slices.Clone(s.Questions)
		change(&changed, n)
		return admit(changed) != nil
	}
	if least >= asked || !fits(least) {
		return 0
	}
	for least+1 < asked {
		middle := least + (asked-least)/2
		if fits(middle) {
			least = middle
		} else {
			asked = middle
		}
	}
	return least
}
