package proof_test

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// TestForgersCannotStuffABallot sets the forgers on a real job. The attacker
// encrypts a legal vote, adds one more vote to the ciphertext, and tries to get
// it past the verifier that gateways and members run.
//
// The attacker writes out the ballot's equations for itself, as it would have
// to. CheckForgers confirms that the product accepts its honest proofs.
func TestForgersCannotStuffABallot(t *testing.T) {
	for profile, proofs := range map[bfv.Profile]proof.Profile{bfv.Toy: proof.Toy, bfv.Standard: proof.Standard} {
		t.Run(profile.String(), func(t *testing.T) {
			a := newAttacker(profile)
			witness, honest := a.encryptVote()
			stuffed := slices.Clone(honest)
			stuffed[a.degree] = field.Add(stuffed[a.degree], a.job.Params().Delta)

			ciphertexts := map[bool][]field.Element{true: honest, false: stuffed}
			proof.CheckForgers(t, proofs, a.statement(honest), a.statement(stuffed), witness, func(isTrue bool, forged []byte) error {
				_, err := a.job.VerifyVote(a.key, []byte(credential), field.AppendPacked(nil, ciphertexts[isTrue]), forged)
				return err
			})
		})
	}
}

const (
	options     = 2 // of one question, with one pick
	noiseDigits = 8
	credential  = "the attacker's credential"
)

type attacker struct {
	job    *bfv.Job
	key    *bfv.Key
	degree int
	a, b   []field.Element // in NTT form
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newAttacker(profile bfv.Profile) *attacker {
	var network [32]byte
	var keys []*bfv.OperatorKey
	var members []bfv.Member
	for range 2 {
		key := must(bfv.GenerateOperatorSecret(profile, network)).Public()
		identity, _, _ := ed25519.GenerateKey(nil)
		keys, members = append(keys, key), append(members, bfv.Member{Identity: identity, KeyDigest: key.Digest()})
	}
	params := must(bfv.NewParams(bfv.Spec{
		Profile: profile, Members: 2, Threshold: 2, MaxWeight: 1000,
		Questions: []bfv.Question{{Options: options, Min: 1, Max: 1}},
	}))
	job := must(bfv.NewJob(network, [32]byte{1}, params, members))
	keyPart := func(dealer int) []byte { return must(params.SplitDealing(must(job.Deal(dealer, keys)))).KeyPart }

	n := profile.Degree()
	a := &attacker{job, must(bfv.SumKey(profile, keyPart(1), keyPart(2))), n, make([]field.Element, n), make([]field.Element, n)}
	source := a.jobChain("quorumglass/v1/polynomial-a")
	source.Draw().Elements(a.a)
	must(0, field.Unpack(a.b, a.key.Bytes()))
	field.NTT(a.a)
	field.NTT(a.b)
	return a
}

func (a *attacker) jobChain(label string) transcript.Chain {
	c, digest := transcript.New(label), a.job.Digest()
	c.Absorb(digest[:])
	return c
}

// times multiplies a polynomial in NTT form by v, padded with zeros.
func times(poly, v []field.Element) []field.Element {
	product := make([]field.Element, len(poly))
	copy(product, v)
	field.NTT(product)
	field.MulVec(product, product, poly)
	field.InvNTT(product)
	return product
}

// encryptVote returns the witness u‖e1‖e0‖x‖x′ and ciphertext c1‖c0 of a vote for the first option.
func (a *attacker) encryptVote() (witness []int8, ciphertext []field.Element) {
	n := a.degree
	witness = make([]int8, 2*n+noiseDigits*options)
	transcript.Secret().Trits(witness)
	w := make([]field.Element, len(witness))
	field.FromTrits(w, witness)

	c1, c0 := times(a.a, w[:n]), times(a.b, w[:n])[:options]
	field.AddVec(c1, c1, w[n:2*n])
	for d := range noiseDigits {
		field.ScaleAddVec(c0, w[2*n+d*options:][:options], field.Pow(3, uint64(d)))
	}
	c0[0] = field.Add(c0[0], a.job.Params().Delta)
	return append(witness, 1, 0, 0, -1), slices.Concat(c1, c0)
}

func (a *attacker) statement(ciphertext []field.Element) proof.Statement {
	n, keyDigest := a.degree, a.key.Digest()
	bound := a.jobChain("quorumglass/v1/ballot-proof")
	bound.Absorb(keyDigest[:])
	bound.AbsorbString(credential)
	bound.AbsorbVector(ciphertext)
	aT, bT := slices.Clone(a.a), slices.Clone(a.b)
	slices.Reverse(aT)
	slices.Reverse(bT)

	transpose := func(dst, r []field.Element) field.Element {
		onC1, onC0, onBits, onPicks := r[:n], r[n:][:options], r[n+options:][:options], r[n+2*options]
		field.AddVec(dst[:n], times(aT, onC1), times(bT, onC0))
		copy(dst[n:], onC1)
		for d := range noiseDigits {
			field.ScaleVec(dst[2*n+d*options:][:options], onC0, field.Pow(3, uint64(d)))
		}
		sum, bits := field.Add(field.Dot(r[:n+options], ciphertext), onPicks), dst[2*n+noiseDigits*options:]
		for i, onBit := range onBits {
			bits[i] = field.Add(field.Mul(onC0[i], a.job.Params().Delta), field.Add(onBit, onPicks))
			bits[options+i] = field.Neg(onBit)
			sum = field.Add(sum, onBit)
		}
		return sum
	}
	return proof.Statement{WitnessLen: 2*n + (noiseDigits+2)*options, Equations: n + 2*options + 1, Chain: bound, Transpose: transpose}
}
