package lab

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

func TestPlayersShareOneDrawOfAudits(t *testing.T) {
	const polls, audits, parts = 300, 30, 12
	s := newSession(new(plan.Plan), Options{Audits: audits})
	s.network = &devnet.Network{Treasury: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
	for i := range polls {
		s.plan.Polls = append(s.plan.Polls, &plan.Poll{Index: i})
	}
	draw := func(start int64) (done, spared []int) {
		s.log = &history.Log{Clock: history.NewClock(time.Unix(start, 0))}
		for part := range parts {
			p := &player{session: s, part: part, parts: parts}
			var audited []*plan.Poll
			audited, spared = p.drawAudits()
			for _, poll := range p.shareOf(s.plan.Polls, audited) {
				done = append(done, poll.Index)
			}
		}
		return done, spared
	}
	done, spared := draw(1)
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(done, spared))))
	if len(done) != audits || len(all) != polls {
		t.Errorf("%d polls were audited, and %d accounted for", len(done), len(all))
	}
	if next, _ := draw(2); slices.Equal(next, done) {
		t.Error("another run drew the same polls")
	}
}
