package limit

// A voter whom a gateway has not read is unknown to it. So it measures how long any newcomer may have had to wait.

import (
	"sync"
	"time"
)

const (
	// readsPerRequest is how many turns a request of HTTP/2 takes.
	readsPerRequest = 4
	// redialAfter is what a caller loses by a connection that gets no place. TCP and our clients try again within it.
	redialAfter = time.Second
)

// An acceptQueue has the connections that have been made to a listener, and are yet to be accepted.
type acceptQueue interface {
	Unaccepted() (count int, full bool)
}

// delays is what has kept callers waiting since it was last taken.
type delays struct {
	mu      sync.Mutex
	longest time.Duration
	// turnedAway says that some connection has had no place.
	turnedAway bool
	queue      acceptQueue
	// ahead counts the connections that were in the queue at the time since, and still are.
	ahead int
	since time.Time
}

func (d *delays) note(wait time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.longest = max(d.longest, wait)
}

func (d *delays) turnAway() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.turnedAway = true
}

func (d *delays) watch(queue acceptQueue) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue = queue
}

func (d *delays) accepted() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ahead = max(0, d.ahead-1)
}

// TakeDelay returns the longest that a caller has had to wait to be read, and whether any was turned away, since the last call.
// Busy is for how long the processors have been short. A burst of connections or of bytes costs a stranger little, so it counts for no longer than that.
func (in *Input) TakeDelay(busy time.Duration) (delay time.Duration, turnedAway bool) {
	d := &in.delays
	inLobby := in.LobbyWait() // which is empty unless the processors are short
	d.mu.Lock()
	defer d.mu.Unlock()
	count, full := 0, false
	if d.queue != nil {
		count, full = d.queue.Unaccepted()
	}
	if d.ahead > 0 && count > 0 {
		delay = time.Since(d.since)
	} else {
		d.ahead, d.since = count, time.Now()
	}
	if turnedAway = (full || d.turnedAway) && max(busy, delay) >= redialAfter; turnedAway {
		delay = max(delay, redialAfter)
	}
	delay = max(delay, inLobby, min(d.longest, busy))
	d.longest, d.turnedAway = 0, false
	return delay, turnedAway
}

// noteDelay takes the age of some bytes that have had their turn, and how much of that was the wait for it. Anybody can make
// their own bytes old, by sending more than is read. That holds up nobody else, unless the connection carries voters. It needs c.mu held.
func (c *Conn) noteDelay(age, inTurn time.Duration) {
	if !c.carriesVoters() {
		age = min(age, readsPerRequest*inTurn)
	}
	c.listener.input.delays.note(age)
}

// carriesVoters and carriesMany need c.mu held.
func (c *Conn) carriesVoters() bool {
	return c.listener.input.Proxied || c.hold.budget != c.listener.strangers
}

func (c *Conn) carriesMany() bool { return c.trunk.Load() != nil && c.carriesVoters() }
