package ballot

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

const (
	testJobNumber = 7
	testVoters    = 100
)

var (
	testNetwork   = seedOf("network")
	testRegistrar = signingKey("registrar")
	testQuestions = []question.Question{{Options: 3, Max: 1}, {Options: 4, Min: 1, Max: 2}, {Kind: question.Scale, Options: 2, Max: 3}}
	testAnswers   = []question.Answer{{2}, {0, 3}, {3, 1}}
)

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

// flipped returns a copy of data with one bit changed.
func flipped(data []byte, at int) []byte {
	data = slices.Clone(data)
	data[at] ^= 1
	return data
}

func seedOf(name ...any) [32]byte { return sha256.Sum256(fmt.Append(nil, name...)) }

func signingKey(name ...any) ed25519.PrivateKey {
	seed := seedOf(name...)
	return ed25519.NewKeyFromSeed(seed[:])
}

// An election is a poll with everyone's secrets. All but its dealings follow from fixed seeds.
type election struct {
	*Poll
	identities []ed25519.PrivateKey
	secrets    []*bfv.OperatorSecret
	keys       []*bfv.OperatorKey
	slices     [][]byte
}

// drawElection returns an election that has no key yet.
func drawElection(profile bfv.Profile, n, t int, questions []question.Question) *election {
	return drawSpec(bfv.Spec{Profile: profile, Members: n, Threshold: t, MaxBallots: testVoters, MaxWeight: 50000, Questions: questions})
}

func drawSpec(spec bfv.Spec) *election {
	e := &election{}
	var members []bfv.Member
	for member := 1; member <= spec.Members; member++ {
		identity, seed := signingKey("identity", member), seedOf("operator", member)
		secret := must(bfv.NewOperatorSecret(spec.Profile, testNetwork, seed[:]))
		key := secret.PublicFor(cmp.Or(spec.Version, bfv.V2))
		e.identities, e.secrets, e.keys = append(e.identities, identity), append(e.secrets, secret), append(e.keys, key)
		members = append(members, bfv.Member{Identity: identity.Public().(ed25519.PublicKey), KeyDigest: key.Digest()})
	}
	e.Poll = &Poll{
		Job:       must(bfv.NewJob(testNetwork, seedOf("job"), must(bfv.NewParams(spec)), members)),
		Number:    testJobNumber,
		Registrar: testRegistrar.Public().(ed25519.PublicKey),
	}
	return e
}

func newElection(profile bfv.Profile, n, t int, questions []question.Question) *election {
	e := drawElection(profile, n, t, questions)
	e.deal()
	return e
}

// deal has the first t members deal, and returns their dealings.
func (e *election) deal() map[int][]byte {
	dealings := map[int][]byte{}
	for dealer := 1; dealer <= e.Job.Params().Threshold; dealer++ {
		dealing := must(e.Job.Deal(dealer, e.keys))
		dealings[dealer] = must(dealing, e.Job.VerifyDealing(dealer, e.keys, dealing))
	}
	e.accept(slices.Collect(maps.Values(dealings)))
	return dealings
}

func toyElection() *election { return newElection(bfv.Toy, 5, 3, testQuestions) }

func (e *election) accept(dealings [][]byte) {
	params := e.Job.Params()
	var parts [][]byte
	for _, dealing := range dealings {
		parts = append(parts, must(params.SplitDealing(dealing)).KeyPart)
	}
	e.Key, e.slices = must(bfv.SumKey(params.Profile, parts...)), must(params.SumSlices(dealings))
}

func (e *election) share(member int, total *bfv.Ciphertext, withheld []uint32) bfv.Share {
	return must(must(e.Job.PrepareShare(e.Key.Digest(), member, e.secrets[member-1], e.slices[member-1])).Finish(total, withheld))
}

func testPass(serial uint32, weight uint64) Pass { return groupPass(serial, weight, 0) }

func groupPass(serial uint32, weight uint64, group uint32) Pass {
	pass := Pass{Seed: seedOf("voter", serial)}
	pass.Credential = Issue(testRegistrar, testNetwork, Terms{Job: testJobNumber, Serial: serial, Group: group, Weight: weight}, pass.publicKey())
	return pass
}

func (e *election) cast(pass Pass, answers []question.Answer) []byte {
	data, _, err := e.Make(pass, answers)
	return must(data, err)
}

func (e *election) verified(serial uint32, weight uint64, answers []question.Answer) *Ballot {
	return must(e.Verify(e.cast(testPass(serial, weight), answers)))
}
