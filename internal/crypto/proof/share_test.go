package proof_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// TestForgersCannotFalsifyAShare sets the forgers on a real job. The attacker, a
// member with an anchor, adds one to the value of its share, and tries to get
// that past the verifier that replicas run.
//
// The attacker writes out the share's equations for itself, as it would have
// to. CheckForgers confirms that the product accepts its honest proofs.
func TestForgersCannotFalsifyAShare(t *testing.T) {
	for profile, proofs := range map[bfv.Profile]proof.Profile{bfv.Toy: proof.Toy, bfv.Standard: proof.Standard} {
		t.Run(profile.String(), func(t *testing.T) {
			a := newAttacker(profile)
			// The total is zero, so that the share's value is just the smudging x_E.
			total := must(bfv.NewCiphertext(profile, slots))
			honest, changed := vector{5, 6}, vector{6, 6}
			witness := a.setAnchor(honest)

			values := map[bool]vector{true: honest, false: changed}
			proof.CheckForgers(t, proofs, a.statement(total, honest), a.statement(total, changed), witness, func(isTrue bool, forged []byte) error {
				return a.verifier.Verify(total, nil, bfv.Share{Value: field.AppendPacked(nil, values[isTrue]), Proof: forged})
			})
		})
	}
}

const (
	slots = 2
	shift = 1 << 25
)

type vector = []field.Element

type attacker struct {
	degree     int
	h          [4]vector // in NTT form
	bound      transcript.Chain
	verifier   *bfv.ShareVerifier
	a1, a2, a3 vector // of A2, only the last k entries are not zero, and only those are here
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func chainOf(label string, fields ...[]byte) transcript.Chain {
	c := transcript.New("quorumglass/v2/" + label)
	for _, f := range fields {
		c.Absorb(f)
	}
	return c
}

func newAttacker(profile bfv.Profile) *attacker {
	var network, keyDigest [32]byte
	key := must(bfv.GenerateOperatorSecret(profile, network)).Public()
	var members []bfv.Member
	for range 2 {
		identity, _, _ := ed25519.GenerateKey(nil)
		members = append(members, bfv.Member{Identity: identity, KeyDigest: key.Digest()})
	}
	params := must(bfv.NewParams(bfv.Spec{
		Profile: profile, Members: 2, Threshold: 2, MaxBallots: 1000, MaxWeight: 1000,
		Questions: []question.Question{{Options: slots, Min: 1, Max: 1}},
	}))
	job, slice := must(bfv.NewJob(network, [32]byte{1}, params, members)), make([]byte, params.SliceSize())
	jobDigest := job.Digest()

	a := &attacker{degree: profile.Degree(), verifier: must(job.NewShareVerifier(keyDigest, 1, key, slice))}
	a.bound = chainOf("share-proof", jobDigest[:], keyDigest[:])
	a.bound.AbsorbUint(1)
	a.bound.Absorb(slice)
	for i := range a.h {
		source := chainOf("polynomial-h", network[:])
		source.AbsorbUint(uint64(i + 1))
		a.h[i] = make(vector, a.degree)
		source.Draw().Elements(a.h[i])
		field.NTT(a.h[i])
	}
	return a
}

// times multiplies a polynomial in NTT form by v, padded with zeros.
func times(poly, v vector) vector {
	product := make(vector, len(poly))
	copy(product, v)
	field.NTT(product)
	field.MulVec(product, product, poly)
	field.InvNTT(product)
	return product
}

func plus(first vector, rest ...vector) vector {
	sum := slices.Clone(first)
	for _, v := range rest {
		field.AddVec(sum, sum, v)
	}
	return sum
}

// setAnchor commits to the smudging, and returns the opening r‖e1‖e2‖e3.
func (a *attacker) setAnchor(smudging vector) []int8 {
	n := a.degree
	witness, w := make([]int8, 3*n+2*slots), make(vector, 3*n+2*slots)
	transcript.Secret().Trits(witness)
	field.FromTrits(w, witness)
	r, e1, e2, e3 := w[:n], w[n:2*n], w[2*n:][:n+slots], w[3*n+slots:]

	tails := times(a.h[3], r)
	a.a1 = plus(times(a.h[0], r), times(a.h[1], e2[:n]), e1)
	a.a2, a.a3 = plus(tails[:slots], e2[n:], smudging), plus(tails[slots:2*slots], e3)
	field.ScaleAddVec(a.a3, smudging, shift)

	body, state := field.AppendPacked(nil, slices.Concat(a.a1, make(vector, n), a.a2, a.a3)), a.bound.Digest()
	a.bound, a.verifier = chainOf("anchored-share-proof", state[:], body), must(a.verifier.TrustAnchor(body))
	return witness
}

func (a *attacker) statement(total *bfv.Ciphertext, value vector) proof.Statement {
	n, bound := a.degree, a.bound
	bound.Absorb(total.Bytes())
	bound.AbsorbUint(0) // withheld groups
	bound.AbsorbVector(value)
	transposed := func(i int) vector {
		h := slices.Clone(a.h[i])
		slices.Reverse(h)
		return h
	}
	transpose := func(dst, r vector) field.Element {
		onA1, onA3, onValue := r[:n], r[n:][:slots], r[n+slots:]
		onMask := slices.Clone(onValue)
		field.ScaleAddVec(onMask, onA3, shift)
		field.NegVec(onMask, onMask)
		onR := plus(times(transposed(0), onA1), times(transposed(3), slices.Concat(onMask, onA3)))
		copy(dst, slices.Concat(onR, onA1, times(transposed(1), onA1), onMask, onA3))
		return field.Dot(slices.Concat(onA1, onA3, onMask, onValue), slices.Concat(a.a1, a.a3, a.a2, value))
	}
	return proof.Statement{WitnessLen: 3*n + 2*slots, Equations: n + 2*slots, Chain: bound, Transpose: transpose}
}
