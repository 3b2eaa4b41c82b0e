package ballot

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
)

// benchContests make the reference job, with 16 counters.
var benchContests = []Contest{single(16, false)}

func benchElection() (*election, Pass, bfv.Vote) {
	return newElection(bfv.Standard, 10, 6, benchContests), testPass(1, 1), must(Encode(benchContests, []Answer{{3}}))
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
	credential := parts.Credential.Bytes()
	for b.Loop() {
		must(e.Job.VerifyVote(e.Key, credential, parts.Ciphertext, parts.Proof))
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
