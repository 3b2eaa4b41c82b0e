package beacon

import (
	"errors"

	"github.com/cloudflare/circl/ecc/bls12381"
	"github.com/cloudflare/circl/sign/bls"

	"github.com/quorumglass/quorumglass/api"
)

// A Share is one replica's secret point on the polynomial whose value at zero is
// the beacon's key. It is safe for concurrent use.
type Share struct {
	private        *bls.PrivateKey[bls.KeyG2SigG1]
	secret, public []byte
}

// ParseShare reads what [Share.Secret] returns.
func ParseShare(secret []byte) (*Share, error) {
	private := new(bls.PrivateKey[bls.KeyG2SigG1])
	if len(secret) != bls12381.ScalarSize || private.UnmarshalBinary(secret) != nil {
		return nil, errors.New("beacon: not a share of a key")
	}
	public, err := private.PublicKey().MarshalBinary()
	return &Share{private: private, secret: secret, public: public}, err
}

// Secret returns the share as a big-endian number.
func (s *Share) Secret() []byte { return s.secret }

// Public returns the key that verifies the share's parts, as the roster has it.
func (s *Share) Public() []byte { return s.public }

// Part returns this replica's part of a request's beacon. The request must be
// cosigned: parts of one that is not would let its author choose whether to go ahead.
func (s *Share) Part(requested *api.Requested) []byte {
	return bls.Sign(s.private, requestMessage(requested))
}

// Combine returns the verified beacon that the first k parts give. Parts has a
// place for each replica, which is nil if its part is missing.
//
// Parts are verified only if their beacon is wrong. Then Combine returns no
// beacon, but the places of the false ones. With fewer than k it returns neither.
func (s *Source) Combine(requested *api.Requested, parts [][]byte) (beacon *api.Beacon, liars []int) {
	var chosen []int
	for replica, part := range parts {
		if part != nil && len(chosen) < s.threshold {
			chosen = append(chosen, replica)
		}
	}
	if len(chosen) < s.threshold {
		return nil, nil
	}
	beacon = &api.Beacon{Signature: interpolate(chosen, parts)}
	if s.Verify(requested, beacon) == nil {
		return beacon, nil
	}
	for _, replica := range chosen {
		if !verify(s.shareKeys[replica], requested, parts[replica]) {
			liars = append(liars, replica)
		}
	}
	return nil, liars
}

// interpolate returns Σ λ_i · part_i over the chosen replicas, or nil if a part is no point.
func interpolate(chosen []int, parts [][]byte) []byte {
	var sum bls12381.G1
	sum.SetIdentity()
	for _, replica := range chosen {
		var term bls12381.G1
		if term.SetBytes(parts[replica]) != nil {
			return nil
		}
		term.ScalarMult(lagrange(replica, chosen), &term)
		sum.Add(&sum, &term)
	}
	return sum.BytesCompressed()
}

// lagrange returns λ_i = Π x_j / (x_j - x_i), over the other chosen j.
func lagrange(i int, chosen []int) *bls12381.Scalar {
	var numerator, denominator, difference bls12381.Scalar
	numerator.SetOne()
	denominator.SetOne()
	for _, j := range chosen {
		if j == i {
			continue
		}
		difference.Sub(pointOf(j), pointOf(i))
		numerator.Mul(&numerator, pointOf(j))
		denominator.Mul(&denominator, &difference)
	}
	denominator.Inv(&denominator)
	numerator.Mul(&numerator, &denominator)
	return &numerator
}

// pointOf returns x_i, at which a replica holds the polynomial: its number, from 1.
func pointOf(replica int) *bls12381.Scalar {
	x := new(bls12381.Scalar)
	x.SetUint64(uint64(replica) + 1)
	return x
}
