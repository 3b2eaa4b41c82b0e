package backlog

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

// rushAtBoxes draws 300 jobs beside a leader that lags only at first, if then. Their dealings are on their way for some time, and the
// boxes then make so many keys a second. It returns how long all took, and the longest that one of the last 200 did.
func rushAtBoxes(t *testing.T, transit time.Duration, keysPerSecond int, lags bool) (took, longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		began, keyedAt := time.Now(), map[uint64]time.Time{}
		var open []*api.Job
		pacer := NewPacer(func() View {
			open = slices.DeleteFunc(open, func(job *api.Job) bool { return !time.Now().Before(keyedAt[job.Id]) })
			view := View{Open: open, Now: time.Now()}
			if lags && view.Now.Equal(began) {
				view.Lag = maxLag
			}
			return view
		})
		last := began
		for id := range uint64(300) {
			pacer.Wait(t.Context(), requested(began, time.Hour), time.Now())()
			job := dealing(time.Now(), 0)
			last = slices.MaxFunc([]time.Time{last, time.Now().Add(transit)}, time.Time.Compare).Add(time.Second / time.Duration(keysPerSecond))
			if job.Id, keyedAt[id], open = id, last, append(open, job); id >= 100 {
				longest = max(longest, time.Until(last))
			}
		}
		took = last.Sub(began)
	})
	return took, longest
}

func TestBusyBoxesAreKeptAtWorkWithAShortQueue(t *testing.T) {
	for _, keysPerSecond := range []int{5, 10, 20, 75} {
		const transit = 100 * time.Millisecond
		took, longest := rushAtBoxes(t, transit, keysPerSecond, false)
		if busy := transit + 300*time.Second/time.Duration(keysPerSecond); took > busy*21/20 || longest >= 2*time.Second {
			t.Errorf("at %d keys a second, all took %v, and one took %v", keysPerSecond, took, longest)
		}
	}
}

func TestSlowMachinesAreKeptAtWorkWithNoKeyTakingTwoSeconds(t *testing.T) {
	for _, keysPerSecond := range []int{2, 3, 20} {
		const transit = 500 * time.Millisecond
		took, longest := rushAtBoxes(t, transit, keysPerSecond, true)
		if busy := transit + 300*time.Second/time.Duration(keysPerSecond); took > busy*21/20 || longest > 2*time.Second {
			t.Errorf("at %d keys a second, all took %v, and one took %v", keysPerSecond, took, longest)
		}
	}
}

func TestSlowLinksAreNotTakenForAQueue(t *testing.T) {
	const transit = 3 * time.Second
	took, _ := rushAtBoxes(t, transit, 75, false)
	if widestAllows := transit * 300 * 60 / widest; took > widestAllows*3/2 {
		t.Errorf("the keys took %v, where the widest window needs %v", took, widestAllows)
	}
}
