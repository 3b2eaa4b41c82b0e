package bfv

import (
	"fmt"
	"math/big"
	"math/bits"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// A counter is a total from 0 to most, held in one or more slots: coefficients
// of c0. Slot i holds Δ·Pⁱ times the total, plus noise.
//
// With one slot the noise must stay below Δ/2. With more, each slot's noise can
// be told from the next one's, since P times the one less the other leaves only
// noise. So the first may be far noisier than Δ.
type counter struct {
	most  uint64 // T
	slots int    // D
	delta uint64 // Δ
	base  uint64 // P, the least with P^D > T
	room  uint64 // ν, the most noise that a slot may have
}

// maxTotal is the largest total that a counter can hold.
const maxTotal = field.Q - 1

func newCounter(most uint64, slots int) counter {
	c := counter{most: most, slots: slots, delta: field.Q / (most + 1), base: most + 1}
	if slots == 1 {
		c.room = (c.delta - 1) / 2
		return c
	}
	c.base = 1 << ((bits.Len64(most) + slots - 1) / slots)
	for tooSmall := uint64(1); tooSmall+1 < c.base; {
		middle := (tooSmall + c.base) / 2
		if timesPower(1, middle, slots) > most {
			c.base = middle
		} else {
			tooSmall = middle
		}
	}
	c.room = min((timesPower(c.delta, c.base, slots-1)-1)/2, (field.Q-1)/(2*(c.base+1)))
	return c
}

// timesPower returns x·baseⁿ, or q if that is less.
func timesPower(x, base uint64, n int) uint64 {
	for range n {
		hi, lo := bits.Mul64(x, base)
		if hi != 0 || lo > field.Q {
			return field.Q
		}
		x = lo
	}
	return x
}

// decode takes the noise off the counter's slots y.
func (c counter) decode(y vector) uint64 {
	// With H = P^(D-1), the differences add up to H·noise_0 - noise_(D-1).
	base, top, noise := new(big.Int).SetUint64(c.base), big.NewInt(1), new(big.Int)
	for i := range c.slots - 1 {
		difference := field.Centered(field.Sub(field.Mul(c.base, y[i]), y[i+1]))
		noise.Mul(noise, base).Add(noise, big.NewInt(difference))
		top.Mul(top, base)
	}
	timesTop := func(x uint64) *big.Int { return new(big.Int).Mul(top, new(big.Int).SetUint64(x)) }
	// That leaves H·Δ·total + noise_(D-1), modulo H·q. Taking the remainder brings
	// a total of zero with negative noise back from just below H·q.
	value, step := timesTop(y[0]), timesTop(c.delta)
	value.Sub(value, noise).Add(value, new(big.Int).Rsh(step, 1)).Mod(value, timesTop(field.Q))
	return value.Div(value, step).Uint64()
}

// eachSlot gives every slot in order, with the index of its value in a ballot and the Δ·Pⁱ that multiplies it.
func (p *Params) eachSlot(visit func(slot, value int, scale field.Element)) {
	slot := 0
	for value := range p.valuesLen() {
		c := &powerSum
		if value < p.ballotCounts() {
			c = &p.counters[value%len(p.counters)]
		}
		scale := c.delta
		for range c.slots {
			visit(slot, value, scale)
			slot, scale = slot+1, field.Mul(scale, c.base%field.Q)
		}
	}
}

// checkWithheld refuses a list that is not of the job's groups, in rising order.
func (p *Params) checkWithheld(withheld []uint32) error {
	for i, group := range withheld {
		if uint64(group) >= uint64(p.tallyGroups()) || (i > 0 && group <= withheld[i-1]) {
			return fmt.Errorf("%w: groups %v cannot be withheld from a job of %d", ErrMalformed, withheld, p.tallyGroups())
		}
	}
	return nil
}

// withhold clears the withheld groups' blocks of v, which has an entry for each slot or count of version 2.
func (p *Params) withhold(v []uint64, withheld []uint32) {
	size := len(v) / p.blocks()
	for _, group := range withheld {
		clear(v[(1+int(group))*size:][:size])
	}
}
