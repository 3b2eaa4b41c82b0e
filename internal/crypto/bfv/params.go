package bfv

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/shortproof"
)

// The sizes that a committee may have.
const (
	MinMembers = 2
	MaxMembers = 32
)

const (
	// voteNoiseBound bounds e0, the noise that masks a voter's randomness: eight full digits.
	voteNoiseBound = 3280
	// smudgingTerms is how many uniform integers add up to one smudging value.
	smudgingTerms = 16
)

// A Spec is what a requester asks for.
type Spec struct {
	Profile    Profile
	Members    int    // n
	Threshold  int    // t, more than half of n
	MaxBallots uint32 // B, the cap on the number of counted ballots
	MaxWeight  uint64 // M, the cap on the sum of their weights
	Groups     int    // by which results are given too; 0 for none
	Questions  []question.Question
}

// Params are the parameters of an admitted job. Only [NewParams] makes valid
// ones, and nothing may change them afterward.
type Params struct {
	Spec
	Slots int    // k, the number of coefficients of c0
	Beta  uint64 // β, the bound on one dealer's smudging noise

	// counters are those of one block. The first block is everyone's, and each group has another.
	counters []counter
	size     question.Size
	// rule is written on first use. It may take a megabyte, and a replica never needs it.
	rule func() *question.Rule
}

// NewParams admits a job, or refuses it with [ErrInvalidJob], [question.ErrInvalid] or
// a [*TooLargeError]. It takes microseconds, and every machine gets the same answer.
func NewParams(spec Spec) (*Params, error) {
	if err := spec.check(); err != nil {
		return nil, err
	}
	spec.Questions = slices.Clone(spec.Questions)
	p := admit(spec)
	if p == nil {
		return nil, tooLarge(spec)
	}
	p.rule = sync.OnceValue(func() *question.Rule { return question.RuleOf(spec.Questions) })
	return p, nil
}

func (s Spec) check() error {
	if err := s.Profile.Check(); err != nil {
		return err
	}
	switch {
	case s.Members < MinMembers || s.Members > MaxMembers:
		return fmt.Errorf("%w: a committee has %d to %d members, not %d", ErrInvalidJob, MinMembers, MaxMembers, s.Members)
	case s.Threshold <= s.Members/2 || s.Threshold > s.Members:
		return fmt.Errorf("%w: %d members need a threshold of %d to %d, not %d",
			ErrInvalidJob, s.Members, s.Members/2+1, s.Members, s.Threshold)
	case s.MaxBallots == 0 || s.MaxWeight == 0:
		return fmt.Errorf("%w: the number of voters and the total weight must each be at least 1", ErrInvalidJob)
	case s.Groups < 0 || s.Groups == 1:
		return fmt.Errorf("%w: results by group take at least two groups", ErrInvalidJob)
	}
	return question.Check(s.Questions)
}

// admit gives each counter one slot, and then more to those with too little room
// for the noise that hides the key. It returns nil if the slots run out first.
func admit(spec Spec) *Params {
	p, most := &Params{Spec: spec, size: question.SizeOf(spec.Questions...)}, spec.Profile.MaxSlots()
	if spec.Groups >= most || p.size.Counters > most/p.blocks() {
		return nil
	}
	for _, q := range spec.Questions {
		for _, bound := range q.Bounds() {
			if spec.MaxWeight > maxTotal/bound {
				return nil
			}
			p.counters = append(p.counters, newCounter(spec.MaxWeight*bound, 1))
		}
	}
	for p.Slots = p.blocks() * len(p.counters); p.Slots <= most && p.checkedLen() <= shortproof.MaxChecked; {
		if !p.widen() {
			narrowest := slices.MinFunc(p.counters, func(a, b counter) int { return cmp.Compare(a.room, b.room) })
			p.Beta = p.smudgingFor(narrowest.room)
			return p
		}
	}
	return nil
}

// widen gives another slot to each counter that has too little room, and reports whether
// there was one. The specification widens only the narrowest at each turn. That
// comes to the same, since more slots never lessen the room that is needed.
func (p *Params) widen() (widened bool) {
	for i, c := range p.counters {
		if !p.hidesKey(p.smudgingFor(c.room)) {
			p.counters[i], p.Slots, widened = newCounter(c.most, c.slots+1), p.Slots+p.blocks(), true
		}
	}
	return widened
}

// smudgingFor gives each of t dealers an equal part of the room that the ballots' worst-case noise leaves.
func (p *Params) smudgingFor(room uint64) uint64 {
	t := uint64(p.Threshold)
	ballotNoise := uint64(p.MaxBallots) * (2*uint64(p.Profile.Degree())*t + voteNoiseBound)
	return (room - min(room, ballotNoise)) / (smudgingTerms * t) * smudgingTerms
}

// hidesKey reports whether β² ≥ 4096·N·max(k, 16)·B².
func (p *Params) hidesKey(beta uint64) bool {
	ballots := uint64(p.MaxBallots)
	hi, lo := bits.Mul64(beta, beta)
	neededHi, neededLo := bits.Mul64(4096*uint64(p.Profile.Degree())*uint64(max(p.Slots, 16)), ballots*ballots)
	return hi > neededHi || (hi == neededHi && lo >= neededLo)
}

func (p *Params) blocks() int { return 1 + p.Groups }

// CountsLen is the length of a tally: every question's counters for everyone, and then for each group.
func (p *Params) CountsLen() int { return p.blocks() * len(p.counters) }

func (p *Params) checkMember(member int) error {
	if member < 1 || member > p.Members {
		return fmt.Errorf("%w: %d is not in 1…%d", ErrNotMember, member, p.Members)
	}
	return nil
}
