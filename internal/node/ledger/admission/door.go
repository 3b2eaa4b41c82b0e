package admission

import (
	"cmp"
	"context"
	"net/http"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

const (
	// A process is crowded when so many goroutines are ready to run, for each
	// processor and at least.
	crowdPerProcessor, leastCrowd = 4, 32
	// lookEvery is how often a door with a queue looks whether the crowd has thinned.
	lookEvery = 500 * time.Microsecond
	// maxQueue is what one address may have waiting: a few requests from each of
	// 10,000 operators. All addresses together may have nearly twice as many.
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
	room    func() int
	waiting *limit.Budget

	mu      sync.Mutex
	places  int // what is left of the last look
	queue   queue
	keeping bool
}

// NewDoor returns a door to this process.
func NewDoor() *Door {
	return newDoor(func() int { return max(crowdPerProcessor*runtime.GOMAXPROCS(0), leastCrowd) - runnable() })
}

func newDoor(room func() int) *Door { return &Door{room: room, waiting: limit.New(maxQueue)} }

func runnable() int {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}

// Crowd counts all that wait for a processor, at the door and inside.
func (d *Door) Crowd() int { return d.Waiting() + runnable() }

// Wrap lets requests through to next. Addresses take turns, and the requests of
// each go in the order that they came.
func (d *Door) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !d.enter(r.Context(), limit.CallerOf(r)) {
			// A request also ends when the replica stops, and that is Unavailable.
			rpc.Refuse(w, r, cmp.Or[error](r.Context().Err(), errOverloaded))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Waiting counts the requests at the door.
func (d *Door) Waiting() int { return int(d.waiting.Used()) }

func (d *Door) enter(ctx context.Context, caller limit.Caller) bool {
	place, admitted := d.join(caller)
	if place == nil {
		return admitted
	}
	select {
	case <-place.called:
		return true
	case <-ctx.Done():
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.queue.remove(place) {
			d.waiting.Give(caller, 1)
		}
		return false
	}
}

// join returns a place in the queue, or else the verdict.
func (d *Door) join(caller limit.Caller) (_ *place, admitted bool) {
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
	if !d.waiting.Take(caller, 1) {
		return nil, false
	}
	return d.queue.push(caller), false
}

func (d *Door) keep() {
	for keeping := true; keeping; {
		time.Sleep(lookEvery)
		d.mu.Lock()
		// At least one, so that a crowd of the process's own shuts nobody out for good.
		for d.places = max(d.room(), 1); d.places > 0 && !d.queue.empty(); d.places-- {
			next := d.queue.pop()
			d.waiting.Give(next.party.caller, 1)
			close(next.called)
		}
		keeping = !d.queue.empty()
		d.keeping = keeping
		d.mu.Unlock()
	}
}
