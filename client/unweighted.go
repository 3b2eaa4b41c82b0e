package client

import (
	"slices"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A poll counts each member once either because it was meant to, or because the roll had no weights when it was made.
// Its request reads the same in both cases. In the second, a member who then gets a weight would lose it unawares.

// weighing has what this program was told that tells the two apart.
type weighing struct {
	// isWeightless says that the roll was made or last enlarged with no weights, and no poll has had any since.
	isWeightless atomic.Bool
	// leftOutOf has the contests that were asked to leave weights out.
	leftOutOf map[uint64]bool
}

func (w *weighing) notePoll(list []Voter) {
	if hasWeights(list) {
		w.isWeightless.Store(false)
	}
}

func (w *weighing) noteContests(e Election, polls []uint64) {
	w.notePoll(e.Voters)
	if w.leftOutOf == nil {
		w.leftOutOf = map[uint64]bool{}
	}
	for place, id := range polls {
		if e.Contests[place].leavesWeightsOut() {
			w.leftOutOf[id] = true
		}
	}
}

// hadWeights reports whether the roll had weights before this list. Failing better, it goes by the members who still have their first links.
func (r *StandingRoll) hadWeights(roll *organising.VoterRoll, list []Voter) bool {
	for place, voter := range list[:roll.Size] {
		if voter.Weight > 1 && roll.Generations[r.PublicNumber(uint32(place))] == 0 {
			return !r.book.weighing.isWeightless.Load()
		}
	}
	return false
}

func hasWeights(voters []Voter) bool {
	return slices.ContainsFunc(voters, func(v Voter) bool { return v.Weight > 1 })
}
