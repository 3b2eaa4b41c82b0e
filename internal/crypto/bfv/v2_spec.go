package bfv

import (
	"fmt"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/shortproof"
)

var voteProofsV2 = map[Profile]shortproof.Profile{Standard: shortproof.StandardV2, Toy: shortproof.ToyV2}

func (s Spec) limitsV2() limits { return limits{s.Profile.MaxSlots(), shortproof.MaxCheckedV2} }

// checkV2 refuses every field that version 2's job digest does not bind.
func (s Spec) checkV2() error {
	switch {
	case s.Groups < 0 || s.Groups == 1:
		return fmt.Errorf("%w: results by group take at least two groups", ErrInvalidJob)
	case s.Roll != 0, len(s.Breakdowns) > 0, len(s.Uses) > 0, s.GroupMin != 0, s.CellMin != 0,
		s.MinBallots != 0, s.MinWeight != 0, s.IgnoreWeights, s.Changes != 0, s.Locked():
		return fmt.Errorf("%w: only version 3 binds a roll, breakdowns, minimums, ignored weights, changes or a lock", ErrInvalidJob)
	}
	return question.CheckV2(s.Questions)
}
