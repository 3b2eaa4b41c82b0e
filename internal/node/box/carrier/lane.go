package carrier

import (
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A lane drives the queue of one kind of work.
type lane struct {
	changed  chan struct{}
	inLine   func() bool
	patience patience
	backlog  backlog

	mu    sync.Mutex
	queue queue
}

func newLane(room int, inLine func() bool) *lane {
	return &lane{changed: make(chan struct{}, 1), inLine: inLine, queue: queue{room: room}}
}

func (l *lane) change(do func(*queue)) {
	l.mu.Lock()
	do(&l.queue)
	l.mu.Unlock()
	sleep.Wake(l.changed)
}

// run calls fly with each batch, on a goroutine of its own.
func (l *lane) run(ctx context.Context, fly func(context.Context, []*parcel)) {
	var flights sync.WaitGroup
	defer flights.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil {
		l.mu.Lock()
		batch, leaves, wake := l.queue.next(time.Now(), l.inLine())
		l.mu.Unlock()
		if leaves {
			flights.Go(func() {
				fly(ctx, batch)
				l.change(func(q *queue) { q.landed(batch) })
			})
			continue
		}
		if !wake.IsZero() {
			timer.Reset(time.Until(wake))
		}
		select {
		case <-l.changed:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}
