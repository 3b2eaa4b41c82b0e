package bfv

import (
	"cmp"
	"errors"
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
	// Breakdowns is how many of the first breakdowns that the job uses fit.
	Breakdowns int
	// Ungrouped says that the job fits without groups.
	Ungrouped bool
	Weight    uint64
	// Ballots is a number of voters that fits, at the same weight each.
	Ballots uint32
	// Narrow says that the job fits a ballot, and that the figures are for [NarrowSlots].
	Narrow bool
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
	offer(e.Breakdowns == 1, "only the first breakdown")
	offer(e.Breakdowns > 1, "only the first %d breakdowns", e.Breakdowns)
	offer(e.Groups == 0 && e.Breakdowns == 0 && e.Ungrouped, "no groups")
	offer(e.Ballots > 0, "%d voters", e.Ballots)
	offer(e.Weight > 0, "a total weight of %d", e.Weight)
	reason := ErrTooLarge.Error()
	if e.Narrow {
		reason = TooWide
	}
	if len(ways) == 0 {
		return fmt.Sprintf("%v; split it into several polls, and make question %d smaller", reason, e.Largest+1)
	}
	return fmt.Sprintf("%v; it would fit with %s", reason, strings.Join(ways, ", or with "))
}

func (e *TooLargeError) Unwrap() error { return ErrTooLarge }

// NarrowSlots is the most slots of which a second decryption does not give the key away.
const NarrowSlots = 256

// TooWide is why a job that decrypts more than [NarrowSlots] is refused.
const TooWide = "the poll would decrypt more than is safe on a network that one replica can fork"

// CheckFit refuses what [NewParams] does, and if narrow is set, a job that can decrypt more than [NarrowSlots].
// A job that is too large gets a [*TooLargeError]. Finding its figures admits the job some hundred
// times over, so this is for the job's author to call, and never for a node.
func CheckFit(spec Spec, narrow bool) error {
	p, err := NewParams(spec)
	most := maxDecrypted
	if narrow {
		most = NarrowSlots
	}
	wide := err == nil && p.Decrypted > most
	if !wide && !errors.Is(err, ErrTooLarge) {
		return err
	}
	spec.Version = cmp.Or(spec.Version, V2)
	e := tooLarge(spec, most)
	e.Narrow = wide
	return e
}

// A fitting looks for a smaller job that is admitted, and decrypts at most so many slots.
type fitting struct {
	asked         Spec
	mostDecrypted int
}

func tooLarge(spec Spec, mostDecrypted int) *TooLargeError {
	f, e := fitting{spec, mostDecrypted}, &TooLargeError{Largest: spec.largestQuestion()}
	q := spec.Questions[e.Largest]

	e.Questions = int(f.most(1, uint64(len(spec.Questions)), func(s *Spec, n uint64) { s.Questions = s.Questions[:n] }))
	e.Options = int(f.most(2, uint64(q.Options), func(s *Spec, n uint64) { s.Questions[e.Largest] = q.FirstOptions(int(n)) }))
	if q.Kind != question.Pick {
		e.Max = int(f.most(uint64(q.Min+1), uint64(q.Max), func(s *Spec, n uint64) { s.Questions[e.Largest].Max = int(n) }))
	}
	e.Groups = int(f.most(2, uint64(spec.Groups), func(s *Spec, n uint64) { s.Groups = int(n) }))
	e.Breakdowns = int(f.most(1, uint64(len(spec.Uses)), func(s *Spec, n uint64) { s.Uses = s.Uses[:n] }))
	e.Ungrouped = f.most(1, 2, func(s *Spec, _ uint64) { s.Groups, s.Uses = 0, nil }) == 1

	each := max(1, spec.MaxWeight/uint64(spec.MaxBallots))
	e.Ballots = uint32(f.most(1, uint64(spec.MaxBallots), func(s *Spec, n uint64) { s.MaxBallots, s.MaxWeight = uint32(n), n*each }))
	e.Weight = f.most(uint64(spec.MaxBallots), spec.MaxWeight, func(s *Spec, n uint64) { s.MaxWeight = n })
	return e
}

// largestQuestion is the index of the first question that takes the most room.
func (s Spec) largestQuestion() int {
	rooms, powerSlots := make([]int64, len(s.Questions)), PowerSlots*s.powers()
	for i, q := range s.Questions {
		size := question.SizeOf(q)
		if q.Kind == question.STV {
			size.Counters = powerSlots
		}
		rooms[i] = 64*int64(size.Counters) + int64(size.Bits) + int64(size.Trits) // a ballot holds up to 64 trits for each slot
	}
	return slices.Index(rooms, slices.Max(rooms))
}

// most bisects for a number from least, and below asked, that fits when one more does not. It is 0 if least does not fit.
func (f fitting) most(least, asked uint64, change func(*Spec, uint64)) uint64 {
	fits := func(n uint64) bool {
		changed := f.asked
		changed.Questions = slices.Clone(changed.Questions)
		change(&changed, n)
		p := admit(changed)
		return p != nil && p.Decrypted <= f.mostDecrypted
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
