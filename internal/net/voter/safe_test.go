package voter

import "testing"

func TestABallotIsSafeOnlyWhileTwoGatewaysHoldThePollForIt(t *testing.T) {
	p := New([]int{0, 1, 2}, Link{})
	want := func(when string, safe bool) {
		t.Helper()
		if p.Safe() != safe {
			t.Errorf("%s, safe is %v", when, !safe)
		}
	}
	p.InLine(0, at(0))
	p.Holds(0)
	want("in one line", false)
	p.InLine(1, at(0))
	want("in a second by its ticket", false)
	p.InLine(2, at(0))
	p.Holds(2)
	want("held by two", true)
	p.Broke(0, at(0))
	want("when one of those has died", false)
}
