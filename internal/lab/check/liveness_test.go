package check

import "testing"

func TestNoDealingIsOwedAfterADrawInTheLastSecond(t *testing.T) {
	for _, test := range []struct {
		left    float64
		failure string
		owed    int
	}{
		{0.1, ledgerUnavailable, 0},
		{0.99, ledgerUnavailable, 0},
		{1.01, ledgerUnavailable, 10},
		{3, ledgerUnavailable, 10},
		// It is never right to blame members who were live throughout.
		{0.1, keyGenTimeout, 10},
	} {
		w := newWorld(t)
		w.record.Drawn = new(closes - test.left)
		h := w.history()
		p := History(h).Polls[0]
		p.Record.Failure = test.failure
		if owed, _ := newLiveness(h).members(p.Record.Committee, p.keyGen()); owed != test.owed {
			t.Errorf("with %v s left and %s, %d live members owed a dealing, not %d", test.left, test.failure, owed, test.owed)
		}
	}
}
