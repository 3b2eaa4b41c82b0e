package ballot

import (
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
)

func honestClaim(name int) claim {
	key, message := signingKey(name), []byte("a message")
	return claim{key: key.Public().(ed25519.PublicKey), message: message, signature: ed25519.Sign(key, message)}
}

// twistedClaim is signed with points of small order added to the key and the
// commitment, which is where rules for Ed25519 part ways.
func twistedClaim(inKey, inCommitment *curve.EdwardsPoint) claim {
	secret, nonce, message := scalar.NewFromUint64(12345), scalar.NewFromUint64(67890), []byte("a message")
	encode := func(s *scalar.Scalar, twist *curve.EdwardsPoint) []byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return must(point.Add(point, twist).MarshalBinary())
	}
	key, commitment := encode(secret, inKey), encode(nonce, inCommitment)
	hash := sha512.Sum512(slices.Concat(commitment, key, message))
	response := must(scalar.NewFromBytesModOrderWide(hash[:]))
	response.Mul(response, secret).Add(response, nonce)
	return claim{key: key, message: message, signature: slices.Concat(commitment, must(response.MarshalBinary()))}
}

func TestASignatureFaresTheSameAloneAndInCompany(t *testing.T) {
	check := func(name string, c claim, want bool) {
		t.Helper()
		if c.holds() != want {
			t.Errorf("%s, alone: got %v", name, !want)
		}
		if got := whichHold([]claim{honestClaim(1), c, honestClaim(2)}); !slices.Equal(got, []bool{true, want, true}) {
			t.Errorf("%s, between two true claims: got %v, want %v in the middle", name, got, want)
		}
	}
	for _, inKey := range curve.EIGHT_TORSION {
		for _, inCommitment := range curve.EIGHT_TORSION {
			check("twisted", twistedClaim(inKey, inCommitment), true)
		}
	}
	c := honestClaim(0)
	check("honest", c, true)
	check("short key", claim{c.key[1:], c.message, c.signature}, false)
	check("short signature", claim{c.key, c.message, c.signature[1:]}, false)
	check("other message", claim{c.key, nil, c.signature}, false)
	for at := range c.signature {
		check("altered signature", claim{c.key, c.message, flipped(c.signature, at)}, false)
		check("altered key", claim{flipped(c.key, at/2), c.message, c.signature}, false)
	}

	// Adding the group's order to the response must not give a ballot a second digest.
	order := [32]byte{}
	scalar.BASEPOINT_ORDER.ToBytes(order[:])
	unreduced, carry := slices.Clone(c.signature), 0
	for i, b := range order {
		carry += int(unreduced[32+i]) + int(b)
		unreduced[32+i], carry = byte(carry), carry>>8
	}
	check("unreduced response", claim{c.key, c.message, unreduced}, false)
}

func TestVerifyEachBlamesOnlyOffenders(t *testing.T) {
	e := newElection(bfv.Toy, 3, 2, testContests)
	good := func(serial uint32) []byte { return e.cast(testPass(serial, 1), testVote) }
	parts := must(Split(e.Job.Params(), good(6)))
	ballots := [][]byte{
		good(0)[:200],
		good(1),
		flipped(good(2), CredentialSize-2),
		good(3),
		flipped(good(4), CredentialSize+1),
		good(testVoters),
		Seal(testPass(6, 1), parts.Ciphertext, flipped(parts.Proof, 0)),
		good(7),
	}
	want := []error{ErrMalformed, nil, ErrIneligible, nil, ErrBadSignature, ErrIneligible, ErrBadProof, nil}
	for i, verdict := range e.VerifyEach(ballots) {
		wantError(t, "in company", verdict.Err, want[i])
		if want[i] == nil && verdict.Ballot.Entry != (Entry{Serial: uint32(i), Weight: 1, Digest: Digest(ballots[i]), CiphertextDigest: verdict.Ballot.Ciphertext.Digest()}) {
			t.Errorf("ballot %d became %+v", i, verdict.Ballot.Entry)
		}
	}
}
