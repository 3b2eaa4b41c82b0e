package queue

import "testing"

func newSwampedQueue() *Queue[uint64] {
	q, always := newQueue(1000, 64), func() bool { return true }
	q.cfg.Behind, q.cfg.Swamped = always, always
	return q
}

func TestASwampedGatewayGivesRoomInProportionToWhatItReads(t *testing.T) {
	for _, stubs := range []int{80, 8000} {
		q, rooms := newSwampedQueue(), 0
		for range stubs {
			if q.Read(); q.Offer(Poll{ID: 1}) {
				rooms++
			}
		}
		if small := q.Offer(Poll{ID: 2}); rooms != stubs/roomEvery || !small {
			t.Errorf("%d of %d stubs had room, and that a small poll then has is %v", rooms, stubs, small)
		}
	}
}

func TestAGatewayThatIsOnlyBehindGivesAsMuch(t *testing.T) {
	const stubs = 8000
	q, rooms := newQueue(1000, 64), 0
	q.cfg.Behind = func() bool { return true }
	push(t, q, 1, 20, 1)
	for range stubs {
		if q.Read(); q.Offer(Poll{ID: 1}) {
			rooms++
		}
	}
	if rooms != stubs/roomEvery {
		t.Errorf("%d of %d stubs had room", rooms, stubs)
	}
}

func TestASwampedGatewayRefusesFewerUploads(t *testing.T) {
	q, taken := newSwampedQueue(), 0
	for ; q.Admits(Poll{ID: 1}) == nil; taken++ {
		push(t, q, 1, 1, 1)
	}
	if taken != overdueBursts*64 {
		t.Errorf("it took %d", taken)
	}
	if err := q.Admits(Poll{ID: 2}); err != nil {
		t.Errorf("a small poll then got %v", err)
	}
}
