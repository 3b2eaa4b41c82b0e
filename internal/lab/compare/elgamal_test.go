package compare

// This file has a pick-one ballot in exponential ElGamal on ristretto255. It is
// here to be timed, has had no review, and takes no care to run in constant time.
//
// With a key K_i for each option, a vote for option j is R = r·G and
// C_i = r·K_i + [i = j]·G. The voter commits to the n bits of j, and is then given
// a challenge γ. Σ γ^i·C_i encrypts γ^j under the key Σ γ^i·K_i, and γ^j is a product
// with one factor for each bit, which the method of Groth and Kohlweiss
// ("One-out-of-many proofs", 2015) proves in 2n points. Every check is linear in
// the points, so a whole batch is one sum of multiples.

import (
	"crypto/sha512"
	"math/bits"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

type (
	point  = *curve.RistrettoPoint
	number = *scalar.Scalar
)

var generator = curve.RISTRETTO_BASEPOINT_POINT

func anyNumber() number      { return must(scalar.New().SetRandom(nil)) }
func add(a, b number) number { return scalar.New().Add(a, b) }
func sub(a, b number) number { return scalar.New().Sub(a, b) }
func mul(a, b number) number { return scalar.New().Mul(a, b) }

func multiples(by []number, of []point) point {
	return curve.NewRistrettoPoint().MultiscalarMulVartime(by, of)
}

func list[T any](n int, item func(i int) T) (items []T) {
	for i := range n {
		items = append(items, item(i))
	}
	return items
}

// series returns first, first·x, first·x²...
func series(first, x number, n int) []number {
	terms := []number{first}
	for i := range n - 1 {
		terms = append(terms, mul(terms[i], x))
	}
	return terms
}

func appendAll[T interface{ MarshalBinary() ([]byte, error) }](data []byte, values ...T) []byte {
	for _, value := range values {
		data = append(data, must(value.MarshalBinary())...)
	}
	return data
}

func hashToNumber(data []byte) number {
	sum := sha512.Sum512(data)
	return must(scalar.NewFromBytesModOrderWide(sum[:]))
}

// A ballot begins with a pass and ends with a signature, of the sizes of ours.
const (
	passTerms = 16 + ed25519.PublicKeySize
	passSize  = passTerms + ed25519.SignatureSize
)

type elGamal struct {
	k, n      int // options, and the bits of an option's number
	secrets   []number
	keys      []point
	bases     []point // of commitments: one for each bit, and G
	registrar ed25519.PrivateKey
}

// newElGamal takes a power of two. One party makes its keys, since only ballots are timed.
func newElGamal(k int) *elGamal {
	e := &elGamal{k: k, n: bits.Len(uint(k - 1)), secrets: list(k, func(int) number { return anyNumber() })}
	e.keys = list(k, func(i int) point { return multiples(e.secrets[i:i+1], []point{generator}) })
	e.bases = append(list(e.n, func(int) point { return must(curve.NewRistrettoPoint().SetRandom(nil)) }), generator)
	_, e.registrar, _ = ed25519.GenerateKey(nil)
	return e
}

func (e *elGamal) makeBallot(voter, choice int) []byte { return e.cast(choice, choice) }

// cast encrypts a vote for each of picks, and tries to prove that it is for claimed alone.
func (e *elGamal) cast(claimed int, picks ...int) []byte {
	public, voter, _ := ed25519.GenerateKey(nil)
	data := append(make([]byte, 16), public...)
	data = append(data, ed25519.Sign(e.registrar, data)...)

	r := anyNumber()
	ciphertext := list(e.k, func(i int) point { return curve.NewRistrettoPoint().Mul(e.keys[i], r) })
	for _, pick := range picks {
		ciphertext[pick].Add(ciphertext[pick], generator)
	}
	data = appendAll(data, append(ciphertext, multiples([]number{r}, []point{generator}))...)
	data = e.prove(data, claimed, r)
	return append(data, ed25519.Sign(voter, data)...)
}

// steps returns γ^(2^l) − 1 for each bit l, so that γ^j = Π (1 + bit_l·step_l).
func (e *elGamal) steps(gamma number) []number {
	return list(e.n, func(int) number {
		step := sub(gamma, scalar.One())
		gamma = mul(gamma, gamma)
		return step
	})
}

func (e *elGamal) prove(data []byte, choice int, r number) []byte {
	bit := list(e.n, func(l int) number { return scalar.NewFromUint64(uint64(choice >> l & 1)) })
	mask, blinds := list(e.n, func(int) number { return anyNumber() }), list(4, func(int) number { return anyNumber() })
	// The answers are f = bit·x + mask. The last two commitments are to the terms of f·(x − f), which has no x² if bit is one.
	for i, value := range []func(l int) number{
		func(l int) number { return bit[l] },
		func(l int) number { return mask[l] },
		func(l int) number { return mul(mask[l], sub(scalar.One(), add(bit[l], bit[l]))) },
		func(l int) number { return sub(scalar.New(), mul(mask[l], mask[l])) },
	} {
		data = appendAll(data, multiples(append(list(e.n, value), blinds[i]), e.bases))
	}
	gamma := hashToNumber(data)
	key := multiples(series(scalar.One(), gamma, e.k), e.keys)

	// product is Π (x + f_l·step_l), lowest term first. Its top term is γ^j, and the others are sent encrypted.
	product := []number{scalar.One()}
	for l, step := range e.steps(gamma) {
		next := append(list(l+1, func(d int) number { return mul(product[d], mul(mask[l], step)) }), scalar.New())
		for d := range product {
			next[d+1] = add(next[d+1], mul(product[d], add(scalar.One(), mul(bit[l], step))))
		}
		product = next
	}
	nonces := append(list(e.n, func(int) number { return anyNumber() }), r)
	for d := range e.n {
		data = appendAll(data, multiples(nonces[d:d+1], []point{generator}), multiples([]number{nonces[d], product[d]}, []point{key, generator}))
	}
	x, z := hashToNumber(data), scalar.New()
	for d, power := range series(scalar.One(), x, e.n+1) {
		z = add(z, mul(power, nonces[d]))
	}
	data = appendAll(data, list(e.n, func(l int) number { return add(mul(bit[l], x), mask[l]) })...)
	return appendAll(data, add(mul(blinds[0], x), blinds[1]), add(mul(blinds[2], x), blinds[3]), z)
}

func (e *elGamal) readPoints(data []byte) []point {
	return list(e.k+5+2*e.n, func(i int) point {
		return must(curve.NewRistrettoPoint().SetCompressed((*curve.CompressedRistretto)(data[passSize+32*i:])))
	})
}

// verifyBatch adds up the four equations of every ballot, each with a random weight.
func (e *elGamal) verifyBatch(ballots [][]byte) bool {
	signatures := ed25519.NewBatchVerifierWithCapacity(2 * len(ballots)).ForceNoPublicKeyExpansion()
	points := slices.Concat(e.keys, e.bases)
	by := list(len(points), func(int) number { return scalar.New() })
	onKeys, onBases := slices.Clone(by[:e.k]), slices.Clone(by[e.k:])
	for _, data := range ballots {
		signed := data[:len(data)-ed25519.SignatureSize]
		signatures.Add(ed25519.PublicKey(e.registrar[32:]), data[:passTerms], data[passTerms:passSize])
		signatures.Add(data[16:passTerms], signed, data[len(signed):])

		own := e.readPoints(data)
		end := passSize + 32*len(own)
		gamma, x := hashToNumber(data[:end-64*e.n]), hashToNumber(data[:end])
		answers := list(e.n+3, func(i int) number { return must(scalar.NewFromCanonicalBytes(data[end+32*i:][:32])) })
		f, z, w := answers[:e.n], answers[e.n:], list(4, func(int) number { return anyNumber() })

		product := scalar.One()
		for l, step := range e.steps(gamma) {
			product = mul(product, add(x, mul(f[l], step)))
			onBases[l].Sub(onBases[l], mul(f[l], add(w[0], mul(w[1], sub(x, f[l])))))
		}
		onBases[e.n].Sub(onBases[e.n], add(add(mul(w[0], z[0]), mul(w[1], z[1])), add(mul(w[2], z[2]), mul(w[3], product))))
		for i, term := range series(mul(w[3], z[2]), gamma, e.k) {
			onKeys[i].Sub(onKeys[i], term)
		}
		left, right := series(w[2], x, e.n+1), series(w[3], x, e.n+1)
		by = append(append(by, series(right[e.n], gamma, e.k)...), left[e.n], mul(w[0], x), w[0], mul(w[1], x), w[1])
		for d := range e.n {
			by = append(by, left[d], right[d])
		}
		points = append(points, own...)
	}
	return signatures.VerifyBatchOnly(nil) && multiples(by, points).IsIdentity()
}

func TestElGamalTakesOnlyOnePick(t *testing.T) {
	e := newElGamal(16)
	good := [][]byte{e.makeBallot(0, 0), e.makeBallot(1, 5), e.makeBallot(2, 15)}
	if !e.verifyBatch(good) {
		t.Fatal("good ballots were refused")
	}
	points := e.readPoints(good[1])
	for i, secret := range e.secrets {
		plain := multiples([]number{scalar.One(), sub(scalar.New(), secret)}, []point{points[i], points[e.k]})
		if (i == 5 && plain.Equal(generator) != 1) || (i != 5 && !plain.IsIdentity()) {
			t.Errorf("option %d decrypts wrongly", i)
		}
	}
	for _, picks := range [][]int{{}, {4}, {5, 5}, {5, 6}} {
		if e.verifyBatch(append(good, e.cast(5, picks...))) {
			t.Errorf("a vote for %v was taken", picks)
		}
	}
}
