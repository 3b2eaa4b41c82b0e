package operator

import "testing"

func TestGreedyCallersLeaveRoom(t *testing.T) {
	b, taken := newBudget(1024), make(map[string]int64)
	for _, caller := range []string{"one", "two", "three"} {
		for b.take(caller, 8) {
			taken[caller] += 8
		}
	}
	if taken["one"] != 512 || !b.take("honest", 32) {
		t.Errorf("the greedy took %v, and left no room", taken)
	}
	b.give("honest", 32)
	for caller, bytes := range taken {
		b.give(caller, bytes)
	}
	if b.free != 1024 || len(b.held) != 0 {
		t.Errorf("%d bytes are free and %v held, after all was given back", b.free, b.held)
	}
}
