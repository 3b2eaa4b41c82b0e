package admission

import (
	"container/list"
	"context"
	"net/http"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/rpc"
)

const (
	// A process is crowded when so many goroutines are ready to run, for each
	// processor and at least.
	crowdPerProcessor, leastCrowd = 4, 32
	// lookEvery is how often a door with a queue looks whether the crowd has thinned.
	lookEvery = 500 * time.Microsecond
	// maxQueue is a few requests from each of 10,000 operators.
	maxQueue = 1 << 15
)

// A Door keeps requests waiting while the process is crowded.
//
// The runtime has no priorities. If every request is let in, a message between
// replicas queues behind thousands at each of the dozen goroutines that it passes
// through, the quorum is lost, and the retries keep it lost. A request that waits
// here costs no processor time, and neither does its caller.
type Door struct {
	// room is how many more goroutines the process could take now.
	room func() int

	mu      sync.Mutex
	places  int       // what is left of the last look
	queue   list.List // of chan struct{}, closed to let one in
	keeping bool
}

// NewDoor returns a door to this process.
func NewDoor() *Door {
	return &Door{room: func() int { return max(crowdPerProcessor*runtime.GOMAXPROCS(0), leastCrowd) - runnable() }}
}

func runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// Crowd counts all that wait for a processor, at the door and inside.
func (d *Door) Crowd() int { return d.Waiting() + runnable() }

// Wrap lets requests through to next in the order that they came.
func (d *Door) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !d.enter(r.Context()) {
			rpc.Refuse(w, r, errOverloaded)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Waiting counts the requests at the door.
func (d *Door) Waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.queue.Len()
}

func (d *Door) enter(ctx context.Context) bool {
	place, admitted := d.join()
	if place == nil {
		return admitted
	}
	select {
	case <-place.Value.(chan struct{}):
		return true
	case <-ctx.Done():
		d.mu.Lock()
		defer d.mu.Unlock()
		d.queue.Remove(place)
		return false
	}
}

// join returns a place in the queue, or else the verdict.
func (d *Door) join() (place *list.Element, admitted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.keeping {
		if d.places <= 0 {
			d.places = d.room()
		}
		if d.places--; d.places >= 0 {
			return nil, true
		}
		d.keeping = true
		go d.keep()
	}
	if d.queue.Len() >= maxQueue {
		return nil, false
	}
	return d.queue.PushBack(make(chan struct{})), false
}

func (d *Door) keep() {
	for keeping := true; keeping; {
		time.Sleep(lookEvery)
		d.mu.Lock()
		// At least one, so that a crowd of the process's own shuts nobody out for good.
		for d.places = max(d.room(), 1); d.places > 0 && d.queue.Len() > 0; d.places-- {
			close(d.queue.Remove(d.queue.Front()).(chan struct{}))
		}
		keeping = d.queue.Len() > 0
		d.keeping = keeping
		d.mu.Unlock()
	}
}
