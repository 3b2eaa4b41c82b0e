package line

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// Ledger time is an estimate, and is corrected backwards too.
func TestBugAStepBackOfTheClockHangsTheGateway(t *testing.T) {
	b := &bench{T: t, Lines: New(roomy), now: epoch.Add(10 * time.Second)}
	b.Open(b.now, Poll{ID: 1, Members: 5, Threshold: 3, Closes: epoch.Add(time.Minute), SealsBy: epoch.Add(70 * time.Second), MaxWeight: 1000}, nil)
	for member := 1; member <= 5; member++ {
		b.Member(b.now, 1, member, true)
	}
	b.cast(1)
	b.drain()
	batch := b.last()
	b.prepared(batch)
	b.expect("ask 2", "ask 3", "ask 4")
	b.Member(b.now, 1, 1, false) // one member is down from now on, and another dies
	b.Member(b.now, 1, 2, false)
	b.Signed(b.now, batch, 2, refusal(api.Reason_REASON_UNAVAILABLE))
	b.expect("ask 5")

	returned := make(chan struct{})
	go func() {
		defer close(returned)
		b.now = b.now.Add(-time.Second)
		b.Signed(b.now, batch, 3, nil)
		b.Signed(b.now, batch, 4, nil)
		b.Tick(b.now.Add(slow / 5)) // 5 is slow
	}()
	select {
	case <-returned:
	case <-time.After(5 * time.Second):
		t.Fatal("the lines have not returned after 5 s; their driver calls them with the gateway's one lock held")
	}
}

func TestAfterTheCloseBallotsThatClashDoNotHoldUpTheRest(t *testing.T) {
	b := newBench(t, Config{Capacity: 100, Workers: 2})
	batch := b.busy(7)
	b.until(time.Minute)
	b.drain()
	b.Submitted(b.now, batch, nil, refusal(api.Reason_REASON_ALREADY_VOTED, 1, 2, 3, 4, 5))
	b.LookedUp(b.now, 1, b.logged([]uint32{1, 2, 3, 4}), nil)
	b.expect("1 receipt", "2 receipt", "3 receipt", "4 receipt", "look up [5 6 7]", "prepare [6 7]", "prepare [5]")
}

// The certificate may be the last that the members give.
func TestOneReplicasWordThrowsAwayNoCertificate(t *testing.T) {
	for _, membersGo := range []string{"before", "after"} {
		b := newBench(t, Config{Capacity: 100, Workers: 2})
		batch := b.busy(7)
		b.until(time.Minute)
		b.drain()
		leave := func(when string) {
			for member := 1; when == membersGo && member <= 2; member++ {
				b.Member(b.now, 1, member, false)
			}
		}
		leave("before")
		b.Submitted(b.now, batch, nil, refusal(api.Reason_REASON_ALREADY_VOTED, 1, 2, 3, 4))
		leave("after")
		b.until(time.Minute + pause)
		if got := b.drain(); !slices.Contains(got, "submit [1 2 3 4 5 6 7] less [] try 1") {
			t.Errorf("the members went %s a false refusal, and the batch went to no other replica: %q", membersGo, got)
		}
	}
}

// A committee of 6 of 11 is paused, and six come back. In the worst order, each spare but the last is one that has not.
func TestBugSparesWaitAsLongAgainAsACommitteeWasOut(t *testing.T) {
	for _, c := range []struct{ outage, sealsBy, within time.Duration }{
		{24 * time.Second, 34 * time.Second, 6 * time.Second},
		{24 * time.Second, 27 * time.Second, 2500 * time.Millisecond},
		{10 * time.Minute, time.Hour, 6 * time.Second},
	} {
		b := &bench{T: t, Lines: New(roomy), now: epoch}
		b.Open(b.now, Poll{ID: 1, Members: 11, Threshold: 6, Closes: epoch.Add(4 * time.Second), SealsBy: epoch.Add(c.sealsBy), MaxWeight: 1000}, nil)
		for member := 1; member <= 11; member++ {
			b.Member(b.now, 1, member, true)
		}
		b.cast(1)
		b.drain()
		batch, asked := b.last(), 0
		b.prepared(batch)
		for at := c.outage; at <= c.outage+c.within; at += 10 * time.Millisecond {
			b.until(at)
			for _, action := range b.Actions() {
				ask, ok := action.(Ask)
				if !ok {
					continue
				}
				asked++
				if asked <= 5 || asked == 11 {
					b.Signed(b.now, batch, ask.Member, nil)
				}
			}
		}
		if batch.LacksSignatures() {
			t.Errorf("%v after an outage of %v, with the seal at %v, only %d members have been asked", c.within, c.outage, c.sealsBy, asked)
		}
	}
}
