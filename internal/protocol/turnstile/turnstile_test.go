package turnstile

import (
	"fmt"
	"testing"
)

func TestTurnstile(t *testing.T) {
	var gate Turnstile
	by := func(member int, accepted ...int) Claim {
		return Claim{Round: Round{Job: 1}, operator: fmt.Sprint(member), member: member, threshold: 3, accepted: accepted}
	}
	want := func(what string, c Claim, passes bool) <-chan struct{} {
		t.Helper()
		wait := gate.Enter(c)
		if (wait == nil) != passes {
			t.Fatalf("%s: passes is %v", what, !passes)
		}
		return wait
	}
	want("the first", by(1), true)
	want("the same member twice", by(1), false)
	want("a second, with the first accepted but still inside", by(2, 1), true)
	want("a third", by(3, 1), true)
	wait := want("one more than the job needs", by(4, 1), false)

	gate.Distrust("3")
	gate.Leave(by(3))
	<-wait
	want("the member whose proof was bad", by(3, 1), true)
	want("one that need not wait for it", by(4, 1), true)
	want("one that waits for the honest", by(5, 1), false)
	for member := 1; member <= 4; member++ {
		gate.Leave(by(member))
	}
	if len(gate.rounds) != 0 {
		t.Error("an empty round was kept")
	}
}

func TestNoMemberKeepsAnotherOutForLong(t *testing.T) {
	var gate Turnstile
	by := func(member int) Claim {
		return Claim{Round: Round{Job: 1}, operator: fmt.Sprint(member), member: member, threshold: 2, accepted: []int{3}}
	}
	var waiting Wait
	gate.Enter(by(1))
	for range 2 {
		if gate.EnterAfter(by(2), &waiting) == nil {
			t.Fatal("a spare did not wait for a first stay")
		}
	}
	gate.Leave(by(1))
	if gate.Enter(by(1)) != nil || gate.EnterAfter(by(2), &waiting) != nil {
		t.Fatal("a spare waited for the same member twice")
	}
	gate.Leave(by(2))

	wake := gate.Enter(by(4))
	gate.Doubt(by(1))
	<-wake
	if gate.Enter(by(1)) == nil || gate.Enter(by(4)) != nil {
		t.Fatal("a doubted member must keep out its own copies, and nobody else")
	}
}
