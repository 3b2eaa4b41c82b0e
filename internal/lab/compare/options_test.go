package compare

import (
	"fmt"
	"testing"
)

// BenchmarkOptions sets our ballots beside ElGamal's as the options grow. Each
// figure is for one ballot, and "batch" verifies them 64 at a time.
func BenchmarkOptions(b *testing.B) {
	defer func(was int) { options = was }(options)
	for _, options = range []int{16, 256} {
		q := new(quorumglass)
		q.makeKey()
		timeBallots(b, fmt.Sprint(options, "/quorumglass"), q)
		timeBallots(b, fmt.Sprint(options, "/elgamal"), newElGamal(options))
	}
}

type ballotScheme interface {
	makeBallot(voter, choice int) []byte
	verifyBatch(ballots [][]byte) bool
}

func timeBallots(b *testing.B, name string, s ballotScheme) {
	ballots := list(64, func(voter int) []byte { return s.makeBallot(voter, voter%options) })
	run := func(step string, each int, do func() bool) {
		b.Run(name+"/"+step, func(b *testing.B) {
			for b.Loop() {
				if !do() {
					b.Fatal("a ballot was refused")
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*each), "ms/ballot")
			b.ReportMetric(float64(len(ballots[0])), "ballot-bytes")
		})
	}
	run("make", 1, func() bool { return s.makeBallot(0, 1) != nil })
	run("alone", 1, func() bool { return s.verifyBatch(ballots[:1]) })
	run("batch", len(ballots), func() bool { return s.verifyBatch(ballots) })
}

func (q *quorumglass) verifyBatch(ballots [][]byte) bool {
	for _, verdict := range q.poll.VerifyEach(ballots) {
		if verdict.Err != nil {
			return false
		}
	}
	return true
}
