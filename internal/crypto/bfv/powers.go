package bfv

import (
	"sync"

	"github.com/quorumglass/quorumglass/internal/crypto/disclosure"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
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

// cubes is how many it takes to fix m powers: one for each but the first.
func (p *Params) cubes() int { return max(p.Powers-1, 0) }

// powerCubes returns forms in the powers, where p_i has the index i - 1, such that base³ - base = defect.
// With p_0 = 1, they say for each i from 0:
//
//	(p_i + p_(i+1))³ = p_3i + 3p_(3i+1) + 3p_(3i+2) + p_(3i+3)
//	(p_i - p_(i+1))³ = p_3i - 3p_(3i+1) + 3p_(3i+2) - p_(3i+3), if i > 0
//	p_(i+1)³         = p_(3i+3)
//
// Given p_1, each i fixes the powers up to p_(3i+3). So a job takes the first m - 1.
var powerCubes = sync.OnceValues(func() (bases, defects []question.Form) {
	add := func(f *question.Form, first int, multiples ...int64) {
		for i, times := range multiples {
			if first+i == 0 {
				f.Constant += times
			} else if times != 0 {
				f.Terms = append(f.Terms, question.Term{Bit: first + i - 1, Times: times})
			}
		}
	}
	// cube states (a·p_i + b·p_(i+1))³.
	cube := func(i int, a, b int64) {
		var base, defect question.Form
		add(&base, i, a, b)
		add(&defect, 3*i, a*a*a, 3*a*a*b, 3*a*b*b, b*b*b)
		add(&defect, i, -a, -b)
		bases, defects = append(bases, base), append(defects, defect)
	}
	for i := 0; 3*i < disclosure.MaxPrecinct; i++ {
		cube(i, 1, 1)
		if i > 0 {
			cube(i, 1, -1)
		}
		cube(i, 0, 1)
	}
	return bases, defects
})

// putPowers fills the parts of z that depend on the powers.
func (p *Params) putPowers(z voteParts, vote question.Vote, powers vector) {
	bases, _ := powerCubes()
	for i := range z.cubes {
		z.cubes[i] = valueOf(bases[i], powers)
	}
	gap := field.Sub(powers[0], valueOf(p.rule().Ranking, vote))
	z.firstPower[0], z.firstPower[1] = field.Add(gap, 1), field.Sub(gap, 1)
}

// spreadFirstPower is [spreadForms] for the entries that say p_1 = v, if there are any.
func (p *Params) spreadFirstPower(onBits, onPowers, weights vector) field.Element {
	if p.Powers == 0 {
		return 0
	}
	onGap := field.Add(weights[0], weights[1])
	onPowers[0] = field.Add(onPowers[0], onGap)
	sum := spreadForms(onBits, []question.Form{p.rule().Ranking}, vector{field.Neg(onGap)})
	return field.Add(sum, field.Sub(weights[0], weights[1]))
}

// spreadBases is [spreadForms] for the entries that are cubed.
func spreadBases(onPowers, weights vector) field.Element {
	bases, _ := powerCubes()
	return spreadForms(onPowers, bases[:len(weights)], weights)
}

func (p *Params) transposeCubes(dst, weights vector) field.Element {
	_, defects := powerCubes()
	return spreadForms(dst[p.committedTrits():], defects[:len(weights)], weights)
}
