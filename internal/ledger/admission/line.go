package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	maxWaiting = 8192
	maxWait    = 20 * time.Second
	// turnTime is how long a slow sender can keep others waiting.
	turnTime = 10 * time.Second
)

// A line makes large requests take turns before their bodies are read.
//
// Without it a burst of thousands is read side by side, exhausts the budget when
// each is a third of the way in, is refused, and is sent again, for ever. Our
// clients hold a large body back until it is read, so waiting here takes no memory.
type line struct {
	size    int64
	room    *semaphore.Weighted
	waiting atomic.Int32
}

func newLine(size int64) *line { return &line{size: size, room: semaphore.NewWeighted(size)} }

// wait returns a function that ends the turn, or nil if there is to be no turn.
func (l *line) wait(ctx context.Context, bytes int64) (done func()) {
	defer l.waiting.Add(-1)
	if l.waiting.Add(1) > maxWaiting {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	bytes = min(bytes, l.size)
	if l.room.Acquire(ctx, bytes) != nil {
		return nil
	}
	release := sync.OnceFunc(func() { l.room.Release(bytes) })
	timer := time.AfterFunc(turnTime, release)
	return func() {
		timer.Stop()
		release()
	}
}
