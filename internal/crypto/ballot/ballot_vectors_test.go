package ballot

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/crypto/question/questiontest"
	"github.com/quorumglass/quorumglass/internal/crypto/transcript"
)

// The types here are the form of testdata/ballots.json. Byte strings are in hex,
// and numbers that may pass 2^53 are strings.

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func hexOf(digest [32]byte) hexBytes { return digest[:] }

type questionVector struct {
	Kind     question.Kind `json:"kind"`
	Options  int           `json:"options"`
	Min      int           `json:"min"`
	Max      int           `json:"max"`
	Optional bool          `json:"optional"`
	Variance bool          `json:"variance"`
	Ties     bool          `json:"ties"`

	Points     []int            `json:"points,omitempty"`
	Costs      []int64          `json:"costs,omitempty"`
	MaxCost    int64            `json:"max_cost,omitempty"`
	Categories []categoryVector `json:"categories,omitempty"`
}

type categoryVector struct {
	Options []int `json:"options"`
	Min     int   `json:"min"`
	Max     int   `json:"max"`
	MaxCost int64 `json:"max_cost"`
}

type memberVector struct {
	Identity  hexBytes `json:"identity"`
	KeyDigest hexBytes `json:"key_digest"`
}

type jobVector struct {
	Profile    string           `json:"profile"`
	Network    hexBytes         `json:"network"`
	ID         hexBytes         `json:"id"`
	Registrar  hexBytes         `json:"registrar"`
	Members    []memberVector   `json:"members"`
	Threshold  int              `json:"threshold"`
	MaxBallots uint32           `json:"max_ballots"`
	MaxWeight  uint64           `json:"max_weight,string"`
	Groups     int              `json:"groups"`
	Questions  []questionVector `json:"questions"`

	Digest hexBytes `json:"digest"`
	Slots  int      `json:"slots"`
	Beta   uint64   `json:"beta,string"`
}

func describeJob(job *bfv.Job) jobVector {
	p := job.Params()
	v := jobVector{
		Profile: p.Profile.String(), Network: hexOf(job.Network()), ID: hexOf(seedOf("job")), Registrar: hexBytes(testRegistrar[32:]),
		Threshold: p.Threshold, MaxBallots: p.MaxBallots, MaxWeight: p.MaxWeight, Groups: p.Groups,
		Digest: hexOf(job.Digest()), Slots: p.Slots, Beta: p.Beta,
	}
	for _, m := range job.Members() {
		v.Members = append(v.Members, memberVector{hexBytes(m.Identity), hexOf(m.KeyDigest)})
	}
	for _, q := range p.Questions {
		var categories []categoryVector
		for _, c := range q.Categories {
			categories = append(categories, categoryVector(c))
		}
		v.Questions = append(v.Questions, questionVector{q.Kind, q.Options, q.Min, q.Max, q.Optional, q.Variance, q.Ties, q.Points, q.Costs, q.MaxCost, categories})
	}
	return v
}

type ballotVector struct {
	Name    string            `json:"name"`
	Job     jobVector         `json:"job"`
	KeyFile string            `json:"key_file"`
	Pass    string            `json:"pass"`
	Answers []question.Answer `json:"answers"`
	Seed    hexBytes          `json:"seed"`

	// The rest follows from those, in this order.
	KeyDigest        hexBytes `json:"key_digest"`
	Bits             string   `json:"bits"`
	Counts           []uint64 `json:"counts"`
	CiphertextDigest hexBytes `json:"ciphertext_digest"`
	BallotFile       string   `json:"ballot_file"`
	BallotDigest     hexBytes `json:"ballot_digest"`
}

type vectorPoll struct {
	name string
	spec bfv.Spec
}

var vectorPolls = []vectorPoll{
	{"toy-pick", vectorSpec(bfv.Toy, 100, 100, 0, questiontest.EveryKind[0])},
	{"toy-every-kind", vectorSpec(bfv.Toy, 100, 100, 0, questiontest.EveryKind...)},
	{"toy-groups-and-weights", vectorSpec(bfv.Toy, 1000, 1<<40, 3, questiontest.EveryKind[1], questiontest.EveryKind[6])},
	// These four take every row of the short proof's table.
	{"standard-pick", vectorSpec(bfv.Standard, 50000, 50000, 0, benchQuestions...)},
	{"standard-every-kind", vectorSpec(bfv.Standard, 50000, 50000, 0, questiontest.EveryKind...)},
	{"standard-groups-and-weights", vectorSpec(bfv.Standard, 1_000_000, 1<<50, 4, question.Question{Kind: question.Ranking, Options: 4})},
	// This has all 256 slots, and all 16,384 entries of z. Version 3 would prove it with another row.
	{"standard-largest", vectorSpec(bfv.Standard, 50, 50, 0, question.Question{Kind: question.Number, Options: 256, Max: 1<<20 - 1})},
}

func vectorSpec(profile bfv.Profile, ballots uint32, weight uint64, groups int, questions ...question.Question) bfv.Spec {
	return bfv.Spec{Profile: profile, Members: 3, Threshold: 2, MaxBallots: ballots, MaxWeight: weight, Groups: groups, Questions: questions}
}

// vectorKey is a uniform polynomial. Nobody can tell it from a real key, and it does not change when dealings do.
func vectorKey(profile bfv.Profile) []byte {
	coefficients := make([]field.Element, profile.Degree())
	transcript.Expand(seedOf("key")).Elements(coefficients)
	return field.AppendPacked(nil, coefficients)
}

// TestBallotVectors makes ballots from fixed seeds. A prover that forgot its masks
// would still verify, so every prover must give these very bytes.
func TestBallotVectors(t *testing.T) {
	var all []ballotVector
	for _, poll := range vectorPolls {
		e, pass := keyed(poll.spec), groupPass(42, poll.spec.MaxWeight/3, uint32(poll.spec.Groups/2))
		v, _ := e.pinBallot(t, "ballots", poll.name, pass, e.firstDraft(pass))
		all = append(all, v)
	}
	pin(t, "ballots.json", append(must(json.MarshalIndent(all, "", " ")), '\n'))
}

func pin(t *testing.T, name string, data []byte) {
	if !bytes.Equal(vectors("").read(t, name, func() []byte { return data }), data) {
		t.Errorf("%s has changed", name)
	}
}

// pinBallot fills a draft with the answers and the seed that follow from its name.
func (e *election) pinBallot(t *testing.T, folder, name string, pass Pass, d draft) (ballotVector, Stub) {
	params, seed, voter := e.Job.Params(), seedOf(name), d.header.AsVoter()
	v := ballotVector{
		Name: name, Job: describeJob(e.Job), Pass: pass.Text(), Seed: seed[:], KeyDigest: hexOf(e.Key.Digest()),
		KeyFile: fmt.Sprintf("ballots/%v-key.bin", params.Profile), BallotFile: folder + "/" + name + ".bin",
		Answers: randomAnswers(rand.New(rand.NewChaCha8(seed)), params.Questions),
	}
	for _, bit := range must(question.Encode(params.Questions, v.Answers)) {
		v.Bits += fmt.Sprint(bit)
	}
	v.Counts = must(params.Counts(voter, v.Answers))

	ciphertext, proof, err := e.Job.EncryptVote(e.Key, voter, v.Answers, seed)
	data := must(d.seal(ciphertext, proof), err)
	verified := must(e.Verify(data))
	v.CiphertextDigest, v.BallotDigest = hexOf(verified.CiphertextDigest), hexOf(verified.Digest)
	pin(t, v.KeyFile, e.Key.Bytes())
	pin(t, v.BallotFile, data)
	return v, verified.Stub
}
