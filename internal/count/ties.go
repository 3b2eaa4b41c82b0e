package count

import (
	"context"
	"slices"
)

// A fate is what has become of an option. Over several ways of counting, it is the union of its fates in each.
type fate = byte

const (
	open fate = 0
	won  fate = 1
	lost fate = 2
)

// fates has each option's.
type fates []fate

func (f fates) standing() fates { return f }

func (f fates) that(are fate) []int {
	return where(len(f), func(option int) bool { return f[option] == are })
}

// with returns a copy in which one option's fate is changed.
func (f fates) with(option int, is fate) fates {
	f = slices.Clone(f)
	f[option] = is
	return f
}

// A position is a point in a count that goes step by step. It never changes, so a tie can be followed each way.
type position[P any] interface {
	standing() fates
	// moves lists, in increasing order, the options that tie for the next step, and says whether that step
	// is to their harm. There are none once the count is over, and then all that have not won have lost.
	moves() (options []int, isLoss bool)
	// isAnyOrderAlike says that those options will all take the step, and that their order changes nothing.
	isAnyOrderAlike(options []int) bool
	after(option int) P
	// key is the same for two positions of one count only if all that can follow them is.
	key() string
}

// maxTrials bounds the steps that one count may try, to learn whether its ties matter.
// A tie of k options takes about k × 2^(k-1).
const maxTrials = 20_000

// decide counts to the end, or with no lot to the first tie that matters. It also returns the positions on its way.
// What it returns means nothing once the context has ended.
func decide[P position[P]](ctx context.Context, p P, lot Lot) (d Decision, path []P) {
	s := search[P]{ctx: ctx, known: map[string]fates{}}
	for {
		path = append(path, p)
		options, isLoss := p.moves()
		switch {
		case len(options) == 0 || ctx.Err() != nil:
			d.Winners = p.standing().that(won)
			return d, path
		case len(options) == 1:
		case len(lot) > 0:
			options, d.ByLot = lot.sorted(options), true
		case !p.isAnyOrderAlike(options):
			ends, matters := s.try(p, options)
			if s.trials > maxTrials {
				return Decision{Winners: p.standing().that(won), Tied: p.standing().that(open), TooManyTies: true}, path
			}
			if matters {
				return Decision{Winners: ends.that(won), Tied: ends.that(won | lost)}, path
			}
		}
		if isLoss {
			p = p.after(options[len(options)-1])
		} else {
			p = p.after(options[0])
		}
	}
}

// A search follows ties every way. What it returns means nothing once trials is above maxTrials.
type search[P position[P]] struct {
	ctx    context.Context
	known  map[string]fates
	trials int
}

// try returns how the count can end after any of these moves, and whether that depends on the move.
func (s *search[P]) try(p P, options []int) (ends fates, matters bool) {
	ends = make(fates, len(p.standing()))
	for i, option := range options {
		if s.trials++; s.trials > maxTrials || s.ctx.Err() != nil {
			break
		}
		these := s.ends(p.after(option))
		matters = matters || (i > 0 && !slices.Equal(these, ends))
		for o := range ends {
			ends[o] |= these[o]
		}
	}
	return ends, matters
}

func (s *search[P]) ends(p P) fates {
	key := p.key()
	if ends, ok := s.known[key]; ok {
		return ends
	}
	options, _ := p.moves()
	if len(options) > 1 && p.isAnyOrderAlike(options) {
		options = options[len(options)-1:]
	}
	ends, _ := s.try(p, options)
	if len(options) == 0 {
		for option, is := range p.standing() {
			if ends[option] = is; is == open {
				ends[option] = lost
			}
		}
	}
	s.known[key] = ends
	return ends
}
