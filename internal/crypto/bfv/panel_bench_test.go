package bfv

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// A costedPoll is a row of the table of costs in docs/cryptography-3-committee.md.
type costedPoll struct {
	name string
	spec Spec
	// The bounds on a dealing and on a share may not pass these.
	dealingKB, shareKB int
}

func costedPolls() []costedPoll {
	poll := func(version Version, voters uint32, weight uint64, options int, groups ...uint32) Spec {
		spec := panelSpec(Standard, 21, 11, options, 0)
		spec.Version, spec.MaxBallots, spec.MaxWeight = version, voters, weight*uint64(voters)
		for i := range groups {
			spec.Breakdowns, spec.Uses, spec.GroupMin, spec.CellMin = groups, append(spec.Uses, uint32(i)), 20, 5
		}
		return spec
	}
	ranked := func(voters uint32) Spec {
		spec := poll(V3, voters, 1, 14)
		spec.Questions, spec.IgnoreWeights = []question.Question{{Kind: question.STV, Options: 14, Min: 1, Max: 13}}, true
		return spec
	}
	return []costedPoll{
		{"version 2", poll(V2, 50000, 1, 16), 875, 110},
		{"16 options", poll(V3, 50000, 1, 16), 680, 52},
		{"2048 slots", poll(V3, 50000, 1, 1024), 1200, 79},
		{"survey", poll(V3, 5836, 100, 297, 2, 4, 5, 5), 1850, 152},
		{"5000 ranked", ranked(5000), 2400, 196},
		{"20000 ranked", ranked(20000), 6600, 565},
	}
}

func TestCommitteeMessageSizes(t *testing.T) {
	for _, poll := range costedPolls() {
		p := must(NewParams(poll.spec))
		if dealing, share := p.MaxDealingSize(), p.ShareValueSize()+p.MaxShareProofSize(); dealing > 1000*poll.dealingKB || share > 1000*poll.shareKB {
			t.Errorf("%s: a dealing has up to %d bytes and a share %d, want at most %d and %d KB", poll.name, dealing, share, poll.dealingKB, poll.shareKB)
		}
	}
}

// BenchmarkCommittee times each step at 11 of 21. Version 2's shares are anchored.
func BenchmarkCommittee(b *testing.B) {
	for _, poll := range costedPolls() {
		b.Run(poll.name, func(b *testing.B) { benchmarkPanel(b, panel{newCommittee(poll.spec)}) })
	}
}

func benchmarkPanel(b *testing.B, c panel) {
	p, verifier := c.params, c.verifier(1)
	open := func() *Opening { return must(c.Open(c.key.Digest(), 1, c.secrets[0], c.slices[0])) }
	opening := open()
	var parse func() *Total
	if p.Version == V2 {
		data := c.encrypted(make(ref, p.Slots)).Bytes()
		verifier = must(verifier.VerifyAnchor(opening.Anchor()))
		parse = func() *Total { return &Total{v2: &totalV2{sum: must(ParseCiphertext(p.Profile, p.Slots, data))}} }
	} else {
		total, _ := c.fullTotal()
		if p.Ranked() {
			total, _ = c.totalOf(slices.Repeat([]SlotRange{{0, 300}}, p.Decrypted/300)...)
		}
		parse = func() *Total { return must(p.ParseTotal(total.Bytes())) }
	}
	total := parse()
	share := must(must(c.ResumeShare(opening)).Answer(total))

	run := func(name string, size int, step func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				step()
			}
			b.ReportMetric(float64(size), "bytes")
		})
	}
	run("deal", len(c.dealings[0]), func() { must(c.Deal(1, c.keys)) })
	run("verify dealing", len(c.dealings[0]), func() { must(0, c.VerifyDealing(1, c.keys, c.dealings[0])) })
	run("open", len(opening.Bytes()), func() { open() })
	run("prepare", 0, func() { must(c.ResumeShare(opening)).Discard() })
	// A member must read the total too. A verifier does that once for all shares.
	b.Run("answer", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			prover := must(c.ResumeShare(opening))
			b.StartTimer()
			must(prover.Answer(parse()))
		}
	})
	run("verify share", len(share.Value)+len(share.Proof), func() { must(0, verifier.VerifyAnswer(total, share)) })
}
