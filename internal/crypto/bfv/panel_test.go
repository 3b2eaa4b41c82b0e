package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// A panel is a version 3 job with every seat's secrets, and the ledger's part of its key.
// Its odd members have keys that were made for version 2.
type panel struct{ *committee }

// panelSpec has a pick of so many options, and one breakdown if it has groups.
func panelSpec(profile Profile, n, t, options, groups int) Spec {
	spec := Spec{
		Version: V3, Profile: profile, Members: n, Threshold: t, MaxBallots: 1000, MaxWeight: 1000,
		Questions: []question.Question{{Options: options, Min: 1, Max: 1}},
	}
	if groups > 0 {
		spec.Breakdowns, spec.Uses, spec.GroupMin, spec.CellMin = []uint32{uint32(groups)}, []uint32{0}, 2, 1
	}
	return spec
}

// drawPanel returns a panel that has yet to deal.
func drawPanel(spec Spec, locked bool) panel {
	c := panel{&committee{id: randomSeed()}}
	for seat := 1; seat <= spec.Members+flag(locked); seat++ {
		secret := must(GenerateOperatorSecret(spec.Profile, testNetwork))
		c.secrets, c.keys = append(c.secrets, secret), append(c.keys, secret.PublicFor([]Version{V3, V2}[seat%2]))
	}
	c.pin(spec)
	return c
}

// pin makes the job that pins the panel's keys.
func (c panel) pin(spec Spec) {
	var members []Member
	for _, key := range c.keys[:spec.Members] {
		identity := randomSeed()
		members = append(members, Member{Identity: identity[:], KeyDigest: key.Digest()})
	}
	if len(c.keys) > spec.Members {
		spec.LockKey = c.keys[spec.Members].Digest()
	}
	c.Job = must(NewJob(testNetwork, c.id, must(NewParams(spec)), members))
}

// dealt has the first t members deal.
func (c panel) dealt() panel {
	var dealings [][]byte
	for dealer := 1; dealer <= c.params.Threshold; dealer++ {
		dealings = append(dealings, must(c.Deal(dealer, c.keys)))
	}
	c.accept(dealings)
	return c
}

func newPanel(spec Spec, locked bool) panel { return drawPanel(spec, locked).dealt() }

// encrypted encrypts any slots at all, with trits for noise.
func (c panel) encrypted(slots ref) *Ciphertext {
	r := newRing(c.params.Profile)
	defer r.Release()
	u := r.ntt(elementsOf(zeroOrRandom(1, r.degree)))
	c1 := ref(r.product(c.a().forward, u)).plus(elementsOf(zeroOrRandom(1, r.degree)))
	return &Ciphertext{c.params.Profile, slices.Concat(c1, slots.plus(r.product(c.key.b().forward, u)[:len(slots)]))}
}

// totalOf returns a total of random slots, and those of them that it decrypts.
func (c panel) totalOf(ranges ...SlotRange) (_ *Total, plain ref) {
	var sums []Sum
	for _, slots := range ranges {
		message := randomRef(c.params.Slots)
		sums, plain = append(sums, Sum{slots, c.encrypted(message)}), append(plain, message[slots.From:slots.To]...)
	}
	return must(c.params.NewTotal(Digest{7}, sums)), plain
}

// fullTotal decrypts all K slots of a job that has no ranking.
func (c panel) fullTotal() (*Total, ref) {
	return c.totalOf(slices.Repeat([]SlotRange{{0, c.params.Slots}}, c.params.Decrypted/c.params.Slots)...)
}

// answers makes and checks the shares of the given members.
func (c panel) answers(t testing.TB, total *Total, members ...int) (values []MemberValue) {
	t.Helper()
	for _, member := range members {
		share := must(c.prover(member).Answer(total))
		if err := c.verifier(member).VerifyAnswer(total, share); err != nil {
			t.Fatalf("share of member %d: %v", member, err)
		}
		if len(share.Value) != total.ValueSize() || len(share.Proof) > c.params.MaxShareProofSize() {
			t.Errorf("a share's value has %d bytes and its proof %d, which are not as stated", len(share.Value), len(share.Proof))
		}
		values = append(values, MemberValue{member, share.Value})
	}
	return values
}

func (c panel) byDealer() map[int][]byte {
	dealings := map[int][]byte{}
	for i, dealing := range c.dealings {
		dealings[i+1] = dealing
	}
	return dealings
}

func (c panel) release() []byte {
	return must(c.Release(c.secrets[c.params.Members], c.keys, c.byDealer()))
}

func (c panel) verifyRelease(release []byte) ([]byte, error) {
	return c.VerifyRelease(c.keys[c.params.Members], c.slices[c.params.Members], release)
}

func (c panel) pad() []byte {
	if !c.params.Locked() {
		return nil
	}
	return must(c.verifyRelease(c.release()))
}

// decrypts reports whether the slots are plain, but for one ballot's noise and t dealers' smudging.
func (c panel) decrypts(slots, plain ref) bool {
	p := c.params
	return digitsWithin(int64(p.Threshold) * (int64(p.Beta) + 2*int64(p.Profile.Degree()))).covers(centered(slots.minus(plain)))
}

func TestAnyThresholdDecryptsATotal(t *testing.T) {
	bothProfiles(t, func(t *testing.T, profile Profile) {
		n := profile.Degree()
		// Part of a plane, one plane, a second that is nearly unused, and two runs of planes.
		for i, size := range [][2]int{{16, 0}, {16, 0}, {n, 0}, {n/3 + 1, 2}, {n - 3, 20}} {
			c := newPanel(panelSpec(profile, 5, 3, size[0], size[1]), i%2 == 0)
			total, plain := c.fullTotal()
			total = must(c.params.ParseTotal(total.Bytes()))
			values, pad := c.answers(t, total, span(1, 5)...), c.pad()
			first := must(c.params.Recombine(total.C0(), values[:3], pad))
			if !c.decrypts(first, plain) {
				t.Errorf("%v: wrong slots", size)
			}
			for _, others := range [][]MemberValue{values[1:4], values[2:], {values[4], values[0], values[2]}} {
				if !slices.Equal(must(c.params.Recombine(total.C0(), others, pad)), first) {
					t.Errorf("%v: two sets of members disagree", size)
				}
			}
		}
	})
}

func TestOnlyEachSumsRangeIsDecrypted(t *testing.T) {
	c := newPanel(panelSpec(Toy, 3, 2, 200, 3), false)
	for _, ranges := range [][]SlotRange{{{0, 1}}, {{199, 200}}, {{0, 0}, {0, 9}}, {{0, 20}, {20, 200}, {5, 5}, {20, 173}}} {
		total, plain := c.totalOf(ranges...)
		if got := must(c.params.Recombine(total.C0(), c.answers(t, total, 1, 3), nil)); !c.decrypts(got, plain) {
			t.Errorf("%v: wrong slots", ranges)
		}
	}
}

func TestAStoredOpeningOutlivesTheOperatorsSecret(t *testing.T) {
	for _, version := range []Version{V2, V3} {
		spec := testSpec(Toy, 3, 2)
		spec.Version = version
		c := panel{newCommittee(spec)}
		plain := randomRef(c.params.Slots)
		total, err := c.params.TotalV2(c.encrypted(plain), nil)
		if version == V3 {
			wantError(t, "a total of version 2", err, ErrInvalidJob)
			total, plain = c.fullTotal()
		}
		var values []MemberValue
		for _, member := range []int{1, 3} {
			stored := must(c.Open(c.key.Digest(), member, c.secrets[member-1], c.slices[member-1])).Bytes()
			c.secrets[member-1].Erase()
			prover := must(c.ResumeShare(must(ParseOpening(stored))))
			if member == 3 {
				wantError(t, "warming", prover.Warm(), nil)
			}
			share, verifier := must(prover.Answer(total)), c.verifier(member)
			if version == V2 {
				verifier = must(verifier.VerifyAnchor(must(ParseOpening(stored)).Anchor()))
			}
			wantError(t, "a resumed share", verifier.VerifyAnswer(total, share), nil)
			values = append(values, MemberValue{member, share.Value})
		}
		if !c.decrypts(must(c.params.Recombine(total.C0(), values, nil)), plain) {
			t.Errorf("version %d: wrong slots", version)
		}
	}
}
