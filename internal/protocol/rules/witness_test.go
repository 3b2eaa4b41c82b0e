package rules_test

import (
	"fmt"
	"testing"
	"time"
)

func TestATimeoutNeedsAWitnessToBlameMembers(t *testing.T) {
	for name, c := range map[string]struct {
		reading, behind []string // the gateways that beat
		oneAnswers      bool
		named, misses   int
	}{
		"the gateways read the call":       {reading: []string{"a", "b"}, named: 3, misses: 3},
		"one gateway denies it":            {reading: []string{"b"}, behind: []string{"a"}, named: 3, misses: 3},
		"only a member read it":            {behind: []string{"a", "b"}, oneAnswers: true, named: 2, misses: 2},
		"nobody could read it":             {behind: []string{"a", "b"}},
		"nobody reached the ledger at all": {named: 3},
	} {
		for _, timeout := range []string{"KeyGenTimeout", "DecryptionTimeout"} {
			t.Run(name+" "+timeout, func(t *testing.T) {
				w := boxedWorld(t, boxedGenesis())
				spec := w.specV3()
				spec.ClosesMs, spec.KeygenWindowMs = w.now.Add(2*time.Minute).UnixMilli(), 100_000
				id, answer := w.must(w.request("alice", spec)).Job, w.deal
				if timeout == "KeyGenTimeout" {
					w.must(draw(id))
				} else {
					w.makeKey(id)
					w.expectVerdicts(w.bundle("a", rowOf(id, 0, 0), rowOf(id, 1, 0)), "", "")
					w.passTo(id, 0, "a", "b")
					w.must(w.total(id, 0))
					answer = w.share
				}
				call := uint64(len(w.log) - 1)
				if c.oneAnswers {
					w.must(answer(w.member(id, 1), id, 0))
				}
				for w.disk.job(id).Final == nil {
					w.pass(time.Second, c.reading...)
					for _, gateway := range c.behind {
						beat := w.beat(gateway, 1)
						beat.GetBeats().Beats[0].LogRead = call
						w.must(beat)
					}
				}
				final, misses, want := w.disk.job(id).Final, 0, timeout
				for i := range 5 {
					misses += int(w.state.Operator(keyOf(fmt.Sprint("op", i+1))).Misses)
				}
				if c.named == 0 {
					want = "LedgerUnavailable"
				}
				if final.Failure.Name() != want || len(final.Absent) != c.named || misses != c.misses {
					t.Errorf("it failed as %s, naming %v, with %d misses", final.Failure.Name(), final.Absent, misses)
				}
			})
		}
	}
}
