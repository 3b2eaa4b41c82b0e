package ballot

import (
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
