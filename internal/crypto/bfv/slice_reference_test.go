package bfv

import (
	"math"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

// This file writes version 3's statements forward, from docs/cryptography-3-committee.md, with
// schoolbook arithmetic. Like reference_test.go it shares no layout code with the package.

// A refSlices has the page's constants for one job.
type refSlices struct {
	n, smudged, l, p int
	phi, sigma       uint64
	g                ref
}

func (c panel) refSlices() refSlices {
	n, t := c.params.Profile.Degree(), c.params.Threshold
	s := refSlices{n: n, smudged: c.params.Smudged, phi: uint64(2*t + 1), sigma: uint64(2*t*(2*n+1) + 1), g: coefficientsOf(c.g())}
	s.l = int(math.Log(q)/math.Log(float64(s.phi))) - 1
	s.p = int(math.Log(q/float64(s.sigma)) / math.Log(float64(s.phi)))
	return s
}

func ceilDiv(a, b int) int { return (a + b - 1) / b }

func (s refSlices) planeLen() int { return min(s.n, s.smudged) }
func (s refSlices) planes() int   { return s.smudged / s.planeLen() }
func (s refSlices) a3Len() int    { return ceilDiv(s.planes(), s.l) * s.planeLen() }

func (s refSlices) h(line string, i int) ref {
	chain, h := chainOf("quorumglass/v3/polynomial-h", testNetwork[:], []byte(line)), make(ref, s.n)
	chain.AbsorbUint(uint64(i))
	chain.Draw().Elements(h)
	return h
}

// folder is Σ φ^i·X^(-i·m).
func (s refSlices) folder(c int) ref {
	sum, place := make(ref, s.n), uint64(1)
	for i := range c {
		power := (2*s.n - i*ceilDiv(s.n, c)) % (2 * s.n)
		sum[power%s.n] = (sum[power%s.n] + mulMod(place, []uint64{1, q - 1}[power/s.n])) % q
		place *= s.phi
	}
	return sum
}

func (s refSlices) fold(c int, v ref) ref { return s.folder(c).times(v)[:ceilDiv(s.n, c)] }

// stacked is Σ φ^i·(plane i) over one run.
func (s refSlices) stacked(run, length int, plane func(int) ref) ref {
	sum, place := make(ref, length), s.phi
	for i := run * s.l; i < min((run+1)*s.l, s.planes()); i++ {
		sum, place = sum.plus(plane(i).scaled(place)), place*s.phi
	}
	return sum
}

type refLines struct{ a1, c, a4, a3, a2 ref }

func (s refSlices) cut(v ref) refLines {
	return refLines{v.next(s.n), v.next(ceilDiv(s.n, s.p)), v.next(ceilDiv(s.n, s.l)), v.next(s.a3Len()), v.next(len(v))}
}

// seal reads an opening off the front of w, and returns its slice with an x of zero.
// With no key it reads only what a share proves.
func (s refSlices) seal(w *ref, key ref) (lines refLines) {
	head := 11 * s.n / 64
	if key != nil {
		head = s.n
	}
	r, e2, e3, e5, e1 := w.next(s.n), w.next(s.n+s.smudged), w.next(s.a3Len()), w.next(ceilDiv(s.n, s.l)), w.next(head)
	lines.a1 = s.g.times(r)[:head].plus(e1)
	if m := ceilDiv(s.n, s.p); key != nil {
		lines.c = key.times(r)[:m].plus(w.next(m)).plus(s.fold(s.p, r).scaled(s.sigma))
	}
	lines.a4 = s.h("A4", 0).times(r)[:len(e5)].plus(e5).plus(s.fold(s.l, e2[:s.n]).scaled(s.phi))
	m := s.planeLen()
	for run := range ceilDiv(s.planes(), s.l) {
		planes := s.stacked(run, m, func(i int) ref { return e2[s.n+i*m:][:m] })
		lines.a3 = append(lines.a3, s.h("A3", run).times(r)[:m].plus(e3.next(m)).plus(planes)...)
	}
	for i := range 1 + s.planes() {
		lines.a2 = append(lines.a2, s.h("A2", i).times(r)...)
	}
	lines.a2 = lines.a2[:len(e2)].plus(e2)
	return lines
}

func (c panel) refDealing(body []byte) system {
	p, s := c.params, c.refSlices()
	return func(w ref) []equation {
		rest := body
		next := func(elements int) ref { return refOfBytes(take(&rest, ceilDiv(51*elements, 8))) }
		secret, e, smudging := w.next(s.n), w.next(s.n), w.nextWithin(s.smudged, int64(p.Beta))
		equations := []equation{{"b_i", e.minus(coefficientsOf(c.a()).times(secret)).minus(next(s.n))}}
		x := []ref{slices.Concat(secret, smudging)}
		for i, key := range c.keys {
			own := s.seal(&w, refOfBytes(key.Bytes())[:s.n])
			sent := len(slices.Concat(own.a1, own.c, own.a4, own.a3))
			if p.Threshold <= i+1 && i < p.Members {
				sent += len(own.a2)
			}
			public, a2 := s.cut(next(sent)), make(ref, len(own.a2))
			copy(a2, public.a2)
			equations = append(equations, equation{"A1", own.a1.minus(public.a1)}, equation{"C", own.c.minus(public.c)},
				equation{"A4", own.a4.minus(public.a4)}, equation{"A3", own.a3.minus(public.a3)})
			if i < p.Members {
				x = append(x, a2.minus(own.a2))
			} else {
				x[0] = slices.Concat(secret, smudging.plus(a2.minus(own.a2)[s.n:]))
			}
		}
		return append(equations, degreeEquations(x, p.Threshold)...)
	}
}

func (c panel) refShare(slice []byte, total *Total, value []byte) system {
	s := c.refSlices()
	return func(w ref) []equation {
		own, public := s.seal(&w, nil), s.cut(refOfBytes(slice))
		x, c1s := public.a2.minus(own.a2), refOfBytes(total.Bytes()[36+4*len(total.Ranges()):])
		var d ref
		for _, slots := range total.Ranges() {
			d = append(d, c1s.next(s.n).times(x[:s.n])[slots.From:slots.To]...)
		}
		return []equation{
			{"A1", own.a1.minus(public.a1[:len(own.a1)])}, {"A4", own.a4.minus(public.a4)}, {"A3", own.a3.minus(public.a3)},
			{"d_j", d.plus(x[s.n:][:len(d)]).minus(refOfBytes(value))},
		}
	}
}

func TestVersion3TransposesMatchTheSpecification(t *testing.T) {
	check := func(spec Spec, locked bool, ranges ...SlotRange) {
		c, r := newPanel(spec, locked), testRing(t, spec.Profile)
		body := c.dealings[0][:c.params.dealingBodySize()]
		c.refDealing(body).checkTranspose(t, "dealing", must(must(c.newDealer(r, 1, c.keys)).statement(r, body)))

		total, plain := c.totalOf(ranges...)
		value := field.AppendPacked(nil, plain)
		statement := must(c.verifier(2).statementOf(r, total, value))
		if !slices.Equal(statement.Places, referencePlaces(int64(spec.Threshold))) {
			t.Errorf("a share's place values are %v", statement.Places)
		}
		statement.WitnessLen /= len(statement.Places)
		c.refShare(c.slices[1], total, value).checkTranspose(t, "share", statement)
	}
	check(panelSpec(Toy, 21, 11, 16, 0), false, SlotRange{0, 16})
	check(panelSpec(Toy, 4, 3, 256, 0), true, SlotRange{3, 250})
	check(panelSpec(Toy, 3, 2, 250, 21), true, SlotRange{0, 250}, SlotRange{9, 9}, SlotRange{7, 249}, SlotRange{0, 250})
	if !testing.Short() {
		check(panelSpec(Standard, 2, 2, 700, 2), true, SlotRange{0, 700}, SlotRange{1, 700}, SlotRange{0, 699})
	}
}

// The simulator makes a slice from ring-LWE samples of r alone. If those look uniform, so does the
// slice. Each h is a sample's multiplier plus a function of others', and so is uniform if they are.
func TestASimulatorMakesSlicesFromSamplesAlone(t *testing.T) {
	for k, spec := range map[int]Spec{5000: panelSpec(Standard, 11, 11, 1000, 4), 16: panelSpec(Standard, 2, 2, 16, 0), 5500: panelSpec(Toy, 3, 3, 250, 21)} {
		c := drawPanel(spec, false)
		if c.params.Decrypted != k {
			t.Fatalf("K is %d, want %d", c.params.Decrypted, k)
		}
		s, sealer, r := c.refSlices(), c.sealer(), testRing(t, spec.Profile)
		o := sealer.cutOpening(elementsOf(zeroOrRandom(1, sealer.openingLen())))
		sample := func(multiplier, noise ref) ref { return multiplier.times(o.r)[:len(noise)].plus(noise) }

		m, ofKey := s.planeLen(), sample(s.h("A2", 0), o.e2[:s.n])
		var a3, ofPlanes ref
		for i := range s.planes() {
			ofPlanes = append(ofPlanes, sample(s.h("A2", 1+i), o.e2[s.n+i*m:][:m])...)
		}
		for run := range ceilDiv(s.planes(), s.l) {
			multiplier := s.h("A3", run).minus(s.stacked(run, s.n, func(i int) ref { return s.h("A2", 1+i) }))
			a3 = append(a3, sample(multiplier, o.e3[run*m:][:m]).plus(s.stacked(run, m, func(i int) ref { return ofPlanes[i*m:][:m] }))...)
		}
		simulated := slices.Concat(
			sample(s.g, o.e1),
			sample(refOfBytes(c.keys[0].Bytes())[:s.n].plus(s.folder(s.p).scaled(s.sigma)), o.e4),
			sample(s.h("A4", 0).minus(s.folder(s.l).times(s.h("A2", 0)).scaled(s.phi)), o.e5).plus(s.fold(s.l, ofKey).scaled(s.phi)),
			a3, ofKey, ofPlanes)

		sealed := make(ref, sealer.sliceLen())
		sealer.seal(r, sealer.cutLines(sealed), must(c.keys[0].first(r)), o)
		if !slices.Equal(sealed, simulated) {
			t.Errorf("K = %d: the simulator's slice differs", k)
		}
	}
}

func TestTheHeadOfA1BindsR(t *testing.T) {
	for profile, bits := range map[Profile]float64{Standard: 1100, Toy: 128} {
		for threshold := 2; threshold <= MaxMembers; threshold++ {
			n, head := float64(profile.Degree()), float64(newSliceLayout(profile.Degree(), threshold, 1).headLen())
			bound := float64(2 * threshold)
			// A difference's norm is at most (2t·√N)^N, and q divides it once for each point at which it vanishes.
			if vanishing := math.Log2(bound*math.Sqrt(n)) / math.Log2(q); vanishing >= 0.23 || head > 0.77*n {
				t.Errorf("%v, t = %d: the head of a difference's product need not be uniform", profile, threshold)
			}
			if odds := (n+head)*math.Log2(2*bound+1) - head*math.Log2(q); odds > -bits {
				t.Errorf("%v, t = %d: a second r has odds of 2^%.0f", profile, threshold, odds)
			}
		}
	}
}
