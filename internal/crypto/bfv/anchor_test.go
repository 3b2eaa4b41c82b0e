package bfv

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/proof"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

func (c *committee) anchoredProver(member int) (*ShareProver, []byte) {
	prover, anchor, err := c.PrepareAnchoredShare(c.key.Digest(), member, c.secrets[member-1], c.slices[member-1])
	return must(prover, err), anchor
}

// anchorWitness returns member 1's key share, and a witness with a fresh opening.
func (c *committee) anchorWitness() (s *keyShare, witness, opening []int8) {
	witness = make([]int8, c.params.anchorWitnessLen())
	opening = witness[c.params.shareWitnessLen():]
	transcript.Secret().Trits(opening)
	return must(c.params.openSlice(c.secrets[0], c.slices[0], witness)), witness, opening
}

func TestAnAnchoredShareHasTheValueOfAPlainOne(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		total := c.vote(testVote)
		prover, anchor := c.anchoredProver(2)
		anchored, plain := must(prover.Finish(total, nil)), must(c.prover(2).Finish(total, nil))
		if !bytes.Equal(anchored.Value, plain.Value) {
			t.Error("the two values differ")
		}
		if len(anchor) > c.params.MaxAnchorSize() || len(anchored.Proof) >= len(plain.Proof) {
			t.Errorf("an anchor of %d bytes, and proofs of %d with it and %d without", len(anchor), len(anchored.Proof), len(plain.Proof))
		}
		verifier := must(c.verifier(2).VerifyAnchor(anchor))
		wantError(t, "verified anchor", verifier.Verify(total, nil, anchored), nil)
		wantError(t, "trusted anchor", must(c.verifier(2).TrustAnchor(anchor)).Verify(total, nil, anchored), nil)
		wantError(t, "no anchor", c.verifier(2).Verify(total, nil, anchored), ErrBadProof)
		wantError(t, "a plain share", verifier.Verify(total, nil, plain), ErrBadProof)
		wantError(t, "another total", verifier.Verify(c.vote(testVote), nil, anchored), ErrBadProof)

		_, other := c.anchoredProver(2)
		wantError(t, "another anchor", must(c.verifier(2).VerifyAnchor(other)).Verify(total, nil, anchored), ErrBadProof)
		_, err := c.verifier(1).VerifyAnchor(anchor)
		wantError(t, "another member", err, ErrBadProof)
		_, err = verifier.VerifyAnchor(anchor)
		wantError(t, "a second anchor", err, ErrMalformed)
	})
}

func TestBadAnchorsAreRefused(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		p, last := c.params, c.params.width()-1
		bump := func(v vector, i int) { v[i] = field.Add(v[i], 1) }
		for _, test := range []struct {
			name   string
			wrongX int // the entry of the key share that is committed wrongly, or -1
			cheat  func(anchorBody)
			flaws  []string
		}{
			{"honest", -1, func(anchorBody) {}, nil},
			{"another x_s", 0, func(anchorBody) {}, []string{"same x"}},
			{"another x_E", last, func(anchorBody) {}, []string{"same x"}},
			{"a wrong A1", -1, func(a anchorBody) { bump(a.a1, 0) }, []string{"A1"}},
			{"a wrong A3", -1, func(a anchorBody) { bump(a.a3, 0) }, []string{"A3"}},
		} {
			t.Run(test.name, func(t *testing.T) {
				r := testRing(t, profile)
				keyShare, witness, opening := c.anchorWitness()
				if test.wrongX >= 0 {
					bump(keyShare.x, test.wrongX)
				}
				elements := must(r.unpack("", p.anchorBodyLen(), c.commitTo(keyShare, opening)))
				test.cheat(p.cutAnchor(elements))
				body := field.AppendPacked(nil, elements)

				proved := must(proof.Prove(profile.proofs(), must(c.verifier(1).anchorStatement(r, body)), witness))
				_, err := c.verifier(1).VerifyAnchor(slices.Concat(body, proved))
				checkCheat(t, c.anchorSystem(1, c.slices[0], body), witness, err, test.flaws...)
			})
		}
	})
}

func TestBadAnchoredSharesAreRefused(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		c := newCommittee(testSpec(profile, 3, 2))
		p, total := c.params, c.vote(testVote)
		// reopen changes an entry of e2 by one, and the key share so that A2 still holds.
		reopen := func(i int) func([]int8, *keyShare) {
			return func(opening []int8, s *keyShare) {
				e2, step := opening[2*profile.Degree():], int8(1)
				if e2[i] == 1 {
					step = -1
				}
				e2[i] += step
				s.x[i] = field.Sub(s.x[i], field.FromInt(int64(step)))
			}
		}
		for _, test := range []struct {
			name  string
			cheat func(opening []int8, s *keyShare)
			flaws []string
		}{
			{"honest", func([]int8, *keyShare) {}, nil},
			{"a wrong d_j", func(_ []int8, s *keyShare) { s.x[0] = field.Add(s.x[0], 1) }, []string{"d_j"}},
			{"opened to another x_s", reopen(0), []string{"A1"}},
			{"opened to another x_E", reopen(p.width() - 1), []string{"A3"}},
		} {
			t.Run(test.name, func(t *testing.T) {
				keyShare, _, opening := c.anchorWitness()
				body := c.commitTo(keyShare, opening)
				test.cheat(opening, keyShare)
				verifier, value := c.verifier(1).anchoredTo(body), keyShare.decrypt(&rings, total, nil)

				proved := must(proof.Prove(profile.proofs(), must(verifier.statement(testRing(t, profile), total, nil, value)), opening))
				checkCheat(t, c.shareSystem(c.byAnchor(body), total, value), opening, verifier.Verify(total, nil, Share{value, proved}), test.flaws...)
			})
		}
	})
}

func TestEachNetworkHasItsOwnAnchorPolynomials(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	elsewhere := must(NewJob([32]byte{^testNetwork[0]}, [32]byte{}, c.params, c.members))
	seen := map[field.Element]bool{}
	for _, job := range []*Job{c.Job, elsewhere, c.Job} {
		for _, h := range job.h() {
			seen[h.forward[0]] = true
		}
	}
	if len(seen) != 8 {
		t.Errorf("two networks have %d polynomials between them, want 8", len(seen))
	}
}

// Every proof would hold, and every tally be right, if an anchor's opening were zeros.
func TestAnAnchorMasksTheKeyShare(t *testing.T) {
	c := newCommittee(sizedSpec(Toy, 50000, 2, 128))
	p, r := c.params, testRing(t, Toy)
	n, h := r.degree, c.h()
	keyShare, _, _ := c.anchorWitness()
	// maskOf takes the key share out of a fresh anchor.
	maskOf := func() vector {
		_, anchor := c.anchoredProver(1)
		mask := must(r.unpack("", p.anchorBodyLen(), anchor[:p.AnchorBodySize()]))
		a := p.cutAnchor(mask)
		field.SubVec(a.a2, a.a2, keyShare.x)
		field.ScaleAddVec(a.a3, keyShare.x[n:], field.Neg(shift))
		return mask
	}
	over := func(v vector, divisor publicPoly) vector {
		inverse := slices.Clone(divisor.forward)
		for i, x := range inverse {
			inverse[i] = field.Inv(x)
		}
		return r.product(inverse, r.ntt(v))
	}
	mask, change := maskOf(), maskOf()
	field.SubVec(change, change, mask)
	a := p.cutAnchor(mask)
	for name, v := range map[string]vector{
		"A1": a.a1, "A2's mask": a.a2, "A3's mask": a.a3,
		"the difference of two anchors":  change,
		"what would be r if e2_s were 0": over(a.a2[:n], h[2]),
		"what would be r if e2_E were 0": over(slices.Concat(a.a2[n:], a.a3), h[3]),
	} {
		// With 128 entries the estimate's own deviation is 4%.
		if got := deviation(v) * math.Sqrt(12) / field.Q; got < 0.7 {
			t.Errorf("%s has %.3g times the deviation of uniform elements", name, got)
		}
	}
}

// The ledger has one limit for both kinds of share proof, and MaxSize is 0 for a witness that fits no row.
func TestEveryJobsAnchorsFitTheProofTable(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		for threshold := MinMembers; threshold <= MaxMembers; threshold++ {
			for k := 1; k <= profile.MaxSlots(); k++ {
				p := must(NewParams(Spec{Profile: profile, Members: threshold, Threshold: threshold, MaxBallots: 1, MaxWeight: 1, Questions: []question.Question{{Options: k, Max: k}}}))
				share := proof.MaxSize(profile.proofs(), p.openingLen())
				if p.MaxAnchorSize() == p.AnchorBodySize() || share == 0 || share > p.MaxShareProofSize() || 2*k > profile.Degree() {
					t.Fatalf("t = %d, k = %d: an anchor of %d trits, and its share of %d", threshold, k, p.anchorWitnessLen(), p.openingLen())
				}
			}
		}
	})
}

// TestAnchorBindingBound redoes the count in audit/version-2.md, in bits for each coefficient.
func TestAnchorBindingBound(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		q := math.Log2(field.Q)
		vanishing := math.Log2(2*math.Sqrt(float64(profile.Degree()))) / q
		if margin := (1-vanishing)*q - 3*math.Log2(5); vanishing > 0.13 || margin < 37 {
			t.Errorf("a short polynomial may vanish at %.3f of the points, which leaves %.1f bits", vanishing, margin)
		}
	})
}

// The equations of each pair here are the same, so only the chain tells them apart.
func TestAnchorsAreBoundToTheirSeat(t *testing.T) {
	c := newCommittee(testSpec(Toy, 3, 2))
	total, key := c.vote(testVote), c.secrets[0].Public()
	members := slices.Clone(c.members)
	members[1].KeyDigest = key.Digest() // member 2 has copied member 1's operator key
	twins, otherJob := must(NewJob(testNetwork, [32]byte{8}, c.params, members)), must(NewJob(testNetwork, [32]byte{9}, c.params, members))
	prover, anchor, err := twins.PrepareAnchoredShare(c.key.Digest(), 1, c.secrets[0], c.slices[0])
	share := must(must(prover, err).Finish(total, nil))
	for name, test := range map[string]struct {
		job       *Job
		keyDigest Digest
		member    int
		want      error
	}{
		"its own":         {twins, c.key.Digest(), 1, nil},
		"a twin's":        {twins, c.key.Digest(), 2, ErrBadProof},
		"another job":     {otherJob, c.key.Digest(), 1, ErrBadProof},
		"another job key": {twins, Digest{}, 1, ErrBadProof},
	} {
		verifier := must(test.job.NewShareVerifier(test.keyDigest, test.member, key, c.slices[0]))
		_, err := verifier.VerifyAnchor(anchor)
		wantError(t, name+": the anchor", err, test.want)
		wantError(t, name+": the share", must(verifier.TrustAnchor(anchor)).Verify(total, nil, share), test.want)
	}
}
