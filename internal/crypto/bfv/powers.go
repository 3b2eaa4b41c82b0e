package bfv

import (
	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A ranking is one element v, and its ballot holds p_i = v^i for i = 1…m. The sums
// of the first b powers over b ballots give those b rankings, in no order.

// PowerSlots is how many slots each power takes. They follow the counters'.
const PowerSlots = 3

// powerSum holds any element, and so a sum modulo q. Its slots are scaled by 1, 2^17 and 2^34.
var powerSum = newCounter(field.Q-1, PowerSlots)

// powers is m: enough for the largest precinct that the job can have, and a multiple of 3, as the cubes need.
func (s Spec) powers() int {
	if !s.Ranked() {
		return 0
	}
	return int(min(s.MaxBallots, disclosure.MaxPrecinct)+2) / 3 * 3
}

// precinctSlots is the most slots that all the precincts decrypt between them.
func (p *Params) precinctSlots() uint64 {
	if p.Powers == 0 {
		return 0
	}
	return PowerSlots * uint64(p.MaxBallots)
}
