package bfv

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/bfv/bfvtest"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// benchCommittee is the reference job: 6 of 10, 16 counters, 50,000 ballots.
func benchCommittee() *committee {
	return newCommittee(Spec{Profile: Standard, Members: 10, Threshold: 6, MaxBallots: 50000, MaxWeight: 50000, Questions: []question.Question{{Options: 16, Min: 1, Max: 1}}})
}

func TestMessageSizes(t *testing.T) {
	c := benchCommittee()
	p, total := c.params, c.vote(randomVote(c.params))
	share := must(c.prover(1).Finish(total, nil))
	for name, size := range map[string][2]int{
		"operator key": {len(c.keys[0].Bytes()), 39_168},
		"job key":      {len(c.key.Bytes()), Standard.KeySize()},
		"slice":        {len(c.slices[0]), p.SliceSize()},
		"ciphertext":   {len(total.Bytes()), p.CiphertextSize()},
		"c0":           {len(total.C0()), p.ShareValueSize()},
		"d_j":          {len(share.Value), p.ShareValueSize()},
	} {
		if size[0] != size[1] {
			t.Errorf("%s has %d bytes, and is said to have %d", name, size[0], size[1])
		}
	}
	if got := len(c.dealings[0]); got > p.MaxDealingSize() || p.MaxDealingSize() > 470_000 {
		t.Errorf("a dealing has %d bytes and at most %d, want at most 470 KB", got, p.MaxDealingSize())
	}
	if got := len(share.Proof); got > p.MaxShareProofSize() || p.MaxShareProofSize()+len(share.Value) > 100_000 {
		t.Errorf("a share's proof has %d bytes and at most %d, want at most 100 KB", got, p.MaxShareProofSize())
	}
}

func BenchmarkMakeDealing(b *testing.B) {
	c := benchCommittee()
	var dealing []byte
	for b.Loop() {
		dealing = must(c.Deal(1, c.keys))
	}
	bfvtest.ReportNTTs(b)
	b.ReportMetric(float64(len(dealing)), "bytes")
}

func BenchmarkVerifyDealing(b *testing.B) {
	c := benchCommittee()
	for b.Loop() {
		if err := c.VerifyDealing(1, c.keys, c.dealings[0]); err != nil {
			b.Fatal(err)
		}
	}
	bfvtest.ReportNTTs(b)
}

func BenchmarkSumDealings(b *testing.B) {
	c := benchCommittee()
	for b.Loop() {
		must(c.params.SumSlices(c.dealings))
	}
	bfvtest.ReportNTTs(b)
}

func BenchmarkMakeShare(b *testing.B) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	var share Share
	for b.Loop() {
		share = must(c.prover(1).Finish(total, nil))
	}
	bfvtest.ReportNTTs(b)
	b.ReportMetric(float64(len(share.Value)+len(share.Proof)), "bytes")
}

// BenchmarkFinishShare times the part of BenchmarkMakeShare that must wait for the close.
func BenchmarkFinishShare(b *testing.B) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	for b.Loop() {
		b.StopTimer()
		prover := c.prover(1)
		b.StartTimer()
		must(prover.Finish(total, nil))
	}
	bfvtest.ReportNTTs(b)
}

func BenchmarkVerifyShare(b *testing.B) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	share := must(c.prover(1).Finish(total, nil))
	for b.Loop() {
		if err := c.verifier(1).Verify(total, nil, share); err != nil {
			b.Fatal(err)
		}
	}
	bfvtest.ReportNTTs(b)
}

func BenchmarkMakeAnchor(b *testing.B) {
	c := benchCommittee()
	var anchor []byte
	for b.Loop() {
		_, anchor = c.anchoredProver(1)
	}
	bfvtest.ReportNTTs(b)
	b.ReportMetric(float64(len(anchor)), "bytes")
}

func BenchmarkVerifyAnchor(b *testing.B) {
	c := benchCommittee()
	_, anchor := c.anchoredProver(1)
	for b.Loop() {
		must(c.verifier(1).VerifyAnchor(anchor))
	}
	bfvtest.ReportNTTs(b)
}

func BenchmarkFinishAnchoredShare(b *testing.B) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	var share Share
	for b.Loop() {
		b.StopTimer()
		prover, _ := c.anchoredProver(1)
		b.StartTimer()
		share = must(prover.Finish(total, nil))
	}
	bfvtest.ReportNTTs(b)
	b.ReportMetric(float64(len(share.Value)+len(share.Proof)), "bytes")
}

func BenchmarkVerifyAnchoredShare(b *testing.B) {
	c := benchCommittee()
	total := c.vote(randomVote(c.params))
	prover, anchor := c.anchoredProver(1)
	share, verifier := must(prover.Finish(total, nil)), must(c.verifier(1).VerifyAnchor(anchor))
	for b.Loop() {
		if err := verifier.Verify(total, nil, share); err != nil {
			b.Fatal(err)
		}
	}
	bfvtest.ReportNTTs(b)
}
