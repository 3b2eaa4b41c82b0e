package plan

import (
	"testing"

	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

func TestALoadComesAtItsRateInItsTime(t *testing.T) {
	w, err := workload.Parse([]byte(`{
		"name": "ramp", "profile": "toy", "best_rate": 100, "network": {"ledgers": 1, "gateways": 1, "operators": 3},
		"polls": [{
			"count": 1, "committee": 3, "threshold": 2, "question": {"kind": "single", "options": 2},
			"requested": [0, 0], "closes": [100, 100], "windows": {"keygen": 10, "decrypt": 10}, "misbehaving": {"late": 0.01},
			"comes": [20, 60], "load": 3, "arrival": "ramp", "asleep": {"share": 0.1, "for": [5, 6]}
		}]}`))
	if err != nil {
		t.Fatal(err)
	}
	poll := New(w).Polls[0]
	var firstHalf, asleep int
	for _, s := range poll.Submissions() {
		due := poll.Due(s, 2)
		if (s.Kind == Late) != (due > 100) || (s.Kind == Valid && (due < 20 || due > 60)) {
			t.Fatalf("a %s ballot is due at %v s", s.Kind, due)
		}
		if due < 40 {
			firstHalf++
		}
		if s.Nap.For >= 5 && s.Nap.For <= 6 {
			asleep++
		}
	}
	if poll.Voters != 12_000 || firstHalf < 2800 || firstHalf > 3200 || asleep < 1100 || asleep > 1300 {
		t.Errorf("of %d voters, %d come in the first half, and %d sleep", poll.Voters, firstHalf, asleep)
	}
}
