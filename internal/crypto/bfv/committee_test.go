package bfv

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

var (
	testNetwork = [32]byte{1}
	testVoter   = Voter{Credential: []byte("a credential"), Weight: 1}
	// testQuestions are a single choice, an approval, and a choice that may be blank.
	testQuestions = []question.Question{{Options: 3, Min: 1, Max: 1}, {Options: 5, Min: 1, Max: 3}, {Options: 2, Min: 0, Max: 1}}
	testAnswers   = []question.Answer{{1}, {0, 2}, {}}
	// testVote is what those count for.
	testVote = []uint64{0, 1, 0, 1, 0, 1, 0, 0, 0, 0}
)

func testSpec(profile Profile, n, t int) Spec {
	return Spec{Profile: profile, Members: n, Threshold: t, MaxBallots: 50000, MaxWeight: 50000, Questions: testQuestions}
}

// bothProfiles runs a test at each profile, or only at the toy one under -short.
func bothProfiles(t *testing.T, test func(*testing.T, Profile)) {
	for _, profile := range []Profile{Toy, Standard} {
		if profile == Standard && testing.Short() {
			continue
		}
		t.Run(profile.String(), func(t *testing.T) { test(t, profile) })
	}
}

// must is for steps that a test builds on, as opposed to those that it is about.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantError(t *testing.T, what string, err, want error) {
	t.Helper()
	if !errors.Is(err, want) {
		t.Errorf("%s: got error %v, want %v", what, err, want)
	}
}

func randomSeed() (seed [SeedSize]byte) {
	rand.Read(seed[:])
	return seed
}

// A committee is a job with every member's secrets, and the ledger's part of its key.
type committee struct {
	*Job
	id       [32]byte
	secrets  []*OperatorSecret
	keys     []*OperatorKey
	dealings [][]byte
	key      *Key
	slices   [][]byte
}

// drawCommittee returns a committee that has yet to deal.
func drawCommittee(spec Spec) *committee {
	c := &committee{id: randomSeed()}
	var members []Member
	for range spec.Members {
		secret := must(GenerateOperatorSecret(spec.Profile, testNetwork))
		key, identity := secret.Public(), randomSeed()
		c.secrets, c.keys = append(c.secrets, secret), append(c.keys, key)
		members = append(members, Member{Identity: ed25519.PublicKey(identity[:]), KeyDigest: key.Digest()})
	}
	c.Job = must(NewJob(testNetwork, c.id, must(NewParams(spec)), members))
	return c
}

// newCommittee returns a committee whose first t members have dealt.
func newCommittee(spec Spec) *committee {
	c := drawCommittee(spec)
	var dealings [][]byte
	for dealer := 1; dealer <= spec.Threshold; dealer++ {
		dealings = append(dealings, must(c.Deal(dealer, c.keys)))
	}
	c.accept(dealings)
	return c
}

// accept does as the ledger does with the dealings of members 1 to t.
func (c *committee) accept(dealings [][]byte) {
	var parts [][]byte
	for i, dealing := range dealings {
		if err := c.VerifyDealing(i+1, c.keys, dealing); err != nil {
			panic(err)
		}
		parts = append(parts, must(c.params.SplitDealing(dealing)).KeyPart)
	}
	c.dealings = dealings
	c.key = must(SumKey(c.params.Profile, parts...))
	c.slices = must(c.params.SumSlices(dealings))
}

func (c *committee) vote(vote []uint64) *Ciphertext {
	return must(c.Encrypt(c.key, vote, randomSeed()))
}

func (c *committee) prover(member int) *ShareProver {
	return must(c.PrepareShare(c.key.Digest(), member, c.secrets[member-1], c.slices[member-1]))
}

func (c *committee) verifier(member int) *ShareVerifier {
	return must(c.NewShareVerifier(c.key.Digest(), member, c.keys[member-1], c.slices[member-1]))
}

func (c *committee) open(member int, slice []byte) (*keyShare, error) {
	return c.params.openSlice(c.secrets[member-1], slice, make([]int8, c.params.shareWitnessLen()))
}

func (c *committee) keyShare(member int) *keyShare {
	return must(c.open(member, c.slices[member-1]))
}

// verifiedShares makes and checks the shares of the given members.
func (c *committee) verifiedShares(t testing.TB, total *Ciphertext, members []int, withheld ...uint32) []MemberValue {
	t.Helper()
	var values []MemberValue
	for _, member := range members {
		share := must(c.prover(member).Finish(total, withheld))
		if err := c.verifier(member).Verify(total, withheld, share); err != nil {
			t.Fatalf("share of member %d: %v", member, err)
		}
		values = append(values, MemberValue{Member: member, Value: share.Value})
	}
	return values
}

// span returns from, from + 1, …, to.
func span(from, to int) (numbers []int) {
	for i := from; i <= to; i++ {
		numbers = append(numbers, i)
	}
	return numbers
}

// otherJob returns a job that differs from the committee's only in its digest,
// and not even in the polynomial a, which would change the equations too.
func (c *committee) otherJob() *Job {
	other := *c.Job
	other.digest[0] ^= 1
	return &other
}

// flipped returns a copy of data with one bit changed.
func flipped(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1
	return data
}

func testRing(t testing.TB, profile Profile) ring {
	r := newRing(profile)
	t.Cleanup(r.Release)
	return r
}

// times returns what n copies of a ciphertext add up to.
func (c *Ciphertext) times(n uint64) *Ciphertext {
	return &Ciphertext{c.profile, ref(c.elements).scaled(n)}
}

func fill[T any](trits []T, value T) {
	for i := range trits {
		trits[i] = value
	}
}
