package line

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
)

var noon = time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)

func lineOf(places, polls int) *Line {
	l := New(places)
	for id := polls; id > 0; id-- {
		l.Join(uint64(id), noon, noon.Add(time.Minute))
	}
	return l
}

func expect(t *testing.T, l *Line, after time.Duration, swamped bool, want ...uint64) (wake time.Time) {
	t.Helper()
	called, wake := l.Call(noon.Add(after), swamped)
	if !slices.Equal(called, want) {
		t.Fatalf("after %v it called %v, and not %v", after, called, want)
	}
	return wake
}

func TestPollsAreCalledByDeadline(t *testing.T) {
	l := lineOf(2, 5)
	l.Join(6, noon, noon.Add(30*time.Second))
	l.Join(7, noon, noon.Add(5*time.Second))
	expect(t, l, 0, false, 6, 1)
	if !l.Called(7) || l.Called(2) {
		t.Error("only a poll with no time to wait goes without a place")
	}
	l.Join(1, noon, noon.Add(time.Minute))
	l.End(2, noon) // the other boxes were ahead
	expect(t, l, 0, false)
	l.End(6, noon.Add(time.Second))
	expect(t, l, time.Second, false, 3, 4)
}

func TestPollsThatAreStuckGiveUpTheirPlaces(t *testing.T) {
	l := lineOf(2, 9)
	if wake := expect(t, l, 0, false, 1, 2); wake != noon.Add(Patience) {
		t.Errorf("it would wake at %v", wake)
	}
	expect(t, l, Patience, true)
	expect(t, l, swampedPatience, true, 3, 4)
	expect(t, l, swampedPatience+Patience, false, 5, 6)

	l = lineOf(2, 9)
	expect(t, l, 0, false, 1, 2)
	for i, want := range [][]uint64{{3}, {4}, {5, 6}} { // poll 1 never ends
		after := time.Duration(i+1) * 3 * time.Second
		l.End(uint64(i+2), noon.Add(after))
		expect(t, l, after, false, want...)
	}
}

// drain counts the polls that end in some time. Those that are called share processors that can end so many a
// second, and none ends sooner than distance allows.
func drain(l *Line, perSecond float64, distance, within time.Duration) (ended int) {
	const tick = 10 * time.Millisecond
	type work struct {
		id     uint64
		called time.Time
		done   float64
	}
	var under []*work
	for now := noon; now.Sub(noon) < within; now = now.Add(tick) {
		called, _ := l.Call(now, true)
		for _, id := range called {
			under = append(under, &work{id: id, called: now})
		}
		part := perSecond * tick.Seconds() / float64(len(under))
		under = slices.DeleteFunc(under, func(w *work) bool {
			if w.done += part; w.done < 1 || now.Sub(w.called) < distance {
				return false
			}
			l.End(w.id, now)
			ended++
			return true
		})
	}
	return ended
}

func TestProcessorsThatFallShortEndAsManyPollsAsTheyCan(t *testing.T) {
	if ended := drain(lineOf(320, 3000), 30, 0, time.Minute); ended < 1700 {
		t.Errorf("%d polls ended, and there was time for 1,800", ended)
	}
}

func TestDistanceAloneCostsOnlyAFewRounds(t *testing.T) {
	if ended := drain(lineOf(100, 3000), 1e6, time.Second, 7*time.Second); ended != 3000 {
		t.Errorf("%d of 3,000 polls ended", ended)
	}
}

// One replica can say that the ledger is swamped.
func TestStuckPollsLeaveAnotherTimeToEnd(t *testing.T) {
	for _, window := range []time.Duration{2 * Patience, 26 * time.Second, time.Minute} {
		for swamped, least := range map[bool]time.Duration{false: 2 * Patience, true: Patience} {
			const sound = 3000
			l, deadline := New(leastPlaces), noon.Add(window)
			for id := range uint64(sound + 1) {
				l.Join(id, noon, deadline)
			}
			now := noon
			for _, wake := l.Call(now, swamped); !l.Called(sound); _, wake = l.Call(now, swamped) {
				now = wake
			}
			if left := deadline.Sub(now); left < least {
				t.Errorf("swamped %v: it was called with %v left, of %v", swamped, left, window)
			}
		}
	}
}

// A liar says that the ledger is swamped. Nearly all polls lack members, but one ends every 4 s.
func TestATrickleOfEndsKeepsNoPollPastItsDeadline(t *testing.T) {
	const sound = 3000
	l, latest := lineOf(leastPlaces, sound), uint64(0)
	for second := range 56 {
		now := noon.Add(time.Duration(second) * time.Second)
		if second%4 == 3 {
			l.End(latest, now)
		}
		if called, _ := l.Call(now, true); len(called) > 0 {
			latest = called[0]
		}
	}
	if !l.Called(sound) {
		t.Error("with 5 s left, the last poll has not been called")
	}
}

// waitBehind returns how long a poll waits behind so many that lack members.
func waitBehind(stuck int, busy bool) (wait time.Duration) {
	for l := lineOf(leastPlaces, stuck+1); ; wait += 100 * time.Millisecond {
		l.NoteLoad(noon.Add(wait), busy)
		if l.Call(noon.Add(wait), false); l.Called(uint64(stuck + 1)) {
			return wait
		}
	}
}

func TestIdleMachinesLetMorePollsPastStuckOnesSooner(t *testing.T) {
	if few, many, busy := waitBehind(300, false), waitBehind(1000, false), waitBehind(100, true); few != brisk || many != 2*brisk || busy != hush {
		t.Errorf("a poll waits %v behind 300, %v behind 1,000, and on busy machines %v behind 100", few, many, busy)
	}
}

func TestAPollsTurnComesWithinItsMembersFiveSeconds(t *testing.T) {
	if idle, busy := waitBehind(2000, false), waitBehind(300, true); max(idle, busy) >= 5*time.Second {
		t.Errorf("a poll waits %v behind 2,000 stuck ones, and on busy machines %v behind 300", idle, busy)
	}
}

func TestBugAPollsTurnComesLateBehindThousandsThatAreStuck(t *testing.T) {
	if bugtest.Open(t, `a poll waits \S+ behind 2,500 stuck ones`) {
		return
	}
	if idle, busy := waitBehind(2500, false), waitBehind(600, true); max(idle, busy) >= 5*time.Second {
		t.Errorf("a poll waits %v behind 2,500 stuck ones, and on busy machines %v behind 600", idle, busy)
	}
}

// calledWithin counts the polls that a line of 16 places calls in 4.5 s, while none ends.
func calledWithin(busy bool, note func(*Line, time.Time)) (called int) {
	l := lineOf(16, 1000)
	for now := noon; now.Sub(noon) <= 4500*time.Millisecond; now = now.Add(50 * time.Millisecond) {
		note(l, now)
		l.NoteLoad(now, busy)
		ids, _ := l.Call(now, false)
		called += len(ids)
	}
	return called
}

func TestPollsAreNotTakenForStuckWhileTheLedgerOrTheProcessorsHoldThemUp(t *testing.T) {
	if called := calledWithin(false, (*Line).NoteHoldUp); called != leastPlaces {
		t.Errorf("%d polls were called while the ledger had no leader", called)
	}
	if called := calledWithin(true, (*Line).NoteShares); called != 16 {
		t.Errorf("%d polls were called while busy machines were making shares", called)
	}
	if called := calledWithin(true, func(*Line, time.Time) {}); called != 16+leastPlaces {
		t.Errorf("%d polls were called on busy machines, behind some that had no members", called)
	}
}

// The ledger ends 1,000 polls a second, and a shard's boxes 200. The last shard's polls take longer than the others'.
func TestShardsThatShareALedgerEndTogether(t *testing.T) {
	const shards, each, tick = 8, 2500, 10 * time.Millisecond
	lines, left, endedAt := make([]*Line, shards), make([]int, shards), make([]time.Duration, shards)
	for shard := range lines {
		lines[shard], left[shard] = New(128), each
		for id := range uint64(each) {
			lines[shard].Join(id*shards+uint64(shard), noon, noon.Add(time.Minute))
		}
		for id := range uint64(shards * each) {
			lines[shard].NoteSeal(id)
		}
	}
	var queue []uint64
	atBoxes := make([][]uint64, shards)
	arrivals := map[time.Time][]uint64{}
	for now := noon; slices.Max(left) > 0; now = now.Add(tick) {
		for shard, l := range lines {
			called, _ := l.Call(now, false)
			way := 600 * time.Millisecond
			if shard == shards-1 && now.Sub(noon) > time.Second {
				way += 500 * time.Millisecond
			}
			atBoxes[shard] = append(atBoxes[shard], called...)
			passed := min(len(atBoxes[shard]), 2)
			arrivals[now.Add(way)], atBoxes[shard] = append(arrivals[now.Add(way)], atBoxes[shard][:passed]...), atBoxes[shard][passed:]
		}
		queue = append(queue, arrivals[now]...)
		for range min(len(queue), 10) {
			id, shard := queue[0], queue[0]%shards
			lines[shard].End(id, now)
			for _, l := range lines {
				l.NoteFinal(id)
			}
			queue, left[shard], endedAt[shard] = queue[1:], left[shard]-1, now.Sub(noon)
		}
	}
	if last := slices.Max(endedAt); last > 23*time.Second {
		t.Errorf("the shards ended after %v, and the ledger needed 20 s", endedAt)
	}
}

func TestASmallMachineTakesMorePollsOnlyIfItStaysIdle(t *testing.T) {
	const small = 16
	for busy, want := range map[bool]int{true: small, false: leastPlaces} {
		l, called := lineOf(small, 1000), 0
		for wait := time.Duration(0); wait < brisk; wait += 50 * time.Millisecond {
			l.NoteLoad(noon.Add(wait), busy)
			ids, _ := l.Call(noon.Add(wait), false)
			called += len(ids)
		}
		if called != want {
			t.Errorf("busy %v: %d polls were called, and not %d", busy, called, want)
		}
	}
}

func TestALineThatEndsPollsKeepsItsOrderToTheDeadline(t *testing.T) {
	l, inside := lineOf(16, 3000), []uint64{}
	for now := noon; now.Before(noon.Add(time.Minute)); now = now.Add(100 * time.Millisecond) {
		called, _ := l.Call(now, false)
		if inside = append(inside, called...); len(inside) > leastPlaces {
			t.Fatalf("after %v, %d polls share processors that end ten a second", now.Sub(noon), len(inside))
		}
		l.End(inside[0], now)
		inside = inside[1:]
	}
}

func TestBusyProcessorsKeepFewPollsInside(t *testing.T) {
	const first = 128
	l := lineOf(first, 3000)
	if ended := drain(l, 500, 50*time.Millisecond, 5*time.Second); ended < 2400 || l.places > 3*first {
		t.Errorf("%d polls of a possible 2,500 have ended, and there are %.0f places", ended, l.places)
	}
}

func TestMembersAtManyDistancesAreNotTakenForAQueue(t *testing.T) {
	l, ends, ended := lineOf(32, 3000), map[int][]uint64{}, 0
	for tick := range 150 {
		now := noon.Add(time.Duration(tick) * 100 * time.Millisecond)
		for _, id := range ends[tick] {
			l.End(id, now)
			ended++
		}
		called, _ := l.Call(now, false)
		for _, id := range called {
			at := tick + 3 + int(id*7%13) // from 0.3 to 1.5 s
			ends[at] = append(ends[at], id)
		}
	}
	if ended < 2000 {
		t.Errorf("%d polls ended in 15 s, where 32 places would end 530", ended)
	}
}
