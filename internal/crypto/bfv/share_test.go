package bfv

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
)

func TestBadSharesAreRefused(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		p, total := c.params, c.vote(testVote)
		type witness = shareWitness[int8]
		// wrongV2 changes the last smudging entry's v2 by one, and the key share to match.
		wrongV2 := func(w witness, s *keyShare) {
			last := p.width() - 1
			step := int8(1)
			if w.v2[last] == 1 {
				step = -1
			}
			w.v2[last] += step
			s.x[last] = field.Sub(s.x[last], field.FromInt(int64(step)))
		}
		for _, test := range []struct {
			name  string
			owner int // of the secret and the slice that are passed off as member 1's
			cheat func(witness, *keyShare)
			flaws []string
		}{
			{"honest", 1, func(witness, *keyShare) {}, nil},
			{"a wrong d_j", 1, func(_ witness, s *keyShare) { s.x[p.width()-1] = field.Add(s.x[p.width()-1], 1) }, []string{"d_j"}},
			{"a wrong v2", 1, wrongV2, []string{"noise"}},
			{"another member's key", 2, func(witness, *keyShare) {}, []string{"P"}},
		} {
			t.Run(test.name, func(t *testing.T) {
				slice, trits := c.slices[test.owner-1], make([]int8, p.shareWitnessLen())
				keyShare := must(p.openSlice(c.secrets[test.owner-1], slice, trits))
				test.cheat(cutShareWitness(p, trits), keyShare)
				value := keyShare.decrypt(&rings, total, nil)

				verifier := must(c.NewShareVerifier(c.key.Digest(), 1, c.keys[0], slice))
				proved := must(proof.Prove(profile.proofs(), must(verifier.statement(testRing(t, profile), total, nil, value)), trits))
				checkCheat(t, c.shareSystem(c.bySlice(1, slice), total, value), trits, verifier.Verify(total, nil, Share{value, proved}), test.flaws...)
			})
		}
	})
}

func TestShareIsBound(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	// Member 3 has copied member 1's operator key, so that only its number differs.
	twins := *c.Job
	twins.members = []Member{c.members[0], c.members[1], c.members[0]}
	total := c.vote(testVote)
	share := must(c.prover(1).Finish(total, nil))
	verify := func(job *Job, keyDigest Digest, member int, slice []byte, total *Ciphertext) error {
		verifier, err := job.NewShareVerifier(keyDigest, member, c.keys[0], slice)
		if err != nil {
			return err
		}
		return verifier.Verify(total, nil, share)
	}
	key, slice := c.key.Digest(), c.slices[0]
	otherC0 := must(ParseCiphertext(total.profile, len(total.c0()), total.Bytes())) // No equation mentions c0.
	otherC0.c0()[0] = field.Add(total.c0()[0], 1)

	wantError(t, "unchanged", verify(&twins, key, 1, slice, total), nil)
	wantError(t, "job digest", verify(c.otherJob(), key, 1, slice, total), ErrBadProof)
	wantError(t, "key digest", verify(c.Job, Digest{}, 1, slice, total), ErrBadProof)
	wantError(t, "member number", verify(&twins, key, 3, slice, total), ErrBadProof)
	wantError(t, "slice", verify(c.Job, key, 1, c.slices[1], total), ErrBadProof)
	wantError(t, "total", verify(c.Job, key, 1, slice, c.vote(testVote)), ErrBadProof)
	wantError(t, "total's c0", verify(c.Job, key, 1, slice, otherC0), ErrBadProof)
	wantError(t, "unpinned key", verify(c.Job, key, 2, slice, total), ErrWrongKey)
	wantError(t, "member n + 1", verify(c.Job, key, 4, slice, total), ErrNotMember)
	wantError(t, "total of another k", verify(c.Job, key, 1, slice, must(NewCiphertext(Toy, 1))), ErrMalformed)
}

func TestShareNeedsTheMembersOwnSecretAndSlice(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	_, err := c.PrepareShare(c.key.Digest(), 1, c.secrets[1], c.slices[0])
	wantError(t, "another's secret", err, ErrWrongKey)
	_, err = c.PrepareShare(c.key.Digest(), 1, c.secrets[0], c.slices[1])
	wantError(t, "another's slice", err, ErrWrongKey)

	restored := must(NewOperatorSecret(Toy, testNetwork, c.secrets[0].Seed()))
	_, err = c.PrepareShare(c.key.Digest(), 1, restored, c.slices[0])
	wantError(t, "a secret restored from its seed", err, nil)
}

func TestProverMakesOneShare(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	prover := c.prover(1)
	var made atomic.Int32
	var racers sync.WaitGroup
	for range 8 {
		racers.Go(func() {
			if _, err := prover.Finish(c.vote(testVote), nil); err == nil {
				made.Add(1)
			} else {
				wantError(t, "a later share", err, ErrShareSpent)
			}
		})
	}
	racers.Wait()
	if made.Load() != 1 {
		t.Errorf("one prover made %d shares", made.Load())
	}

	discarded := c.prover(1)
	discarded.Discard()
	_, err := discarded.Finish(c.vote(testVote), nil)
	wantError(t, "a discarded prover", err, ErrShareSpent)
	if deviation(prover.keyShare.x) != 0 || deviation(discarded.keyShare.x) != 0 {
		t.Error("a key share was not erased")
	}
}

func TestSharesOmitAndBindTheWithheldGroups(t *testing.T) {
	c := newCommittee(Spec{Profile: Toy, Members: 3, Threshold: 2, MaxBallots: 100, MaxWeight: 100, Groups: 3, Questions: testQuestions})
	p, withheld := c.params, []uint32{0, 2}
	total, block := c.verifiedVote(t, Voter{Weight: 1}, testAnswers), p.Slots/4
	anchored, anchor := c.anchoredProver(1)
	for prover, verifier := range map[*ShareProver]*ShareVerifier{c.prover(1): c.verifier(1), anchored: must(c.verifier(1).VerifyAnchor(anchor))} {
		for _, bad := range [][]uint32{{3}, {2, 0}, {1, 1}} {
			_, err := prover.Finish(total, bad)
			wantError(t, "no list of groups", err, ErrMalformed)
		}
		share := must(prover.Finish(total, withheld))
		for slot, d := range refOfBytes(share.Value) {
			if (d == 0) != (slot/block%2 == 1) {
				t.Errorf("slot %d is %d", slot, d)
			}
		}
		wantError(t, "the same groups", verifier.Verify(total, withheld, share), nil)
		for _, other := range [][]uint32{nil, {0}, {0, 1, 2}} {
			wantError(t, "other groups", verifier.Verify(total, other, share), ErrBadProof)
		}
	}

	// A member cannot pass off a share that discloses a withheld group.
	trits := make([]int8, p.shareWitnessLen())
	value := must(p.openSlice(c.secrets[0], c.slices[0], trits)).decrypt(&rings, total, nil)
	proved := must(proof.Prove(proof.Toy, must(c.verifier(1).statement(testRing(t, Toy), total, withheld, value)), trits))
	checkCheat(t, c.shareSystem(c.bySlice(1, c.slices[0]), total, value, withheld...), trits, c.verifier(1).Verify(total, withheld, Share{value, proved}), "d_j")

	if counts := must(p.interpolate(total.C0(), c.verifiedShares(t, total, span(1, 2), withheld...))); slices.Equal(counts[block:2*block], testVote) {
		t.Error("the shares give a withheld group's counts")
	}
}
