package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

func fuzzCommittee() *committee { return newCommittee(testSpec(Toy, 3, 2)) }

func FuzzOperatorKey(f *testing.F) {
	bfvtest.Fuzz(f, fuzzCommittee().keys[0].Bytes(), func(data []byte) ([]byte, error) {
		key, err := ParseOperatorKeyFor(V2, Toy, data)
		if err != nil {
			return nil, err
		}
		r := newRing(Toy)
		defer r.Release()
		return field.AppendPacked(nil, must(key.unpack(r))), nil
	}, ErrMalformed)
}

func FuzzOperatorSecret(f *testing.F) {
	bfvtest.Fuzz(f, fuzzCommittee().secrets[0].Seed(), func(data []byte) ([]byte, error) {
		secret, err := NewOperatorSecret(Toy, testNetwork, data)
		if err != nil {
			return nil, err
		}
		return secret.Seed(), nil
	}, ErrMalformed)
}

func FuzzKey(f *testing.F) {
	bfvtest.Fuzz(f, fuzzCommittee().key.Bytes(), func(data []byte) ([]byte, error) {
		key, err := ParseKey(Toy, data)
		if err != nil {
			return nil, err
		}
		return must(SumKey(Toy, key.Bytes())).Bytes(), nil
	}, ErrMalformed)
}

func FuzzCiphertext(f *testing.F) {
	slots := fuzzCommittee().params.Slots
	bfvtest.Fuzz(f, fuzzCommittee().vote(testVote).Bytes(), func(data []byte) ([]byte, error) {
		c, err := ParseCiphertext(Toy, slots, data)
		if err != nil {
			return nil, err
		}
		return c.Bytes(), nil
	}, ErrMalformed)
}

func FuzzDealing(f *testing.F) {
	c := fuzzCommittee()
	bfvtest.Fuzz(f, c.dealings[0], c.decodeDealing, ErrMalformed, ErrBadProof)
}

func (c *committee) decodeDealing(data []byte) ([]byte, error) {
	if _, err := c.params.SumSlices([][]byte{data, c.dealings[1]}); err != nil {
		return nil, err
	}
	return c.dealings[0], c.VerifyDealing(1, c.keys, data)
}

func FuzzSlice(f *testing.F) {
	c := fuzzCommittee()
	bfvtest.Fuzz(f, c.slices[0], func(data []byte) ([]byte, error) {
		if _, err := c.open(1, data); err != nil {
			return nil, err
		}
		return sumPacked(Toy, "a slice", c.params.sliceLen(), [][]byte{data})
	}, ErrMalformed, ErrWrongKey)
}

func FuzzVote(f *testing.F) {
	c := fuzzCommittee()
	ciphertext, proved, err := c.EncryptVote(c.key, testVoter, testAnswers, randomSeed())
	if err != nil {
		f.Fatal(err)
	}
	valid := slices.Concat(ciphertext, proved)
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		cut := min(len(data), len(ciphertext))
		_, err := c.VerifyVote(c.key, testVoter, data[:cut], data[cut:])
		return valid, err
	}, ErrMalformed, ErrBadProof)
}

func FuzzShare(f *testing.F) {
	c := fuzzCommittee()
	total, verifier := c.vote(testVote), c.verifier(1)
	share := must(c.prover(1).Finish(total, nil))
	valid := slices.Concat(share.Value, share.Proof)
	bfvtest.Fuzz(f, valid, func(data []byte) ([]byte, error) {
		cut := min(len(data), len(share.Value))
		return valid, verifier.Verify(total, nil, Share{Value: data[:cut], Proof: data[cut:]})
	}, ErrMalformed, ErrBadProof)
}

func FuzzAnchor(f *testing.F) {
	c := fuzzCommittee()
	_, anchor := c.anchoredProver(1)
	verifier := c.verifier(1)
	bfvtest.Fuzz(f, anchor, func(data []byte) ([]byte, error) {
		_, err := verifier.VerifyAnchor(data)
		return anchor, err
	}, ErrMalformed, ErrBadProof)
}

func FuzzTally(f *testing.F) {
	c := fuzzCommittee()
	bfvtest.Fuzz(f, c.vote(testVote).C0(), func(data []byte) ([]byte, error) {
		if _, err := c.params.Tally(data, nil, []MemberValue{{1, data}, {3, data}}); err != nil {
			return nil, err
		}
		return sumPacked(Toy, "a value", c.params.Slots, [][]byte{data})
	}, ErrMalformed)
}
