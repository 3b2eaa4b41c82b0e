package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// Like those of timing_test.go, this runs only with -timing.
func TestTimingOfOpening(t *testing.T) {
	c, r := newPanel(panelSpec(Standard, 3, 3, 16, 0), false), testRing(t, Standard)
	p, s := c.params, c.sealer()
	// opening times all three steps, for a key and a slice that are made of the given trits.
	opening := func(trits func(class, n int) []int8, spoil func(class int, o sliceOpening), plant func(mask vector)) bfvtest.Trial {
		return func(class int) func() {
			r := newRing(Standard)
			defer r.Release()
			z, o := trits(class, s.degree), elementsOf(trits(class, s.openingLen()))
			spoil(class, s.cutOpening(o))
			key := slices.Clone(r.ntt(r.negated(r.product(s.g.forward, r.ntt(elementsOf(z))))))
			slice := slices.Clone(s.sealed(r, key, o))
			return func() {
				r := newRing(Standard)
				defer r.Release()
				mask := s.unwrap(r, s.cutLines(slice), z)
				plant(mask)
				s.open(r, slice, key, mask)
			}
		}
	}
	random, intact, nothing := func(_, n int) []int8 { return zeroOrRandom(1, n) }, func(int, sliceOpening) {}, func(vector) {}
	bfvtest.NoLeak(t, "zero or random secrets", opening(zeroOrRandom, intact, nothing))
	bfvtest.NoLeak(t, "refused for one value of e4, or for nearly all", opening(random, func(class int, o sliceOpening) {
		bump(o.e4, -1, 9+int64(class)*int64(s.ofMask.unit))
	}, nothing))
	bfvtest.PlantedLeak(t, "with a branch on each value of r", opening(zeroOrRandom, intact, func(mask vector) {
		for _, x := range mask {
			if x != 0 {
				timingSink = field.Mul(timingSink, 3)
			}
		}
	}))

	d := must(c.newDealer(r, 1, c.keys))
	bfvtest.NoLeak(t, "dealing, zero or random secrets", func(class int) func() {
		witness := zeroOrRandom(class, p.dealingWitnessLen())
		return func() {
			r := newRing(Standard)
			defer r.Release()
			d.body(r, witness)
		}
	})
	total, _ := c.fullTotal()
	bfvtest.NoLeak(t, "decryption, zero or random key share", func(class int) func() {
		share := &keyShare{params: p, x: randomRef(p.sharedLen())}
		field.ScaleVec(share.x, share.x, uint64(class))
		return func() { share.valueOf(&rings, total) }
	})
}
