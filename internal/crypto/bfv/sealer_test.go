package bfv

import (
	"errors"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/field"
)

func (o sliceOpening) parts() map[string]vector {
	return map[string]vector{"r": o.r, "e1": o.e1, "e2": o.e2, "e3": o.e3, "e4": o.e4, "e5": o.e5}
}

// sealed returns the slice of an opening, with an x of zero.
func (s *sealer) sealed(r ring, key nttPoly, opening vector) vector {
	slice := r.Vector(s.sliceLen())
	s.seal(r, s.cutLines(slice), key, s.cutOpening(opening))
	return slice
}

func TestDivisorsDivide(t *testing.T) {
	for threshold := 2; threshold <= MaxMembers; threshold++ {
		x := newSliceLayout(2048, threshold, 1).ofMask
		for _, by := range []uint64{x.unit, x.base} {
			for _, near := range append(randomRef(1000), by, q) {
				for _, n := range []uint64{near, near / by * by, max(near/by*by, 1) - 1} {
					if quotient, remainder := newDivisor(by).divide(n); quotient != n/by || remainder != n%by {
						t.Fatalf("%d over %d gave %d and %d", n, by, quotient, remainder)
					}
				}
			}
		}
	}
}

// With z and f all ones, and r and e1 at ±t with their first signs reversed, the
// noise in entry 0 of C + [z·A1] reaches its bound of t(2N + 1).
func TestExtremeOpeningsComeBack(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		n := profile.Degree()
		z := slices.Repeat([]int8{1}, n)
		for threshold := 2; threshold <= MaxMembers; threshold++ {
			for _, smudged := range []int{16, (newRadix(threshold, threshold).count + 1) * n} {
				s := polysOf(profile, testNetwork).sealer(newSliceLayout(n, threshold, smudged))
				for signs := 0; signs < 64; signs += 1 + 8*flag(smudged > n) {
					r := newRing(profile)
					key := r.ntt(ref(elementsOf(z)).minus(r.product(s.g.forward, r.ntt(elementsOf(z)))))
					opening := r.Vector(s.openingLen())
					o := s.cutOpening(opening)
					for i, part := range []vector{o.r, o.e1, o.e2, o.e3, o.e4, o.e5} {
						fill(part, field.FromInt(int64(threshold*(signs>>i&1*2-1))))
					}
					o.r[0], o.e1[0] = field.Neg(o.r[0]), field.Neg(o.e1[0])
					slice := s.sealed(r, key, opening)
					got, x, err := s.open(r, slice, key, s.unwrap(r, s.cutLines(slice), z))
					if err != nil || !slices.Equal(got, opening) || slices.Max(x) != 0 {
						t.Fatalf("t = %d, K′ = %d, signs %06b: another opening, or %v", threshold, smudged, signs, err)
					}
					r.Release()
				}
			}
		}
	})
}

func TestEachPartOfAnOpeningMustBeShort(t *testing.T) {
	c, r := drawPanel(panelSpec(Toy, 5, 3, 100, 2), true), testRing(t, Toy)
	s := c.sealer()
	for name := range (sliceOpening{}).parts() {
		for _, at := range []int{0, -1} {
			for value, short := range map[int64]bool{3: true, -3: true, 4: false, -4: false} {
				opening := r.Vector(s.openingLen())
				bump(s.cutOpening(opening).parts()[name], at, value)
				if name == "e3" { // Otherwise it would carry into e2, and the slice would have another short opening.
					fill(s.cutOpening(opening).e2[s.degree:], field.FromInt(value/3*3))
				}
				sliceFor := func(seat int) []byte {
					return field.AppendPacked(nil, s.sealed(r, must(c.keys[seat-1].first(r)), opening))
				}
				_, ofMember := c.Open(Digest{}, 2, c.secrets[1], sliceFor(2))
				_, ofRelease := c.VerifyRelease(c.keys[5], sliceFor(6), s.encodeMask(opening[:s.degree]))
				if short && errors.Join(ofMember, ofRelease) != nil || !short && (ofMember != errNoOpening || !errors.Is(ofRelease, ErrBadProof)) {
					t.Errorf("%d at %d of %s: a member gets %v, and a release %v", value, at, name, ofMember, ofRelease)
				}
			}
		}
	}
}

// With A1 = 1, entry i of C + [z·A1] is C's plus z's. At the edge of rounding, r is zero or
// not according to that trit. Only e4 shows that such a slice is never a sum of dealings.
func TestWithoutTheCheckOfE4ChosenSlicesGiveAwayTheKey(t *testing.T) {
	c, r := drawPanel(panelSpec(Toy, 3, 2, 16, 0), false), testRing(t, Toy)
	s, z := c.sealer(), make([]int8, Toy.Degree())
	c.secrets[1].derive(z)
	for i := range s.cLen() {
		guess := int8(1)
		for _, edge := range []uint64{s.ofMask.unit / 2, s.ofMask.unit/2 + 1} {
			slice := r.Vector(s.sliceLen())
			lines := s.cutLines(slice)
			lines.a1[0], lines.c[i] = 1, edge
			if _, _, err := s.open(r, slice, nil, s.unwrap(r, lines, z)); err == nil {
				guess--
			}
			if _, err := c.PrepareShare(Digest{}, 2, c.secrets[1], field.AppendPacked(nil, slice)); err != errNoOpening {
				t.Errorf("a chosen slice: %v", err)
			}
		}
		if guess != z[i] {
			t.Errorf("the lax opening did not give away trit %d, so this attack proves nothing", i)
		}
	}
}

func TestOpeningNeedsTheMembersOwnSecretAndSlice(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 0), true)
	open := func(member int, secret *OperatorSecret, slice []byte) error {
		_, err := c.Open(c.key.Digest(), member, secret, slice)
		return err
	}
	wantError(t, "another's secret", open(1, c.secrets[1], c.slices[1]), ErrWrongKey)
	wantError(t, "another's slice", open(1, c.secrets[0], c.slices[1]), ErrWrongKey)
	wantError(t, "another profile's secret", open(1, must(NewOperatorSecret(Standard, testNetwork, c.secrets[0].Seed())), c.slices[0]), ErrWrongKey)
	wantError(t, "the lock as a member", open(4, c.secrets[3], c.slices[3]), ErrNotMember)
	wantError(t, "a short slice", open(1, c.secrets[0], c.slices[0][1:]), ErrMalformed)
	wantError(t, "its own", open(1, c.secrets[0], c.slices[0]), nil)
	c.secrets[0].Erase()
	wantError(t, "an erased secret", open(1, c.secrets[0], c.slices[0]), ErrWrongKey)
}

func TestAStoredOpeningIsBoundAndErasable(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 16, 0), false)
	opening := must(c.Open(c.key.Digest(), 2, c.secrets[1], c.slices[1]))
	stored := opening.Bytes()
	for at := range stored {
		if _, err := c.ResumeShare(must(ParseOpening(flipped(stored, at)))); err == nil {
			t.Fatalf("an opening with byte %d changed gave a prover", at)
		}
	}
	_, err := c.otherJob().ResumeShare(opening)
	wantError(t, "another job", err, ErrWrongKey)
	if masked := stored[len(stored)-len(c.slices[1])-Toy.Degree():][:Toy.Degree()]; slices.Max(masked) <= 4 {
		t.Error("r is stored in the clear")
	}
	if again := must(c.Open(c.key.Digest(), 2, c.secrets[1], c.slices[1])); again.seed == opening.seed {
		t.Error("the seed is not random, so erasing it erases nothing")
	}
	opening.Erase()
	_, err = c.ResumeShare(opening)
	wantError(t, "an erased opening", err, ErrWrongKey)
}
