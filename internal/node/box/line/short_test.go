package line

import (
	"testing"
	"time"
)

const shortWindow = 2*Patience - 100*time.Millisecond

func TestPollsWithSecondsLeftEndAtNearlyTheRateOfProcessorsThatFallShort(t *testing.T) {
	for window, polls := range map[time.Duration]int{shortWindow: 400, shortWindow - time.Second: 2000, shortWindow + 200*time.Millisecond: 400} {
		s := shard{first: 16, polls: polls, perSecond: 20, way: always(near), busy: true, window: window}
		if ended, _ := s.play(); float64(len(ended)) < 0.75*s.perSecond*window.Seconds() {
			t.Errorf("%d of %d polls ended in %v, at %v a second", len(ended), polls, window, s.perSecond)
		}
	}
}

func TestPollsWithSecondsLeftAllEndIfProcessorsSuffice(t *testing.T) {
	for name, s := range map[string]shard{
		"near":                {way: always(near), busy: true},
		"far apart":           {way: always(far), busy: true, roundTrip: 80 * time.Millisecond},
		"a disk":              {way: always(1500 * time.Millisecond)},
		"a disk, busy":        {way: always(1500 * time.Millisecond), busy: true},
		"a slower disk, busy": {way: always(2100 * time.Millisecond), busy: true},
		"a spare, busy":       {way: always(3200 * time.Millisecond), busy: true},
		"an election":         {way: always(far), busy: true, election: far / 2},
	} {
		s.first, s.polls, s.perSecond, s.window = 32, 300, 400, shortWindow
		if ended, _ := s.play(); len(ended) < s.polls {
			t.Errorf("%s: %d of %d polls ended", name, len(ended), s.polls)
		}
	}
}

func TestStuckPollsTakeLittleOfTheTimeOfOneWithSecondsLeft(t *testing.T) {
	const sound = 3000
	for busy, longest := range map[bool]time.Duration{false: calm, true: shortWindow / stillnessesPerWindow} {
		l := New(16)
		for id := range uint64(sound + 1) {
			l.Join(id, noon, noon.Add(shortWindow))
		}
		for wait := time.Duration(0); !l.Called(sound); wait += 25 * time.Millisecond {
			if wait > longest {
				t.Fatalf("busy %v: it still waits after %v", busy, longest)
			}
			l.NoteLoad(noon.Add(wait), busy)
			l.Call(noon.Add(wait), false)
		}
	}
}
