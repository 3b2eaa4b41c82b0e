package heappace

import (
	"testing"
	"time"
)

func TestThePaceThroughABurst(t *testing.T) {
	const mb = 1 << 20
	p, now := pacer{ceiling: 1000 * mb}, time.Unix(1e9, 0)
	for _, step := range []struct {
		name    string
		after   time.Duration
		live    uint64
		percent int
	}{
		{"before the first collection", 0, 0, 100},
		{"a small heap is left alone", time.Second, 100 * mb, 100},
		{"a burst meets the ceiling", time.Second, 625 * mb, 60},
		{"but the collector is never left without room", time.Second, 2000 * mb, minPercent},
		{"the memory is kept for the next burst", time.Minute, 250 * mb, 300},
		{"and at last given back", keepWarm, 250 * mb, 100},
	} {
		now = now.Add(step.after)
		if got := p.percent(now, step.live); got != step.percent {
			t.Errorf("%s: %d%%, want %d%%", step.name, got, step.percent)
		}
	}
}

func TestASmallHeapThatChurnsIsCollectedSeldom(t *testing.T) {
	const mb = 1 << 20
	p, now, total := pacer{ceiling: 1000 * mb}, time.Unix(1e9, 0), uint64(0)
	for _, step := range []struct {
		allocated uint64
		percent   int
	}{{10 * mb, 100}, {150 * mb, 300}, {5000 * mb, 400}} {
		now, total = now.Add(churnPeriod), total+step.allocated
		p.noteAllocated(now, total)
		if got := p.percent(now, 50*mb); got != step.percent {
			t.Errorf("after %d MB: %d%%, want %d%%", step.allocated/mb, got, step.percent)
		}
	}
}

func TestWhatIsAllowedBeyondTheCeilingGoesOnlyToALargeHeap(t *testing.T) {
	const mb = 1 << 20
	for live, want := range map[uint64]int{100 * mb: 100, 900 * mb: 100, 1600 * mb: 25} {
		p := pacer{ceiling: 1000 * mb, allowed: 1000 * mb}
		if got := p.percent(time.Unix(1e9, 0), live); got != want {
			t.Errorf("with %d MB live the heap may grow by %d%%, not %d%%", live/mb, got, want)
		}
	}
}
