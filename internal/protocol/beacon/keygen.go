package beacon

import (
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/ecc/bls12381"
)

// The key is made as in Pedersen's "A threshold cryptosystem without a trusted
// party". Each replica d picks a polynomial f_d of k coefficients a_dj, publishes
// the commitments C_dj = a_dj · G, and gives replica i the value f_d(x_i). The key
// is Σ f_d(0), which nobody computes, and replica i's share is Σ f_d(x_i).
//
// A dealer must be bound to its commitments before it sees any other's, or it could
// choose them to cancel the rest. Package founding sees to that.

// ErrFalseValue reports a value that is not on the polynomial that its dealer committed to.
var ErrFalseValue = errors.New("beacon: the value does not match the dealer's commitments")

// A Polynomial is one replica's secret contribution to the key.
type Polynomial []bls12381.Scalar

// NewPolynomial derives k coefficients from a secret seed of 32 bytes or more.
func NewPolynomial(seed []byte, k int) Polynomial {
	f := make(Polynomial, k)
	for j := range f {
		// Twice the group's size, so that reducing it leaves no bias.
		wide, err := hkdf.Key(sha256.New, seed, nil, fmt.Sprint("quorumglass/v2/beacon-coefficient ", j), 2*bls12381.ScalarSize)
		if err != nil {
			panic(err) // the length is allowed
		}
		f[j].SetBytes(wide)
	}
	return f
}

// Commit returns the commitments, from the constant term up.
func (f Polynomial) Commit() (encoded [][]byte) {
	for j := range f {
		var point bls12381.G2
		point.ScalarMult(&f[j], bls12381.G2Generator())
		encoded = append(encoded, point.BytesCompressed())
	}
	return encoded
}

// Value returns f(x_i), which is for replica i alone.
func (f Polynomial) Value(replica int) []byte {
	var value bls12381.Scalar
	for j := range slices.Backward(f) {
		value.Mul(&value, pointOf(replica))
		value.Add(&value, &f[j])
	}
	encoded, _ := value.MarshalBinary() // it never fails
	return encoded
}

// A Keygen adds up what one replica is dealt.
type Keygen struct {
	self        int
	share       bls12381.Scalar
	commitments []bls12381.G2 // Σ_d C_dj, for each j
}

// NewKeygen starts the sum for a replica, numbered from 0, and a threshold.
func NewKeygen(self, k int) *Keygen {
	g := &Keygen{self: self, commitments: make([]bls12381.G2, k)}
	for j := range g.commitments {
		g.commitments[j].SetIdentity()
	}
	return g
}

// Add takes a dealer's commitments and its value for this replica, if
// f_d(x_i) · G = Σ_j x_i^j · C_dj.
func (g *Keygen) Add(commitments [][]byte, value []byte) error {
	if len(commitments) != len(g.commitments) {
		return fmt.Errorf("beacon: %d commitments, for a threshold of %d", len(commitments), len(g.commitments))
	}
	points := make([]bls12381.G2, len(commitments))
	for j := range points {
		if err := points[j].SetBytes(commitments[j]); err != nil {
			return fmt.Errorf("beacon: a commitment is not in the group: %w", err)
		}
	}
	var scalar bls12381.Scalar
	if len(value) != bls12381.ScalarSize || scalar.UnmarshalBinary(value) != nil {
		return ErrFalseValue
	}
	var public bls12381.G2
	public.ScalarMult(&scalar, bls12381.G2Generator())
	if !public.IsEqual(evaluate(points, g.self)) {
		return ErrFalseValue
	}

	g.share.Add(&g.share, &scalar)
	for j := range points {
		g.commitments[j].Add(&g.commitments[j], &points[j])
	}
	return nil
}

func evaluate(commitments []bls12381.G2, replica int) *bls12381.G2 {
	sum := new(bls12381.G2)
	sum.SetIdentity()
	for j := range slices.Backward(commitments) {
		sum.ScalarMult(pointOf(replica), sum)
		sum.Add(sum, &commitments[j])
	}
	return sum
}

// Share returns this replica's share, once every dealer has been added.
func (g *Keygen) Share() (*Share, error) {
	secret, _ := g.share.MarshalBinary() // it never fails
	return ParseShare(secret)
}

// Key returns the beacon's public key, once every dealer has been added.
func (g *Keygen) Key() []byte { return g.commitments[0].BytesCompressed() }

// ShareKey returns the public key of any replica's share.
func (g *Keygen) ShareKey(replica int) []byte {
	return evaluate(g.commitments, replica).BytesCompressed()
}
