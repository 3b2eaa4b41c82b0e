package line

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

func TestAStarvedGatewayHoldsBackAllItsPollsTogether(t *testing.T) {
	b := newBench(t, Config{Capacity: 10_000, Workers: 100})
	b.Starved(b.now, true)
	for id := uint64(2); id < 20; id++ {
		b.open(id, time.Minute)
		b.admit(id, &Ballot{Weight: 1})
	}
	b.cast(1, 2, 3)
	if got := b.drain(); len(got) != leastWindow {
		t.Fatalf("it began %q", got)
	}
	// The lane with the most voters waiting goes next.
	b.Prepared(b.now, b.last(), []error{refusal(api.Reason_REASON_BAD_PROOF)})
	b.expect("0 BadProof", "prepare [1 2 3]")

	// Batches that are stuck leave the window, and the close widens it.
	b.until(slow)
	b.Starved(b.now, true)
	if got := b.drain(); len(got) != leastWindow {
		t.Fatalf("behind batches that are stuck, it began %q", got)
	}
	b.until(time.Minute)
	b.drain()
	if len(b.batches) != 19 {
		t.Errorf("by the close it has begun %d batches of 19", len(b.batches))
	}
}

func TestTheWindowOpensAgain(t *testing.T) {
	b := newBench(t, roomy)
	b.Starved(b.now, true)
	for range 30 {
		b.Starved(b.now, false)
	}
	if b.holdsBack() {
		t.Errorf("it is still at %d", b.window)
	}
}

// Members sign nothing from close + G on. The proof of the seal can be ten seconds behind
// that in an overload, so the gateway must not wait for it before it stops.
func TestBugNoBatchSetsOutOnceMembersSignNoMore(t *testing.T) {
	b := newBench(t, roomy)
	b.until(time.Minute - time.Millisecond)
	b.cast(1)
	b.expect("prepare [1]")
	b.cast(2, 3)
	b.until(70 * time.Second) // the only worker is kept waiting until close + G
	b.drain()
	b.prepared(b.last())
	isWork := func(action string) bool {
		return strings.HasPrefix(action, "ask") || strings.HasPrefix(action, "prepare")
	}
	if got := b.drain(); slices.ContainsFunc(got, isWork) {
		t.Errorf("after close + G the gateway went on with %q", got)
	}
}

// If closed polls were exempt from the window, all that a starved gateway has held back
// would set out at the close, for every poll at once.
func TestBugAStarvedGatewayDoesNotSendAllItsLinesAtTheClose(t *testing.T) {
	const polls = 300
	b := newBench(t, Config{Capacity: 10_000, Workers: 3})
	b.until(time.Minute - time.Second)
	b.Starved(b.now, true)
	for id := uint64(2); id < 2+polls; id++ {
		b.open(id, time.Minute)
		b.admit(id, &Ballot{Weight: 1})
	}
	b.until(time.Minute)
	b.Starved(b.now, true)
	for done := 0; ; done++ { // the workers get through their part, and no member answers yet
		b.drain()
		if done == len(b.batches) {
			break
		}
		b.prepared(b.batches[done])
	}
	if len(b.batches) == 0 || len(b.batches) > polls/10 {
		t.Errorf("%d batches are under way at one instant", len(b.batches))
	}
}

// A slowLedger takes batches in their order, at a fixed rate. Workers and members take no time.
type slowLedger struct {
	*bench
	queue    []Submit
	asked    []time.Time
	longest  time.Duration // that a batch has waited
	receipts int
}

func (s *slowLedger) carryOut() {
	for actions := s.Actions(); len(actions) > 0; actions = s.Actions() {
		for _, action := range actions {
			switch a := action.(type) {
			case Prepare:
				s.prepared(a.Batch)
			case Ask:
				s.Signed(s.now, a.Batch, a.Member, nil)
			case Submit:
				s.queue, s.asked = append(s.queue, a), append(s.asked, s.now)
			case LookUp:
				s.LookedUp(s.now, a.Poll, new(evidence.Fates), nil)
			case Answer:
				s.receipts++
			}
		}
	}
}

func (s *slowLedger) takeOne() {
	if len(s.queue) == 0 {
		return
	}
	batch := s.queue[0].Batch
	s.longest = max(s.longest, s.now.Sub(s.asked[0]))
	s.queue, s.asked, s.weight = s.queue[1:], s.asked[1:], 0
	s.Submitted(s.now, batch, s.logged(serials(batch.Ballots)), nil)
}

// A gateway with processors to spare has 300 polls of ten ballots a second. The ledger takes
// 200 of its batches a second, which is plenty if they are full. What waits at a ledger
// for seconds is sent again, and keeps its replicas from hearing each other.
func TestBugGatewaysOfferTheLedgerMoreBatchesThanItCanTake(t *testing.T) {
	const polls, step, settling = 300, 5 * time.Millisecond, 10 * time.Second
	s := &slowLedger{bench: newBench(t, Config{Capacity: 100_000, Workers: 8})}
	for id := uint64(2); id <= polls; id++ {
		s.open(id, time.Minute)
	}
	sent, mostWaiting := 0, 0
	for at := step; at < 25*time.Second; at += step {
		s.until(at)
		for range 15 {
			serial := uint32(sent / polls)
			s.admit(uint64(1+sent%polls), &Ballot{Serial: serial, Weight: 1, Digest: digest(serial, 0)})
			sent++
		}
		if at%(100*time.Millisecond) == 0 {
			s.Starved(s.now, false)
		}
		s.takeOne()
		s.carryOut()
		if at < settling {
			s.longest = 0
		}
		mostWaiting = max(mostWaiting, sent-s.receipts)
	}
	if s.longest > 2500*time.Millisecond || mostWaiting > 8*10*polls {
		t.Errorf("a batch waited %v at the ledger, and %d ballots were in line at once", s.longest, mostWaiting)
	}
}

func TestBatchesThatWaitedOutAnOutageDoNotNarrowTheWindow(t *testing.T) {
	s := &slowLedger{bench: newBench(t, roomy)}
	for id := uint64(2); id < 20; id++ {
		s.open(id, time.Minute)
		s.admit(id, &Ballot{Weight: 1, Digest: digest(0, 0)})
	}
	s.carryOut()
	s.until(20 * time.Second)
	for len(s.queue) > 0 {
		s.takeOne()
		s.Starved(s.now, false)
	}
	if s.holdsBack() {
		t.Errorf("the window is at %d", s.window)
	}
}

// An organiser has a seat on its own poll, where it signs just too soon for a batch to count as
// stuck. It has that poll sealed a moment before another, and leaves a long line for its close.
func TestOneSlowPollDoesNotKeepTheWindowFromAnother(t *testing.T) {
	b := newBench(t, Config{Capacity: 32768, Workers: 8})
	b.open(2, time.Minute-time.Millisecond)
	b.until(time.Minute - time.Second)
	b.Starved(b.now, true)
	for serial := range uint32(6400) {
		b.admit(2, &Ballot{Serial: serial, Weight: 0})
	}
	b.cast(1)
	for at := time.Minute - time.Millisecond; at < 65*time.Second; at += slow * 9 / 10 {
		b.until(at)
		b.Starved(b.now, true)
		b.drain()
		for _, batch := range b.batches {
			if batch.Poll == 1 {
				return
			}
			if batch.stage == preparing && b.now.After(batch.began) {
				b.certify(batch)
				b.weight = 0
				b.Submitted(b.now, batch, b.logged(serials(batch.Ballots)), nil)
			}
		}
	}
	t.Errorf("half its time has gone, and the other poll has had none of %d batches", len(b.batches))
}

func TestALongLineKeepsMovingAmongHundredsOfShortOnes(t *testing.T) {
	b := newBench(t, Config{Capacity: 10_000, Workers: 1000})
	b.until(time.Minute - time.Second)
	b.Starved(b.now, true)
	for id := uint64(2); id < 300; id++ {
		b.open(id, time.Minute)
		b.admit(id, &Ballot{Weight: 1})
	}
	for serial := range uint32(900) {
		b.cast(serial)
	}
	b.until(time.Minute)
	b.drain()
	long := len(b.lane(1).batches)
	if long < 3 || 2*long > len(b.batches) {
		t.Errorf("the long line has %d of %d batches", long, len(b.batches))
	}
}

// newRush returns a starved gateway with 300 more polls that close in a minute.
func newRush(t *testing.T) *bench {
	b := newBench(t, Config{Capacity: 10_000, Workers: 100})
	for id := uint64(2); id < 302; id++ {
		b.open(id, time.Minute)
	}
	b.Starved(b.now, true)
	return b
}

func (b *bench) starveUntil(t time.Duration) {
	b.until(t)
	b.Starved(b.now, true)
}

// Small batches would take the processors that the polls' keys and anchors need.
func TestInAnOverloadOfManyPollsASmallBatchWaitsToGrow(t *testing.T) {
	b := newRush(t)
	b.cast(1)
	b.starveUntil(longestWait / 2)
	b.cast(2)
	b.starveUntil(longestWait - pause)
	if b.drain(); len(b.batches) > 0 {
		t.Fatalf("a batch of %d has set out", len(b.last().Ballots))
	}
	b.starveUntil(longestWait)
	if b.drain(); len(b.batches) != 1 || len(b.last().Ballots) != 2 {
		t.Errorf("%d batches have set out", len(b.batches))
	}
}

func TestASmallBatchWaitsNoLongerThanTheOverload(t *testing.T) {
	b := newRush(t)
	b.cast(1)
	for range 5 {
		b.Starved(b.now, false)
	}
	b.expect("prepare [1]")
}

// If it failed for too few ballots, those that it has acknowledged would not be tallied.
func TestAfterTheCloseAPollThatLacksItsMinimumGoesFirst(t *testing.T) {
	b := newRush(t)
	b.lane(301).MinBallots = 2
	b.starveUntil(time.Minute - pause)
	for id := uint64(2); id < 302; id++ {
		b.admit(id, &Ballot{Weight: 1})
	}
	b.admit(301, &Ballot{Serial: 1, Weight: 1})
	b.starveUntil(time.Minute)
	if b.drain(); !slices.ContainsFunc(b.batches, func(batch *Batch) bool { return batch.Poll == 301 }) {
		t.Errorf("it is not among the first %d", len(b.batches))
	}
}

func TestLookUpsDoNotGrowWithThePollsOfAnOverload(t *testing.T) {
	b := newRush(t)
	b.starveUntil(time.Minute - pause)
	for id := uint64(2); id < 302; id++ {
		b.admit(id, &Ballot{Weight: 1, Copy: true})
	}
	looks := 0
	for at := time.Minute; at < time.Minute+5*time.Second; at += pause {
		b.starveUntil(at)
		for _, action := range b.Actions() {
			if look, ok := action.(LookUp); ok {
				looks++
				b.LookedUp(b.now, look.Poll, new(evidence.Fates), nil)
			}
		}
	}
	if looks == 0 || looks > int(5*time.Second/lookSpacing) {
		t.Errorf("it made %d look-ups in 5 s", looks)
	}
}
