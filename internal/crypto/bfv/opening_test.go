package bfv

import (
	"bytes"
	"testing"
)

func (c *committee) opening(member int) *Opening {
	return must(c.Anchor(c.key.Digest(), member, c.secrets[member-1], c.slices[member-1]))
}

func TestAnOpeningOutlivesTheOperatorsSecret(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		total := c.vote(testVote)
		plain := must(c.prover(2).Finish(total, nil))
		logged, stored := c.opening(2).Anchor(), c.opening(2).Bytes()
		verifier := must(c.verifier(2).VerifyAnchor(logged))
		_, other := c.anchoredProver(2)
		c.secrets[1].Erase()

		opening := must(ParseOpening(stored))
		wantError(t, "another proof of its commitment", c.CheckOpening(opening, logged), nil)
		wantError(t, "another commitment", c.CheckOpening(opening, other), ErrWrongKey)
		first, second := must(must(c.ResumeShare(opening)).Finish(total, nil)), must(must(c.ResumeShare(opening)).Finish(total, nil))
		for _, share := range []Share{first, second} {
			wantError(t, "a resumed share", verifier.Verify(total, nil, share), nil)
			if !bytes.Equal(share.Value, plain.Value) {
				t.Error("a resumed share has another value")
			}
		}
		if bytes.Equal(first.Proof[:32], second.Proof[:32]) {
			t.Error("two proofs opened one commitment of the proof engine")
		}

		opening.Erase()
		_, err := c.ResumeShare(opening)
		wantError(t, "an erased opening", err, ErrWrongKey)
	})
}

func TestEachSliceHasItsOwnOpening(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	secret, usual := c.secrets[0], c.opening(1)
	for name, other := range map[string]*Opening{
		"key":    must(c.Anchor(Digest{1}, 1, secret, c.slices[0])),
		"member": c.opening(2),
		"secret": c.secrets[1].openingFor(usual.bound),
	} {
		if other.seed == usual.seed {
			t.Errorf("another %s has the same opening", name)
		}
	}
	if bytes.Contains(usual.Bytes(), secret.Seed()) {
		t.Error("an opening holds the operator's secret")
	}
}

func FuzzOpening(f *testing.F) {
	c := newCommittee(testSpec(Toy, 3, 2))
	f.Add(c.opening(1).Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		opening, err := ParseOpening(data)
		if err != nil {
			return
		}
		if !bytes.Equal(opening.Bytes(), data) {
			t.Fatal("an opening has two encodings")
		}
		c.CheckOpening(opening, opening.Anchor())
	})
}
