package limit

import (
	"container/list"
	"sync"
	"time"
)

// An unread estimates how old the bytes are that wait in many connections. It passes over a zero time, and is safe for concurrent use.
type unread struct {
	mu sync.Mutex
	// Each has the oldest of the bytes that waited in some stretch of time. The second began with the first.
	waits [2]wait
	// waiting has when the bytes came of each read that is in the queue, the longest there first.
	waiting list.List
}

// A wait is a sign that bytes as old as these may still be unread. It is believed for as long as it lasted, up to a second.
type wait struct{ came, until time.Time }

func (u *unread) oldest() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	if !now.Before(u.waits[0].until) {
		u.waits = [2]wait{u.waits[1]}
	}
	oldest := now
	if first := u.waiting.Front(); first != nil {
		oldest = first.Value.(time.Time)
	}
	for _, w := range u.waits {
		if now.Before(w.until) && w.came.Before(oldest) {
			oldest = w.came
		}
	}
	return oldest
}

// list notes that bytes which came at some time are in the queue, until done is called.
func (u *unread) list(came time.Time) (done func()) {
	if came.IsZero() {
		return func() {}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	listed := u.waiting.PushBack(came)
	return func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		u.waiting.Remove(listed)
	}
}

func (u *unread) waited(came time.Time) {
	if came.IsZero() {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	w, now := &u.waits[1], time.Now()
	if !now.Before(w.until) || came.Before(w.came) {
		w.came = came
	}
	if until := now.Add(min(now.Sub(came), time.Second)); until.After(w.until) {
		w.until = until
	}
}
