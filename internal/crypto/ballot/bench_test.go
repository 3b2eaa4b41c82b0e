package ballot

import (
	"math/rand/v2"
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

// costedBallots are polls at 11 of 21, with the size in KB that their ballots are meant to keep to.
func costedBallots(visit func(name string, e *election, pass Pass, answers []question.Answer, kilobytes int)) {
	pick := func(options int) question.Question { return question.Question{Options: options, Min: 1, Max: 1} }
	for _, poll := range []struct {
		name      string
		voters    uint32
		asked     question.Question
		kilobytes int
	}{
		{"16 options", 50000, pick(16), 34},
		{"594 slots", 50000, pick(297), 53},
		{"2,048 slots", 20000, pick(2048), 87},
		{"13 of 14 ranked", 20000, question.Question{Kind: question.STV, Options: 14, Max: 13}, 53},
		{"9 of 40 ranked", 5000, question.Question{Kind: question.STV, Options: 40, Max: 9}, 53},
		{"13 of 14 ranked by 30", 30, question.Question{Kind: question.STV, Options: 14, Max: 13}, 38},
	} {
		spec := onRoll(vectorSpec(bfv.Standard, poll.voters, uint64(poll.voters), 0, poll.asked))
		spec.Members, spec.Threshold = 21, 11
		visit(poll.name, keyed(spec), rollPass(1, 1, 0), randomAnswers(rand.New(rand.NewPCG(1, 1)), spec.Questions), poll.kilobytes)
	}
}

// The bound is for the longest Merkle path. The usual one is some hundreds of bytes shorter.
func TestRollBallotSizes(t *testing.T) {
	costedBallots(func(name string, e *election, pass Pass, answers []question.Answer, kilobytes int) {
		data, bound := e.cast(pass, answers), MaxSize(e.Job.Params())
		if must(e.Verify(data)); len(data) > bound || bound >= 1000*kilobytes+500 {
			t.Errorf("%s: a ballot has %d bytes and at most %d, want %d KB", name, len(data), bound, kilobytes)
		}
	})
}

// BenchmarkRollBallots matches BenchmarkMakeBallot and BenchmarkVerifyBallot, for version 3.
func BenchmarkRollBallots(b *testing.B) {
	costedBallots(func(name string, e *election, pass Pass, answers []question.Answer, _ int) {
		b.Run(name+"/make", func(b *testing.B) {
			size := 0
			for b.Loop() {
				size += len(e.cast(pass, answers))
			}
			b.ReportMetric(float64(size/b.N), "bytes")
		})
		b.Run(name+"/verify", func(b *testing.B) {
			data := e.cast(pass, answers)
			for b.Loop() {
				must(e.Verify(data))
			}
		})
	})
}

func BenchmarkCheckStub(b *testing.B) {
	e := keyed(rollSpec())
	stub := must(StubOf(e.cast(rollPass(1, 1, 0), testAnswers))).Bytes()
	for b.Loop() {
		must(e.CheckStub(stub))
	}
}

// BenchmarkCheckStore is what a box does with 32 ballots, in two parts.
func BenchmarkCheckStore(b *testing.B) {
	e := keyed(onRoll(vectorSpec(bfv.Standard, 50000, 50000, 0, question.Question{Options: 16, Min: 1, Max: 1})))
	var polls []*Poll
	var ballots [][]byte
	for serial := range uint32(32) {
		polls, ballots = append(polls, e.Poll), append(ballots, e.cast(rollPass(serial, 1, 0), []question.Answer{{1}}))
	}
	signed, _ := CheckEachSigned(polls, ballots)
	b.Run("signatures", func(b *testing.B) {
		for b.Loop() {
			CheckEachSigned(polls, ballots)
		}
	})
	b.Run("proofs", func(b *testing.B) {
		for b.Loop() {
			for _, s := range signed {
				must(0, e.CheckProof(s))
			}
		}
	})
}
