package admission

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// knock sends a request through a door, and calls entered if it gets in.
func knock(ctx context.Context, d *Door, entered func()) (status int) {
	w := httptest.NewRecorder()
	d.Wrap(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { entered() })).
		ServeHTTP(w, httptest.NewRequestWithContext(ctx, "POST", "/", nil))
	return w.Code
}

func TestACrowdedDoorLetsRequestsInOneByOneInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room atomic.Int64
		room.Store(-100)
		d := newDoor(func() int { return int(room.Load()) })
		entered := make(chan int, 10)
		for i := range 10 {
			go knock(t.Context(), d, func() { entered <- i })
			synctest.Wait()
		}
		time.Sleep(3*lookEvery + lookEvery/2)
		if got := []int{<-entered, <-entered, <-entered}; !slices.Equal(got, []int{0, 1, 2}) || d.Waiting() != 7 {
			t.Errorf("%v got in, and %d wait", got, d.Waiting())
		}

		room.Store(100)
		time.Sleep(lookEvery)
		if len(entered) != 7 {
			t.Errorf("once the crowd had gone, %d of 7 got in", len(entered))
		}
		began := time.Now()
		if knock(t.Context(), d, func() {}); time.Since(began) > 0 {
			t.Error("a request waited though there was room")
		}
	})
}

func TestARequestThatIsGivenUpAtTheDoorCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(func() int { return 0 })
		ctx, cancel := context.WithTimeout(t.Context(), lookEvery/2)
		defer cancel()
		if knock(ctx, d, func() { t.Error("it was served") }); d.Waiting() != 0 {
			t.Error("it is still in the queue")
		}
		time.Sleep(lookEvery)
	})
}

func TestARequestAtTheDoorOfAStoppingReplicaIsToldUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		stop()
		if status := knock(ctx, newDoor(func() int { return 0 }), func() {}); status != http.StatusServiceUnavailable {
			t.Errorf("it got status %d", status)
		}
		time.Sleep(lookEvery)
	})
}

func TestTheQueueAtTheDoorIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		d := newDoor(func() int { return int(time.Since(began)) })
		for range maxQueue {
			d.join(limit.CallerOf(httptest.NewRequest("POST", "/", nil)))
		}
		if status := knock(t.Context(), d, func() { t.Error("it was served") }); status != http.StatusTooManyRequests {
			t.Errorf("one more got status %d", status)
		}
		time.Sleep(lookEvery)
	})
}

// One address once filled the queue, and everybody else was refused or waited behind it.
func TestAFloodAtTheDoorHoldsOthersUpForOneTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var room atomic.Int64
		d := newDoor(func() int { return int(room.Load()) })
		for range 2 * maxQueue {
			d.join(limit.CallerAt(netip.MustParseAddr("203.0.113.1")))
		}
		began := time.Now()
		if status := knock(t.Context(), d, func() {}); status != http.StatusOK || time.Since(began) > (turnLength+1)*lookEvery {
			t.Errorf("another address got status %d after %v", status, time.Since(began))
		}
		room.Store(maxQueue)
		if time.Sleep(2 * lookEvery); d.Waiting() != 0 {
			t.Errorf("%d of the flood are never let in", d.Waiting())
		}
	})
}

func TestADoorSeesTheProcessesOwnCrowd(t *testing.T) {
	d := NewDoor()
	var crowd sync.WaitGroup
	var leave atomic.Bool
	for range 2*leastCrowd + 2*crowdPerProcessor*runtime.GOMAXPROCS(0) {
		crowd.Go(func() {
			for !leave.Load() {
				runtime.Gosched()
			}
		})
	}
	crowded := d.room()
	leave.Store(true)
	crowd.Wait()
	if calm := d.room(); crowded > 0 || calm <= 0 {
		t.Errorf("there was room for %d in a crowd, and for %d after it", crowded, calm)
	}
}
