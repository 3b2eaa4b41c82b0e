package load

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// offerTo brings bundles to an intake all at once, and returns the most that were let in together.
func offerTo(t *testing.T, bundles int, work func()) (most int, overdue bool) {
	var mu sync.Mutex
	var inside int
	locked := func(f func()) {
		mu.Lock()
		defer mu.Unlock()
		f()
	}
	in := NewIntake(func() { locked(func() { overdue = true }) })
	var calls sync.WaitGroup
	for range bundles {
		calls.Go(func() {
			leave, _ := in.Enter(t.Context())
			locked(func() { inside++; most = max(most, inside) })
			work()
			locked(func() { inside-- })
			leave(true)
		})
	}
	calls.Wait()
	return most, overdue
}

func TestAReplicaWorksOnASecondsWorthOfBundles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		processor := make(chan struct{}, 1)
		most, overdue := offerTo(t, 4000, func() {
			processor <- struct{}{}
			time.Sleep(time.Second / 400)
			<-processor
		})
		if most > 401 || !overdue {
			t.Errorf("at 400 a second it worked on %d at once; overdue: %v", most, overdue)
		}
	})
}

func TestNeitherDistanceNorAnOutageHoldsBundlesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(5 * time.Second)
		_, overdue := offerTo(t, 4000, func() { time.Sleep(max(time.Until(back), 0) + 200*time.Millisecond) })
		if took := time.Since(back); took > 1500*time.Millisecond || overdue {
			t.Errorf("the backlog took %v; overdue: %v", took, overdue)
		}
	})
}
