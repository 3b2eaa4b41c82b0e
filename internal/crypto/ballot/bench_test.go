package ballot

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// benchQuestions make the reference job, with 16 counters.
var benchQuestions = []question.Question{{Options: 16, Min: 1, Max: 1}}

func benchElection() (*election, Pass, []question.Answer) {
	e := drawSpec(bfv.Spec{Profile: bfv.Standard, Members: 10, Threshold: 6, MaxBallots: 50000, MaxWeight: 50000, Questions: benchQuestions})
	e.Key = must(bfv.ParseKey(bfv.Standard, vectorKey(bfv.Standard)))
	return e, testPass(1, 1), []question.Answer{{3}}
}

func BenchmarkMakeBallot(b *testing.B) {
	e, pass, vote := benchElection()
	var data []byte
	for b.Loop() {
		data = e.cast(pass, vote)
	}
	bfvtest.ReportNTTs(b)
	b.ReportMetric(float64(len(data)), "bytes")
}

// BenchmarkVerifyBallot includes both signatures and the ballot's digest.
func BenchmarkVerifyBallot(b *testing.B) {
	e, pass, vote := benchElection()
	data := e.cast(pass, vote)
	for b.Loop() {
		must(e.Verify(data))
	}
	bfvtest.ReportNTTs(b)
}

// BenchmarkVerifyBallotProof is the part of BenchmarkVerifyBallot that checks the proof.
func BenchmarkVerifyBallotProof(b *testing.B) {
	e, pass, vote := benchElection()
	parts := must(Split(e.Job.Params(), e.cast(pass, vote)))
	voter := parts.Credential.AsVoter()
	for b.Loop() {
		must(e.Job.VerifyVote(e.Key, voter, parts.Ciphertext, parts.Proof))
	}
	bfvtest.ReportNTTs(b)
}

// BenchmarkVerifySixteenBallots is what a member does with a large batch.
func BenchmarkVerifySixteenBallots(b *testing.B) {
	e, _, vote := benchElection()
	var ballots [][]byte
	for serial := range uint32(16) {
		ballots = append(ballots, e.cast(testPass(serial, 1), vote))
	}
	for b.Loop() {
		e.VerifyEach(ballots)
	}
	bfvtest.ReportNTTs(b)
}

// BenchmarkKinds verifies a ballot of each kind, at 6 of 10 and for 50,000 voters unless it says otherwise.
func BenchmarkKinds(b *testing.B) {
	type q = question.Question
	for _, poll := range []struct {
		name    string
		ballots uint32
		weight  uint64
		groups  int
		q       q
	}{
		{"16 options", 50000, 50000, 0, benchQuestions[0]},
		{"16 options, a million voters", 1e6, 1e6, 0, benchQuestions[0]},
		{"16 options, a weight of 2^50", 50000, 1 << 50, 0, benchQuestions[0]},
		{"5 options, 12 groups", 50000, 50000, 12, q{Options: 5, Min: 1, Max: 1}},
		{"256 options", 50000, 50000, 0, q{Options: 256, Min: 1, Max: 1}},
		{"number to 200000 with variance", 50000, 50000, 0, q{Kind: question.Number, Options: 1, Max: 200_000, Variance: true}},
		{"budget of 100 over 16", 50000, 50000, 0, q{Kind: question.Budget, Options: 16, Max: 100}},
		{"100 credits over 16", 50000, 50000, 0, q{Kind: question.Quadratic, Options: 16, Max: 100}},
		{"ranking of 10", 50000, 50000, 0, q{Kind: question.Ranking, Options: 10}},
		{"ranking of 23", 50000, 50000, 0, q{Kind: question.Ranking, Options: 23}},
		{"ranking of 16 with ties", 50000, 50000, 0, q{Kind: question.Ranking, Options: 16, Ties: true}},
	} {
		b.Run(poll.name, func(b *testing.B) {
			spec := vectorSpec(bfv.Standard, poll.ballots, poll.weight, poll.groups, poll.q)
			spec.Members, spec.Threshold = 10, 6
			e := drawSpec(spec)
			e.Key = must(bfv.ParseKey(bfv.Standard, vectorKey(bfv.Standard)))
			var ballots [][]byte
			for serial := range uint32(21) {
				ballots = append(ballots, e.cast(testPass(serial, 1), []question.Answer{poll.q.Least()}))
			}
			slices.SortFunc(ballots, func(x, y []byte) int { return len(x) - len(y) })
			median := ballots[len(ballots)/2]
			for b.Loop() {
				must(e.Verify(median))
			}
			b.ReportMetric(float64(len(median)), "bytes")
			b.ReportMetric(float64(e.Job.Params().Slots), "slots")
		})
	}
}
