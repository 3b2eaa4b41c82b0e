package bfv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

// proveVote proves any ciphertext with any witness, and returns the verifier's verdict.
func (c *committee) proveVote(ciphertext *Ciphertext, witness []int8) error {
	statement := c.voteStatement(c.key, testCredential, ciphertext, ciphertext.Bytes())
	proved := must(proof.Prove(c.params.Profile.proofs(), statement, witness))
	_, err := c.VerifyVote(c.key, testCredential, ciphertext.Bytes(), proved)
	return err
}

// The questions are 1 of 3, 1 to 3 of 5, and 0 or 1 of 2, so the slack is two bits and one.
func TestIllegalVotesAreRefused(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		for _, test := range []struct {
			name        string
			vote, slack []int8
			clampTwins  bool // keep each x′ a trit, and break its equation instead
			flaws       []string
		}{
			{"the fewest picks", []int8{1, 0, 0, 0, 0, 0, 0, 1, 0, 0}, []int8{1, 1, 1}, false, nil},
			{"the most picks", []int8{0, 0, 1, 1, 1, 1, 0, 0, 0, 1}, []int8{0, 0, 0}, false, nil},
			{"a counter of 2", []int8{1, 0, 0, 2, 0, 0, 0, 0, 0, 0}, []int8{1, 0, 1}, false, []string{"trits"}},
			{"1, 1, -1", []int8{1, 1, -1, 1, 0, 0, 0, 0, 0, 0}, []int8{1, 1, 1}, false, []string{"trits"}},
			{"1, 1, -1 in trits", []int8{1, 1, -1, 1, 0, 0, 0, 0, 0, 0}, []int8{1, 1, 1}, true, []string{"bits"}},
			{"min - 1 picks", []int8{1, 0, 0, 0, 0, 0, 0, 0, 0, 0}, []int8{1, 1, 1}, false, []string{"picks"}},
			{"min - 1 picks, slack 2", []int8{1, 0, 0, 0, 0, 0, 0, 0, 0, 0}, []int8{2, 1, 1}, false, []string{"trits"}},
			{"max + 1 picks", []int8{1, 0, 0, 1, 1, 1, 1, 0, 0, 0}, []int8{0, 0, 1}, false, []string{"picks"}},
			{"max + 1 picks, slack -1", []int8{1, 0, 0, 1, 1, 1, 1, 0, 0, 0}, []int8{-1, 0, 1}, true, []string{"bits"}},
			{"a pick moved between questions", []int8{1, 1, 0, 1, 0, 0, 0, 0, 0, 0}, []int8{1, 0, 1}, false, []string{"picks"}},
		} {
			t.Run(test.name, func(t *testing.T) {
				witness := c.deriveVoteWitness(c.key, randomSeed())
				w := cutVoteWitness(c.params, witness)
				writeBits(w.vote, test.vote, test.clampTwins)
				writeBits(w.slack, test.slack, test.clampTwins)
				vote := Vote(refOfTrits(test.vote))
				ciphertext := c.encrypt(c.key, vote, witness)
				checkCheat(t, c.voteSystem(ciphertext.Bytes()), witness, c.proveVote(ciphertext, witness), test.flaws...)

				if _, _, err := c.EncryptVote(c.key, testCredential, vote, randomSeed()); test.flaws != nil {
					wantError(t, "an honest voter", err, ErrIllegalVote)
				}
			})
		}
	})
}

func writeBits(b bits[int8], values []int8, clampTwins bool) {
	for i, x := range values {
		setBit(b, i, int64(x))
		if clampTwins {
			b.xPrime[i] = max(b.xPrime[i], -1)
		}
	}
}

func TestNothingHidesInAVotesNoise(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		add := func(x *field.Element, y field.Element) { *x = field.Add(*x, y) }
		type witness = voteWitness[int8]
		for _, test := range []struct {
			name  string
			cheat func(witness, *Ciphertext)
			flaw  string
		}{
			{"a vote in e0", func(_ witness, ct *Ciphertext) { add(&ct.c0()[0], c.params.Delta) }, "c0"},
			{"e0 = 3281", func(_ witness, ct *Ciphertext) { add(&ct.c0()[0], 1) }, "c0"},
			{"e0 = 3281 with a digit of 2", func(w witness, ct *Ciphertext) { add(&ct.c0()[0], 1); w.e0[0] = 2 }, "trits"},
			{"e1 = 2", func(_ witness, ct *Ciphertext) { add(&ct.c1()[0], 1) }, "c1"},
			{"e1 = 2 in the witness", func(w witness, ct *Ciphertext) { add(&ct.c1()[0], 1); w.e1[0] = 2 }, "trits"},
		} {
			t.Run(test.name, func(t *testing.T) {
				trits := c.deriveVoteWitness(c.key, randomSeed())
				c.params.writeVoteBits(trits, testVote)
				w := cutVoteWitness(c.params, trits)
				fill(w.e0, 1)
				fill(w.e1, 1)
				ciphertext := c.encrypt(c.key, testVote, trits)
				test.cheat(w, ciphertext)
				checkCheat(t, c.voteSystem(ciphertext.Bytes()), trits, c.proveVote(ciphertext, trits), test.flaw)
			})
		}
	})
}

func TestVoteProofIsBound(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	ciphertext, proved, err := c.EncryptVote(c.key, testCredential, testVote, randomSeed())
	if err != nil {
		t.Fatal(err)
	}
	verify := func(job *Job, key *Key, credential, ciphertext []byte) error {
		_, err := job.VerifyVote(key, credential, ciphertext, proved)
		return err
	}
	renamedKey := *c.key
	renamedKey.digest[0] ^= 1
	standardKey := must(ParseKey(Standard, make([]byte, Standard.KeySize())))

	wantError(t, "unchanged", verify(c.Job, c.key, testCredential, ciphertext), nil)
	wantError(t, "job digest", verify(c.otherJob(), c.key, testCredential, ciphertext), ErrBadProof)
	wantError(t, "key digest", verify(c.Job, &renamedKey, testCredential, ciphertext), ErrBadProof)
	wantError(t, "credential", verify(c.Job, c.key, flipped(testCredential, 0), ciphertext), ErrBadProof)
	wantError(t, "ciphertext", verify(c.Job, c.key, testCredential, c.vote(testVote).Bytes()), ErrBadProof)
	wantError(t, "profile", verify(c.Job, standardKey, testCredential, ciphertext), ErrMalformed)
}

// A forger who could choose a part of y after seeing the challenges would
// need no witness, and no honest proof shows whether it was absorbed.
func TestChallengesDependOnAllOfEachMessage(t *testing.T) {
	c, r := newCommittee(testSpec(Toy, 3, 2)), testRing(t, Toy)
	p, total := c.params, c.vote(testVote)
	value := c.keyShare(1).decrypt(&rings, total)
	ciphertext := func(data []byte) *Ciphertext { return must(ParseCiphertext(Toy, p.Counters, data)) }
	share := func(slice, total, value []byte) proof.Statement {
		return must(must(c.NewShareVerifier(c.key.Digest(), 1, c.keys[0], slice)).statement(r, ciphertext(total), value))
	}
	for _, test := range []struct {
		name      string
		data      []byte
		statement func([]byte) proof.Statement
	}{
		{"vote", total.Bytes(), func(b []byte) proof.Statement { return c.voteStatement(c.key, testCredential, ciphertext(b), b) }},
		{"dealing", c.dealings[0][:p.dealingBodySize()], func(b []byte) proof.Statement {
			return must(c.dealingStatement(r, 1, must(c.recipients(r, 1, c.keys)), b))
		}},
		{"slice", c.slices[0], func(b []byte) proof.Statement { return share(b, total.Bytes(), value) }},
		{"total", total.Bytes(), func(b []byte) proof.Statement { return share(c.slices[0], b, value) }},
		{"d_j", value, func(b []byte) proof.Statement { return share(c.slices[0], total.Bytes(), b) }},
	} {
		for _, at := range []int{0, len(test.data) / 2, len(test.data) - 1} {
			if test.statement(flipped(test.data, at)).Chain == test.statement(test.data).Chain {
				t.Errorf("%s: byte %d is not absorbed", test.name, at)
			}
		}
	}
}

func TestEncryptionFollowsItsSeed(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	seed := randomSeed()
	proved, _, err := c.EncryptVote(c.key, testCredential, testVote, seed)
	if err != nil || !bytes.Equal(proved, must(c.Encrypt(c.key, testVote, seed)).Bytes()) {
		t.Errorf("one seed gave two ciphertexts (error %v)", err)
	}
	if slices.Equal(c.vote(testVote).c1(), c.vote(testVote).c1()) {
		t.Error("two seeds gave one c1")
	}
	_, err = c.Encrypt(c.key, testVote[1:], seed)
	wantError(t, "a short vote", err, ErrIllegalVote)
}
