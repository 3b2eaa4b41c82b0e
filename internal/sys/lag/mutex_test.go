package lag

import (
	"sync"
	"testing"
	"time"
)

func TestThoseWhoWaitForALockAreACrowd(t *testing.T) {
	const crowd = 1000
	var m Mutex
	var all sync.WaitGroup
	m.Lock()
	for range crowd {
		all.Go(func() {
			m.Lock()
			defer m.Unlock()
		})
	}
	for began := time.Now(); lockedOut.Load() < crowd; time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("%d of %d are known to wait", lockedOut.Load(), crowd)
		}
	}
	if got := Runnable(); got < crowd {
		t.Errorf("%d are runnable, with %d at the lock", got, crowd)
	}
	m.Unlock()
	all.Wait()
	if left := lockedOut.Load(); left != 0 {
		t.Errorf("%d are still counted", left)
	}
}
