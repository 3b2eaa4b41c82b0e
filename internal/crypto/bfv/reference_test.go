package bfv

// This file writes each statement's A and y forward, straight from the
// specification, with schoolbook arithmetic. It shares no arithmetic and no
// layout code with the package, whose transposes it is there to check.

import (
	"math/big"
	mathbits "math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
)

const q = 1<<51 - 1<<17 + 1

func mulMod(a, b uint64) uint64 {
	hi, lo := mathbits.Mul64(a, b)
	return mathbits.Rem64(hi, lo, q)
}

// A ref is a vector modulo q whose operations return new vectors.
type ref []uint64

func (a ref) plus(b ref) ref {
	sum := make(ref, max(len(a), len(b)))
	for i := range sum {
		sum[i] = (a[i] + b[i]) % q
	}
	return sum
}

func (a ref) scaled(c uint64) (scaled ref) {
	for _, x := range a {
		scaled = append(scaled, mulMod(x, c))
	}
	return scaled
}

func (a ref) minus(b ref) ref { return a.plus(b.scaled(q - 1)) }

// times multiplies modulo X^N + 1.
func (a ref) times(b ref) ref {
	n := len(a)
	shifted := slices.Concat(b.scaled(q-1), b) // entry n + i is b's coefficient of X^i, for i from -n
	product := make(ref, n)
	for i := range product {
		var hi, lo uint64
		for j, x := range a {
			h, l := mathbits.Mul64(x, shifted[n+i-j])
			var carry uint64
			lo, carry = mathbits.Add64(lo, l, 0)
			hi += h + carry
		}
		product[i] = mathbits.Rem64(hi, lo, q)
	}
	return product
}

func (a ref) dot(b ref) (sum uint64) {
	for i := range max(len(a), len(b)) {
		sum = (sum + mulMod(a[i], b[i])) % q
	}
	return sum
}

// next cuts n entries off the front.
func (a *ref) next(n int) ref {
	head := (*a)[:n]
	*a = (*a)[n:]
	return head
}

// nextWithin cuts off the digits of n values within ±bound, and returns the values.
func (a *ref) nextWithin(n int, bound int64) ref {
	values := make(ref, n)
	for _, place := range referencePlaces(bound) {
		values = values.plus(a.next(n).scaled(place))
	}
	return values
}

func referencePlaces(bound int64) (places []uint64) {
	power := int64(1)
	for (3*power-1)/2 < bound {
		places = append(places, uint64(power))
		power *= 3
	}
	return append(places, uint64(bound-(power-1)/2))
}

func randomRef(n int) ref {
	v := make(ref, n)
	for i := range v {
		v[i] = rand.Uint64N(q)
	}
	return v
}

func refOfTrits(trits []int8) (v ref) {
	for _, x := range trits {
		v = append(v, uint64(q+int64(x))%q)
	}
	return v
}

func refOfBytes(data []byte) ref {
	v := make(ref, 8*len(data)/51)
	for bit := range 51 * len(v) {
		v[bit/51] |= uint64(data[bit/8]>>(bit%8)&1) << (bit % 51)
	}
	return v
}

func coefficientsOf(p publicPoly) ref {
	v := slices.Clone(p.forward)
	field.InvNTT(v)
	return ref(v)
}

func loHi(polys, v ref, k int) (lo, hi ref) {
	n := len(v)
	third := polys[2*n:].times(v)
	return slices.Concat(polys[:n].times(v), third[:k]), slices.Concat(polys[n:2*n].times(v), third[k:2*k])
}

// An equation is a named run of rows, each given as A·w - y.
type equation struct {
	name     string
	residual ref
}

// A system gives the equations' residuals at any w.
type system func(w ref) []equation

// voteEntries returns z = B·x + c.
func (c *committee) voteEntries(v Voter, ciphertext []byte, x ref) (z ref) {
	p, rule := c.params, question.RuleOf(c.params.Questions)
	n, k, public := p.Profile.Degree(), p.Slots, refOfBytes(ciphertext)
	x, powers := x[:len(x)-p.Powers], x[len(x)-p.Powers:]
	z, _ = cubesAsWritten(powers)
	z = append(z, x...)
	if p.IgnoreWeights {
		v.Weight = 1
	}
	u, low := x.next(n), public[n:]
	for place := uint64(3); place <= 2187; place *= 3 {
		low = low.minus(x.next(k).scaled(place))
	}
	bits := x
	signed := func(i int64) uint64 { return uint64(i%q+q) % q }
	valueOf := func(f question.Form) uint64 {
		value := signed(f.Constant)
		for _, term := range f.Terms {
			value = (value + mulMod(signed(term.Times), bits[term.Bit])) % q
		}
		return value
	}
	var m ref
	for block := range uint32(1 + p.Groups) {
		for i, counter := range p.counters {
			slot := mulMod(mulMod(q/(counter.most+1), v.Weight), valueOf(rule.Counters[i]))
			if block != 0 && block != 1+v.Group {
				slot = 0
			}
			for range counter.slots {
				m, slot = append(m, slot), mulMod(slot, counter.base)
			}
		}
	}
	for _, power := range powers {
		m = append(m, ref{1, 1 << 17, 1 << 34}.scaled(power)...)
	}
	z = slices.Concat(z, public[:n].minus(coefficientsOf(c.a()).times(u)), low.minus(refOfBytes(c.key.Bytes()).times(u)[:k]).minus(m))
	z = append(z, bits.minus(slices.Repeat(ref{1}, len(bits)))...)
	for _, f := range rule.Trits {
		z = append(z, valueOf(f))
	}
	if len(powers) > 0 {
		gap := powers[0] + q - valueOf(rule.Ranking)
		z = append(z, (gap+1)%q, (gap-1)%q)
	}
	return z
}

// checkVoteTranspose checks ⟨Bᵀr, x⟩ + ⟨r, c⟩ = ⟨r, z⟩ at a random r, for a random x and for zero.
func (c *committee) checkVoteTranspose(t *testing.T, v Voter, ciphertext *Ciphertext) {
	t.Helper()
	statement := c.voteStatement(c.key, v, ciphertext, c.params.Version.HashCiphertext(ciphertext.Bytes()).digest)
	r, transposed := randomRef(statement.Checked), make(ref, statement.Committed)
	constant := statement.Transpose(transposed, slices.Clone(r))
	for _, x := range []ref{randomRef(len(transposed)), make(ref, len(transposed))} {
		z := c.voteEntries(v, ciphertext.Bytes(), x)
		if len(z) != len(r) || (transposed.dot(x)+constant)%q != r.dot(z) {
			t.Error("vote: the transpose is wrong")
		}
	}
}

func (c *committee) dealingSystem(body []byte) system {
	p := c.params
	n, k := p.Profile.Degree(), p.Slots
	keySize := 51 * n / 8
	return func(w ref) []equation {
		s, e, smudging := w.next(n), w.next(n), w.nextWithin(k, int64(p.Beta))
		x := []ref{slices.Concat(s, smudging)}
		var firsts, thirds []equation
		rest := body[keySize:]
		for i, key := range c.keys {
			r, e1, e2, e3 := w.next(n), w.next(n), w.next(n+k), w.next(n+k)
			sent := 2*n + k
			if i+1 >= p.Threshold {
				sent += n + k
			}
			size := (51*sent + 7) / 8
			public := refOfBytes(rest[:size])
			c1, c2, c3 := public[:n], make(ref, n+k), public[sent-n-k:]
			copy(c2, public[n:sent-n-k])
			rest = rest[size:]
			lo, hi := loHi(refOfBytes(key.Bytes()), r, k)
			x = append(x, c2.minus(lo).minus(e2))
			firsts = append(firsts, equation{"C1", coefficientsOf(c.g()).times(r).plus(e1).minus(c1)})
			thirds = append(thirds, equation{"C3", hi.plus(e3).plus(x[i+1].scaled(1 << 25)).minus(c3)})
		}
		keyPart := equation{"b_i", e.minus(coefficientsOf(c.a()).times(s)).minus(refOfBytes(body[:keySize]))}
		return slices.Concat([]equation{keyPart}, firsts, thirds, degreeEquations(x, p.Threshold))
	}
}

// degreeEquations say that the values at 0…n lie on a polynomial of degree below t.
func degreeEquations(x []ref, t int) (equations []equation) {
	for d := range len(x) - t {
		sum := make(ref, len(x[0]))
		for j := range x {
			weight := big.NewInt(1)
			for l := range x {
				if l != j {
					weight.Mul(weight, big.NewInt(int64(j-l)))
				}
			}
			weight.ModInverse(weight, big.NewInt(q))
			power := new(big.Int).Exp(big.NewInt(int64(j)), big.NewInt(int64(d)), big.NewInt(q))
			sum = sum.plus(x[j].scaled(mulMod(weight.Uint64(), power.Uint64())))
		}
		equations = append(equations, equation{"degree", sum})
	}
	return equations
}

// A source reads a key share off the front of w, and gives the equations that fix it.
type source func(w *ref) (x ref, equations []equation)

func (c *committee) bySlice(member int, slice []byte) source {
	p := c.params
	n, k := p.Profile.Degree(), p.Slots
	bound := int64(p.Threshold * (2*n + 1))
	return func(w *ref) (x ref, equations []equation) {
		z, f, v2, v3 := w.next(3*n), w.next(3*n), w.nextWithin(n+k, bound), w.nextWithin(n+k, bound)
		key, public := refOfBytes(c.keys[member-1].Bytes()), refOfBytes(slice)
		for i := range 3 {
			gz := coefficientsOf(c.g()).times(z[i*n:][:n])
			equations = append(equations, equation{"P", f.next(n).minus(gz).minus(key.next(n))})
		}
		lo, hi := loHi(z, public.next(n), k)
		y2, y3 := public.next(n+k).plus(lo), public.next(n+k).plus(hi)
		x = y2.minus(v2)
		return x, append(equations, equation{"noise", x.scaled(1 << 25).minus(y3.minus(v3))})
	}
}

func (c *committee) byAnchor(body []byte) source {
	n, k := c.params.Profile.Degree(), c.params.Slots
	h := func(i int) ref { return coefficientsOf(c.h()[i-1]) }
	return func(w *ref) (ref, []equation) {
		r, e1, e2, e3 := w.next(n), w.next(n), w.next(n+k), w.next(k)
		public, tails := refOfBytes(body), h(4).times(r)
		a1, a2, a3 := public.next(n), public.next(n+k), public.next(k)
		x := a2.minus(slices.Concat(h(3).times(r), tails[:k])).minus(e2)
		return x, []equation{
			{"A1", h(1).times(r).plus(h(2).times(e2[:n])).plus(e1).minus(a1)},
			{"A3", tails[k : 2*k].plus(e3).plus(x[n:].scaled(1 << 25)).minus(a3)},
		}
	}
}

func (c *committee) shareSystem(keyShare source, total *Ciphertext, value []byte, withheld ...uint32) system {
	n, k := c.params.Profile.Degree(), c.params.Slots
	return func(w ref) []equation {
		x, equations := keyShare(&w)
		c1 := refOfBytes(total.Bytes())[:n]
		d, block := c1.times(x[:n])[:k].plus(x[n:]), k/(1+c.params.Groups)
		for _, group := range withheld {
			clear(d[block*int(1+group):][:block])
		}
		return append(equations, equation{"d_j", d.minus(refOfBytes(value))})
	}
}

func (c *committee) anchorSystem(member int, slice, body []byte) system {
	return func(w ref) []equation {
		x, ofSlice := c.bySlice(member, slice)(&w)
		anchored, ofAnchor := c.byAnchor(body)(&w)
		return slices.Concat(ofSlice, ofAnchor, []equation{{"same x", x.minus(anchored)}})
	}
}

func (s system) residuals(w ref) (all ref) {
	for _, eq := range s(w) {
		all = append(all, eq.residual...)
	}
	return all
}

// flaws names what keeps a witness from satisfying the system.
func (s system) flaws(witness []int8) (names []string) {
	if slices.Min(witness) < -1 || slices.Max(witness) > 1 {
		names = append(names, "trits")
	}
	for _, eq := range s(refOfTrits(witness)) {
		if slices.Max(eq.residual) != 0 && !slices.Contains(names, eq.name) {
			names = append(names, eq.name)
		}
	}
	return names
}

// checkTranspose checks ⟨Aᵀr, w⟩ = ⟨r, A·w⟩, and ⟨r, y⟩, at a random r and w.
func (s system) checkTranspose(t *testing.T, what string, statement proof.Statement) {
	t.Helper()
	w, r := randomRef(statement.WitnessLen), randomRef(statement.Equations)
	y := s.residuals(make(ref, len(w))).scaled(q - 1)
	if len(y) != len(r) {
		t.Fatalf("%s: %d equations, want %d", what, len(r), len(y))
	}
	transposed := make(ref, len(w))
	if got := statement.Transpose(transposed, slices.Clone(r)); got != r.dot(y) {
		t.Errorf("%s: ⟨r, y⟩ is wrong", what)
	}
	if transposed.dot(w) != r.dot(s.residuals(w).plus(y)) {
		t.Errorf("%s: ⟨Aᵀr, w⟩ ≠ ⟨r, A·w⟩", what)
	}
}

func TestTransposesMatchTheSpecification(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		widest := testSpec(profile, 2, 2)
		widest.Questions = []question.Question{{Options: profile.MaxSlots() - 1, Min: 2, Max: 9}, {Options: 1, Max: 1}}
		grouped := Spec{Profile: profile, Members: 2, Threshold: 2, MaxBallots: 100, MaxWeight: 1 << 30, Groups: 2, Questions: []question.Question{questiontest.EveryKind[6], questiontest.EveryKind[9], questiontest.EveryKind[12]}}
		for _, spec := range []Spec{testSpec(profile, 10, 6), widest, grouped} {
			voter, withheld := Voter{Weight: 12345}, []uint32(nil)
			if spec.Groups > 0 {
				voter.Group, withheld = 1, []uint32{0}
			}
			c, r := newCommittee(spec), testRing(t, profile)

			body := c.dealings[0][:c.params.dealingBodySize()]
			c.dealingSystem(body).checkTranspose(t, "dealing", must(c.dealingStatement(r, 1, must(c.recipients(r, 1, c.keys)), body)))

			total := c.vote(randomVote(c.params))
			c.checkVoteTranspose(t, voter, total)

			value := c.keyShare(2).decrypt(&rings, total, nil)
			verifier := c.verifier(2)
			c.shareSystem(c.bySlice(2, c.slices[1]), total, value, withheld...).checkTranspose(t, "share", must(verifier.statement(r, total, withheld, value)))

			body = field.AppendPacked(nil, randomRef(c.params.anchorBodyLen()))
			c.anchorSystem(2, c.slices[1], body).checkTranspose(t, "anchor", must(verifier.anchorStatement(r, body)))
			c.shareSystem(c.byAnchor(body), total, value, withheld...).checkTranspose(t, "anchored share", must(verifier.anchoredTo(body).statement(r, total, withheld, value)))
		}
	})
}

// checkCheat checks that a cheat has just the named flaw, so that it tests
// what it says it does, and that the verifier refused it. A cheat with no flaw
// is the control: it takes the same path and must pass.
func checkCheat(t *testing.T, s system, witness []int8, verdict error, flaws ...string) {
	t.Helper()
	if got := s.flaws(witness); !slices.Equal(got, flaws) {
		t.Errorf("the cheat's flaws are %q, want %q", got, flaws)
	}
	if len(flaws) == 0 {
		wantError(t, "control", verdict, nil)
	} else {
		wantError(t, "cheat", verdict, ErrBadProof)
	}
}
