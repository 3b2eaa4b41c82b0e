package line

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// A shard is a model of what a line feeds. Its polls share processors, and then have a way to go that takes none.
type shard struct {
	first, polls int
	// perSecond is what the processors can end. A poll that has been inside for over 3 s costs thrice as much.
	perSecond float64
	way       func(id uint64, at time.Duration) time.Duration
	busy      bool
	// Nothing moves for 2 s from election, if that is set.
	election time.Duration
	// roundTrip, if set, is told to the line, and settles its first places for four processors.
	roundTrip time.Duration
	// window is from the seals to the deadline, if that is not a minute.
	window time.Duration
}

func always(way time.Duration) func(uint64, time.Duration) time.Duration {
	return func(uint64, time.Duration) time.Duration { return way }
}

// play returns the polls that end in time, in order, and when the last of them did.
func (s shard) play() (ended []uint64, last time.Duration) {
	const tick = 10 * time.Millisecond
	type work struct {
		id          uint64
		called, way time.Duration
		left        float64
	}
	if s.roundTrip > 0 {
		s.first = Places(4, s.roundTrip)
	}
	l, under, window := New(s.first), []*work{}, cmp.Or(s.window, time.Minute)
	var pushedIn []uint64
	for id := uint64(1); id <= uint64(s.polls); id++ {
		if l.Join(id, noon, noon.Add(window)); l.Called(id) {
			pushedIn = append(pushedIn, id)
		}
	}
	l.SetDistance(s.roundTrip, s.first)
	for at := time.Duration(0); at < window && len(ended) < s.polls; at += tick {
		now, still := noon.Add(at), s.election > 0 && s.election <= at && at < s.election+2*time.Second
		if still && at >= s.election+time.Second {
			l.NoteHoldUp(now)
			l.NoteOutage(now)
		}
		l.NoteLoad(now, s.busy)
		called, _ := l.Call(now, false)
		called, pushedIn = append(pushedIn, called...), nil
		for _, id := range called {
			under = append(under, &work{id, at, s.way(id, at), 0.5 + float64(id*7%11)/10})
		}
		if still {
			continue
		}
		working := slices.DeleteFunc(slices.Clone(under), func(w *work) bool { return w.left <= 0 })
		if len(working) > 0 {
			l.NoteShares(now)
		}
		for _, w := range working {
			part := s.perSecond * tick.Seconds() / float64(len(working))
			if at-w.called > 3*time.Second {
				part /= 3
			}
			w.left -= part
		}
		under = slices.DeleteFunc(under, func(w *work) bool {
			if w.left <= 0 {
				w.way -= tick
			}
			if w.way >= 0 {
				return false
			}
			l.End(w.id, now)
			ended, last = append(ended, w.id), at
			return true
		})
	}
	return ended, last
}

// from is a way that changes after 2 s. Members are at different distances.
func from(before, after time.Duration) func(uint64, time.Duration) time.Duration {
	return func(id uint64, at time.Duration) time.Duration {
		farther := time.Duration(id*7%13) * 20 * time.Millisecond
		if at > 2*time.Second {
			return after + farther
		}
		return before + farther
	}
}

const near, far = 50 * time.Millisecond, 900 * time.Millisecond

func TestProcessorsThatAreFarTooFewEndPollsInOrderAtNearlyTheirRate(t *testing.T) {
	for name, s := range map[string]shard{
		"half":                {first: 40, polls: 1200, perSecond: 10, way: always(near), busy: true},
		"half, far apart":     {first: 128, polls: 3600, perSecond: 30, way: always(far), busy: true},
		"a tenth":             {first: 16, polls: 2400, perSecond: 4, way: always(near), busy: true},
		"only at the members": {first: 32, polls: 1200, perSecond: 10, way: always(near)},
	} {
		ended, _ := s.play()
		if most := s.perSecond * time.Minute.Seconds(); float64(len(ended)) < 0.8*most {
			t.Errorf("%s: %d polls ended, of a possible %v", name, len(ended), most)
		} else if last := slices.Max(ended); last > uint64(len(ended)+s.first) {
			t.Errorf("%s: poll %d is among the %d that ended", name, last, len(ended))
		}
	}
}

// Fewer places would not quicken these, though the box is busy.
func TestPollsThatAwaitASpareOrADiskDoNotNarrowTheLine(t *testing.T) {
	for name, s := range map[string]shard{
		"a spare":            {first: 32, polls: 300, way: always(3200 * time.Millisecond)},
		"a disk":             {first: 128, polls: 1500, way: always(2100 * time.Millisecond)},
		"a disk, from later": {first: 128, polls: 1500, way: from(near, 2100*time.Millisecond)},
		"very slow disks":    {first: 128, polls: 600, way: always(6 * time.Second)},
	} {
		s.perSecond, s.busy = 200, true
		if ended, last := s.play(); len(ended) < s.polls || last > 45*time.Second {
			t.Errorf("%s: %d of %d polls ended, the last after %v", name, len(ended), s.polls, last)
		}
	}
}

// One of eight shards, with boxes of four cores 80 ms apart. At 250 a second it would take 10 s.
func TestAFarShardKeepsUpItsRateThroughFaults(t *testing.T) {
	const deadBox = 1300 * time.Millisecond
	for name, test := range map[string]struct {
		shard
		within time.Duration
	}{
		"none":                       {shard{way: from(far, far)}, 9 * time.Second},
		"an election at once":        {shard{way: from(far, far), election: far / 2}, 12 * time.Second},
		"an election later":          {shard{way: from(far, far), election: 3 * time.Second}, 11 * time.Second},
		"a box dies":                 {shard{way: from(700*time.Millisecond, deadBox)}, 10 * time.Second},
		"both, on busy boxes":        {shard{way: from(700*time.Millisecond, deadBox), election: time.Second, busy: true}, 14 * time.Second},
		"every poll then takes long": {shard{way: from(far, 2100*time.Millisecond)}, 16 * time.Second},
	} {
		test.first, test.polls, test.perSecond = Places(4, 80*time.Millisecond), 2500, 400
		if ended, last := test.play(); len(ended) < test.polls || last > test.within {
			t.Errorf("%s: %d polls ended, the last after %v", name, len(ended), last)
		}
	}
}

// As was measured 80 ms apart: batches and busy hosts make a poll take about 2 s, and one in four awaits a spare.
func TestAFarLineIsWideThoughNoPollIsQuick(t *testing.T) {
	way := func(id uint64, _ time.Duration) time.Duration {
		if id%4 == 0 {
			return 3500 * time.Millisecond
		}
		return 1500*time.Millisecond + time.Duration(id*7%13)*50*time.Millisecond
	}
	far := shard{polls: 2500, perSecond: 400, way: way, busy: true, election: 2 * time.Second, roundTrip: 79 * time.Millisecond}
	if ended, last := far.play(); len(ended) < far.polls || last > 17*time.Second {
		t.Errorf("%d polls ended, the last after %v", len(ended), last)
	}
}

// Polls that have been inside for 3 s cost thrice as much, so the line must narrow from its first places.
func TestAFarLineNarrowsToWhatShortProcessorsCanEnd(t *testing.T) {
	for perSecond, part := range map[float64]float64{30: 0.75, 60: 0.9, 120: 0.9} {
		ended, _ := shard{polls: 8000, perSecond: perSecond, way: always(far), busy: true, roundTrip: 80 * time.Millisecond}.play()
		if most := perSecond * time.Minute.Seconds(); float64(len(ended)) < part*most {
			t.Errorf("%d polls ended, of a possible %v", len(ended), most)
		}
	}
}

func TestFiguresCountPlacesAndTheirTime(t *testing.T) {
	l := lineOf(2, 5)
	l.Call(noon, false)
	l.End(1, noon.Add(time.Second))
	if got, want := l.Figures(), (Figures{Places: 3, Waiting: 3, Timed: 1, Held: time.Second}); got != want {
		t.Errorf("it has %+v, and not %+v", got, want)
	}
}

func TestALineIsCrowdedUntilItsLastRoundIsSmall(t *testing.T) {
	l := lineOf(2, 6)
	for _, step := range []struct {
		end     uint64
		crowded bool
	}{{0, true}, {1, true}, {2, true}, {3, true}, {4, false}} {
		l.End(step.end, noon)
		if l.Call(noon, false); l.Crowded() != step.crowded {
			t.Errorf("after poll %d has ended, crowded is %v", step.end, l.Crowded())
		}
	}
}

// A round of the first places takes 3 s, and a wider one longer. Only the first in a rush is believed, and only the first rounds open wide.
func TestAnElectionInTheFirstRoundsDoesNotKeepAFarLineNarrow(t *testing.T) {
	const first, round = 160, 3 * time.Second
	for name, test := range map[string]struct {
		leaders []int
		wide    bool
	}{
		"none":       {[]int{0}, false},
		"at once":    {[]int{1}, true},
		"much later": {[]int{0, 0, 0, 0, 0, 0, 1}, false},
		"each round": {[]int{1, 0, 1, 0, 1, 0, 1, 0}, false},
	} {
		l, now := lineOf(first, 5000), noon
		l.SetDistance(80*time.Millisecond, first)
		l.NoteLeader(0, now)
		for _, leader := range test.leaders {
			called, _ := l.Call(now, false)
			now = now.Add(round * time.Duration(len(called)) / first)
			l.NoteLeader(leader, now.Add(-round/2))
			for _, id := range called {
				l.End(id, now)
			}
		}
		if places := l.Figures().Places; (places > 2*first) != test.wide {
			t.Errorf("%s: it has %d places", name, places)
		}
	}
}
