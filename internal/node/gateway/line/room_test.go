package line

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// fill returns how many of a poll's ballots get places.
func (b *bench) fill(poll uint64) (places uint32) {
	for ; ; places++ {
		if _, err := b.admit(poll, &Ballot{Serial: places, Weight: 1}); err != nil {
			return places
		}
	}
}

func TestPollsThatAnOrganiserCanStallLeaveHalfTheLine(t *testing.T) {
	const capacity = 32768
	b := newBench(t, Config{Capacity: capacity})
	for poll := uint64(2); poll < 600; poll++ {
		terms := Poll{ID: poll, Members: 11, Threshold: 7 + int(poll%5), Closes: epoch.Add(time.Hour), MaxWeight: capacity}
		if poll%3 == 0 {
			terms.Threshold, terms.Closes = 6, epoch // its ballots are late
		}
		b.Open(b.now, terms, nil)
		b.fill(poll)
	}
	if b.Places() > capacity/2 {
		t.Errorf("they have %d of %d places", b.Places(), capacity)
	}
	if places := b.fill(1); places < capacity/4 {
		t.Errorf("another poll got %d places", places)
	}
}

func TestAFragilePollGetsItsPlacesBack(t *testing.T) {
	b := newBench(t, Config{Capacity: 16})
	b.Open(b.now, Poll{ID: 2, Members: 3, Threshold: 3, Closes: epoch.Add(time.Minute), MaxWeight: 100}, nil)
	if places := b.fill(2); places != 4 {
		t.Fatalf("it got %d places", places)
	}
	b.LookedUp(b.now, 2, &evidence.Fates{Revoked: []uint32{0, 1, 2, 3}}, nil)
	if _, err := b.admit(2, &Ballot{Serial: 4, Weight: 1}); err != nil || b.stalling != 1 {
		t.Errorf("the next got %v, and %d places are held against it", err, b.stalling)
	}
}

func TestACountedBallotThatIsSentAgainIsNoVoter(t *testing.T) {
	b := newBench(t, Config{Capacity: 8})
	b.LookedUp(b.now, 1, b.logged([]uint32{10, 11}), nil)
	again, _ := b.admit(1, &Ballot{Serial: 10, Weight: 1, Digest: digest(10, 0)})
	first, _ := b.admit(1, &Ballot{Serial: 1, Weight: 1})
	if !again.Repeat() || first.Repeat() {
		t.Errorf("taken for repeats: a counted ballot %v, and a new one %v", again.Repeat(), first.Repeat())
	}
	b.cast(2, 3)
	_, err := b.admit(1, &Ballot{Serial: 11, Weight: 1, Digest: digest(11, 0)})
	if turnedAway := b.lane(1).turnedAway; api.ReasonOf(err) != api.Reason_REASON_OVERLOADED || turnedAway > 0 {
		t.Errorf("at a full line it got %v, and the result would say that %d voters were turned away", err, turnedAway)
	}
}

func TestOneReplicasWordDropsNoLane(t *testing.T) {
	b := newBench(t, roomy)
	b.open(2, time.Minute)
	b.Ended(b.now, 1, false)
	for _, answer := range []*evidence.Fates{{}, {Ended: true}} {
		if b.Drop(b.now, 1) {
			t.Fatal("a poll that may be voting was dropped")
		}
		b.expect("look up []")
		b.LookedUp(b.now, 1, answer, nil)
	}
	if !b.Drop(b.now, 1) {
		t.Error("a poll was kept after its end was proved")
	}
	b.until(70 * time.Second)
	if !b.Drop(b.now, 2) {
		t.Error("a poll was kept after its last time")
	}
}

// They need no seat and no sound proof, so they are the cheapest to come by.
func TestLateBallotsLeaveRoomForFragilePollsAndForEachOther(t *testing.T) {
	const capacity = 32768
	for _, attackers := range []uint64{1, 600} {
		b := newBench(t, Config{Capacity: capacity})
		for poll := range attackers {
			b.open(10+poll, 0)
			b.fill(10 + poll)
		}
		b.open(2, 0)
		if places := b.fill(2); attackers == 1 && places < capacity/16 {
			t.Errorf("one poll left another's late ballots %d places", places)
		}
		b.Open(b.now, Poll{ID: 3, Members: 11, Threshold: 7, Closes: epoch.Add(time.Hour), MaxWeight: capacity}, nil)
		if places := b.fill(3); places < capacity/8 {
			t.Errorf("the late ballots of %d polls left a poll of 7 in 11 %d places", attackers, places)
		}
	}
}
