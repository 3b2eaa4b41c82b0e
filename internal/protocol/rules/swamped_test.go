package rules_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// The ledger is busy, yet its log moves in every second of the key window. No member ever sends anything.
func TestBugASwampedLedgerExcusesADeadCommittee(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	w := newWorkplace(t)
	job := w.drawn(nil)
	for w.now.Add(time.Second).UnixMilli() < job.DeadlineMs {
		w.now = w.now.Add(time.Second)
		w.apply(nil, 0)
	}
	spell := &rulespb.Spell{SinceMs: job.Drawn.TimeMs, UntilMs: w.now.UnixMilli()}
	w.must(&rulespb.Command{Kind: &rulespb.Command_Swamped{Swamped: &rulespb.Swamped{Spells: []*rulespb.Spell{spell, spell}}}})
	w.now = time.UnixMilli(job.DeadlineMs)
	w.apply(nil, 0)
	final, misses := w.disk.job(job.Id).Final, w.state.Operator(keyOf("op4")).Misses
	if final.GetFailure() != api.Failure_FAILURE_KEYGEN_TIMEOUT || len(final.Absent) != 4 || misses != 1 {
		t.Errorf("all four members were dead; the poll ended as %s, naming %v, and op4 has %d misses", final.GetFailure().Name(), final.GetAbsent(), misses)
	}
}
