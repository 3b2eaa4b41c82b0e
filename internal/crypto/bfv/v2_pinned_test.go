package bfv

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"testing/cryptotest"
)

// TestVersion2ProversGiveTheSameBytes holds them to version 2.1's, which gave these digests from the same randomness.
func TestVersion2ProversGiveTheSameBytes(t *testing.T) {
	for profile, want := range map[Profile]string{
		Toy:      "4528c957f278c2b1eaf2efb53cc918fd730ad0b817f32c1db4b76cfb49e1cb0b",
		Standard: "7f711595cc87c5694e4739ce4568f970348c4edf7ac05111b526d093edf03231",
	} {
		cryptotest.SetGlobalRandom(t, 1)
		c := newCommittee(testSpec(profile, 4, 3))
		total, opening := c.vote(testVote), must(c.Anchor(c.key.Digest(), 4, c.secrets[3], c.slices[3]))
		plain, anchored := must(c.prover(1).Finish(total, nil)), must(must(c.ResumeShare(opening)).Finish(total, nil))
		all := slices.Concat(c.dealings, c.slices, [][]byte{c.keys[0].Bytes(), opening.Bytes(), plain.Value, plain.Proof, anchored.Value, anchored.Proof})
		if got := fmt.Sprintf("%x", sha256.Sum256(slices.Concat(all...))); got != want {
			t.Errorf("%v: the messages hash to %s, want %s", profile, got, want)
		}
	}
}
