package bfv

import (
	"math"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// No proof can show that a secret is random, and every tally would be right if none were.
func TestSecretsHaveTheirSpread(t *testing.T) {
	c := newCommittee(sizedSpec(Toy, 50000, 2, 128))
	p, r := c.params, testRing(t, Toy)
	samples := map[string]vector{}
	for range 200 {
		dealing, operator := p.drawDealingWitness(transcript.Secret()), make([]int8, 6*r.degree)
		must(GenerateOperatorSecret(Toy, testNetwork)).derive(operator)
		d, v := cutDealingWitness(p, dealing), c.deriveVoteNoise(r, c.key, randomSeed())
		last := d.slices[p.Members-1]
		for name, trits := range map[string][]int8{
			"z": operator[:3*r.degree], "f": operator[3*r.degree:],
			"s": d.s, "e": d.e, "r": last.r, "a slice's e1": last.e1, "e2": last.e2, "e3": last.e3,
		} {
			samples[name] = append(samples[name], refOfTrits(trits)...)
		}
		samples["E"] = append(samples["E"], p.dealtSecret(r, dealing)[r.degree:]...)
		samples["u"], samples["a vote's e1"] = append(samples["u"], v.u...), append(samples["a vote's e1"], v.e1...)
		samples["e0"] = append(samples["e0"], (*ref)(&v.e0).nextWithin(p.Slots, 3280)...)
	}

	// A value uniform within ±B has a variance of B(B + 1)/3.
	uniform := func(bound float64) float64 { return math.Sqrt(bound * (bound + 1) / 3) }
	notTrits := map[string]float64{"E": math.Sqrt(16) * uniform(float64(p.Beta)/16), "e0": uniform(3280)}
	for name, sample := range samples {
		// The estimates' own deviation is under 0.5%.
		if got := deviation(sample) / max(notTrits[name], uniform(1)); math.Abs(got-1) > 0.05 {
			t.Errorf("%s has %.3f times the deviation that it should", name, got)
		}
	}
}

func deviation(v vector) float64 {
	var squares float64
	for _, x := range v {
		squares += math.Pow(float64(field.Centered(x)), 2)
	}
	return math.Sqrt(squares / float64(len(v)))
}
