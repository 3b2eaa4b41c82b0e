package check

import "testing"

func TestNoDealingIsOwedAfterADrawInTheLastSecond(t *testing.T) {
	for left, want := range map[float64]int{0.1: 0, 0.99: 0, 1.01: 10, 3: 10} {
		w := newWorld(t)
		w.record.Drawn = new(closes - left)
		h := w.history()
		p := History(h).Polls[0]
		if owed, _ := newLiveness(h).members(p.Record.Committee, p.keyGen()); owed != want {
			t.Errorf("with %v s left, %d live members owed a dealing, not %d", left, owed, want)
		}
	}
}
