package admission

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

const (
	maxWaiting = 8192 // for one caller
	maxWait    = 20 * time.Second
	// turnTime is how long a slow sender can keep others waiting.
	turnTime = 10 * time.Second
	// lanes is how many callers it takes to fill the line.
	lanes = 16
)

// A line makes large requests take turns before their bodies are read.
//
// Without it a burst of thousands is read side by side, exhausts the budget when
// each is a third of the way in, is refused, and is sent again, for ever. Our
// clients hold a large body back until it is read, so waiting here takes no memory.
//
// A request first waits in its caller's own lane. Otherwise one caller could take
// every turn with bodies that it never sends.
type line struct {
	size    int64
	room    *semaphore.Weighted
	waiting *limit.Budget

	mu    sync.Mutex
	lanes map[limit.Caller]*lane
}

type lane struct {
	room  *semaphore.Weighted
	users int
}

func newLine(size int64) *line {
	return &line{size: size, room: semaphore.NewWeighted(size), waiting: limit.New(maxWaiting), lanes: map[limit.Caller]*lane{}}
}

// wait returns a function that ends the turn, or nil if there is to be no turn.
func (l *line) wait(ctx context.Context, caller limit.Caller, bytes int64) (done func()) {
	if !l.waiting.Take(caller, 1) {
		return nil
	}
	defer l.waiting.Give(caller, 1)
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	bytes = min(bytes, l.laneSize(caller))
	own := l.join(caller)
	if own.room.Acquire(ctx, bytes) != nil {
		l.leave(caller, own)
		return nil
	}
	leaveLane := func() {
		own.room.Release(bytes)
		l.leave(caller, own)
	}
	if l.room.Acquire(ctx, bytes) != nil {
		leaveLane()
		return nil
	}
	release := sync.OnceFunc(func() {
		l.room.Release(bytes)
		leaveLane()
	})
	timer := time.AfterFunc(turnTime, release)
	return func() {
		timer.Stop()
		release()
	}
}

// laneSize is the whole line for this machine's own address, behind which a
// devnet has all of its operators.
func (l *line) laneSize(caller limit.Caller) int64 {
	if address := caller.Addr(); address == netip.AddrFrom4([4]byte{127, 0, 0, 1}) || address == netip.IPv6Loopback() {
		return l.size
	}
	return l.size / lanes
}

func (l *line) join(caller limit.Caller) *lane {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lanes[caller] == nil {
		l.lanes[caller] = &lane{room: semaphore.NewWeighted(l.laneSize(caller))}
	}
	l.lanes[caller].users++
	return l.lanes[caller]
}

func (l *line) leave(caller limit.Caller, own *lane) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if own.users--; own.users == 0 {
		delete(l.lanes, caller)
	}
}
