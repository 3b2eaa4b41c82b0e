package limit

import (
	"bytes"
	"container/list"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/internal/sys/lag"
)

const (
	// mostAhead bounds what has been read ahead of all connections, and mostAheadOfOne that of each.
	mostAhead, mostAheadOfOne = 128 << 20, 4 << 20
	// mostAheadOfMany is for one that carries many voters, whose stubs come behind others' uploads. It is more than HTTP/2's window lets them send.
	mostAheadOfMany = 20 << 20
	// aheadEvery is how often a connection that has fallen behind is read ahead, and so how exact its dates are.
	aheadEvery = 10 * time.Millisecond
	// aheadInLine is how often one voter's is, while it waits for a turn. A voter is owed a receipt if they were that early.
	aheadInLine = time.Second
	// readsPerVisit is enough for a handshake, a poll's key, a stub and a ballot. They go before the caller's other
	// connections, or a voter would wait behind the whole crowd some twenty times, and nobody would finish until all did.
	readsPerVisit = 64
	// A turn is good for readsPerTurn, about one upload, since to give one costs more than a read.
	// It lapses after turnLasts, or thousands of idle connections could all send a request without one.
	readsPerTurn, turnLasts = 8, time.Millisecond
	// perChunk is what one takes besides its bytes.
	perChunk = 64
)

// An Input makes a listener's connections take turns while the process is crowded, and dates their bytes first.
//
// A request that has been parsed takes a goroutine and tens of kilobytes. With thousands under way, the process's own
// work waits seconds for a processor. As bytes in a buffer, it has its date for a microsecond's work, and can wait.
type Input struct {
	// Proxied says that any connection may be a reverse proxy's. It must be set before the input is used.
	Proxied bool

	queue *Queue
	// idle reports whether the other processors are about to run out of goroutines. It cannot wait until none is
	// left: the handlers that reads have woken outlast those reads, so no reader would be there to see it.
	idle   func() bool
	ahead  atomic.Int64
	trunks *semaphore.Weighted
	delays delays
	lobby  atomic.Pointer[lobby]

	mu sync.Mutex
	// Each has the oldest of the bytes that waited in some stretch of time. The second began with the first.
	waits [2]wait
	// waiting has when the bytes came of each read that is in the queue, the longest there first.
	waiting list.List
}

// A wait is a sign that bytes as old as these may still be unread. It is believed for as long as it lasted, up to a second.
type wait struct{ came, until time.Time }

// NewInput returns one that waits in a queue.
func NewInput(queue *Queue) *Input {
	idle := func() bool { return lag.Runnable() <= 2*(runtime.GOMAXPROCS(0)-1) }
	return &Input{queue: queue, idle: idle, trunks: semaphore.NewWeighted(mostTrunks)}
}

// join returns nil if there is no need to wait. The queue's own looks give
// some 30,000 turns a second, which would leave most of eight processors idle.
func (in *Input) join(caller Caller, as precedence) chan struct{} {
	turn := in.queue.join(nil, caller, 0, as)
	if turn != nil && in.idle() {
		in.queue.lookNow()
	}
	return turn
}

// keepsWaiting reports whether any connection waits for a turn, or to be let in.
func (in *Input) keepsWaiting() bool {
	_, isOccupied := in.lobby.Load().longestWait()
	return isOccupied || in.queue.Waiting() > 0
}

// LobbyWait returns for how long the oldest connection has waited that has yet to begin its handshake.
func (in *Input) LobbyWait() time.Duration {
	wait, _ := in.lobby.Load().longestWait()
	return wait
}

// Oldest estimates when the oldest bytes came that still wait for a turn. With none, that is now.
func (in *Input) Oldest() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	now := time.Now()
	if !now.Before(in.waits[0].until) {
		in.waits = [2]wait{in.waits[1]}
	}
	oldest := now
	if first := in.waiting.Front(); first != nil {
		oldest = first.Value.(time.Time)
	}
	for _, w := range in.waits {
		if now.Before(w.until) && w.came.Before(oldest) {
			oldest = w.came
		}
	}
	return oldest
}

// list notes that bytes which came at some time are in the queue, until done is called.
func (in *Input) list(came time.Time) (done func()) {
	in.mu.Lock()
	defer in.mu.Unlock()
	listed := in.waiting.PushBack(came)
	return func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		in.waiting.Remove(listed)
	}
}

func (in *Input) waited(came time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	w, now := &in.waits[1], time.Now()
	if !now.Before(w.until) || came.Before(w.came) {
		w.came = came
	}
	if until := now.Add(min(now.Sub(came), time.Second)); until.After(w.until) {
		w.until = until
	}
}

type chunk struct {
	data []byte
	came time.Time
}

// Came returns a time by which all that has been read of the connection had reached this machine.
func (c *Conn) Came() time.Time {
	if c == nil || c.listener.input == nil {
		return time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.came
}

// Read returns in the connection's turn.
func (c *Conn) Read(buffer []byte) (n int, err error) {
	in := c.listener.input
	if in == nil {
		return c.Conn.Read(buffer)
	}
	n, came := c.takeAhead(buffer)
	if n == 0 {
		if n, came, err = c.readFresh(buffer); n == 0 {
			return n, err
		}
	}
	var turn chan struct{}
	as, needsTurn := c.reader.countRead()
	if needsTurn {
		turn = in.join(c.caller, as)
	}
	behind := turn != nil || time.Since(came) >= aheadEvery
	if behind {
		c.readAhead()
	}
	var inTurn time.Duration
	if turn != nil {
		defer in.list(c.unansweredSince(came))() // until its delay is noted, which a beat must have before it clears a poll
		resume := c.deadlines.pause(c.Conn)
		inTurn = c.claim.wait(func() { c.await(turn) })
		resume()
	}
	if needsTurn {
		c.reader.beginTurn()
	}
	since := c.unansweredSince(came)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.came = came
	if behind {
		in.waited(since)
		c.noteDelay(time.Since(since), inTurn)
	}
	return n, err
}

// await returns in a turn. A voter's stub may come meanwhile, and must not be dated by the end of that wait.
func (c *Conn) await(turn <-chan struct{}) {
	c.mu.Lock()
	every := aheadInLine
	if c.carriesMany() { // the kernel dates only the last bytes, which would be another voter's
		every = aheadEvery
	}
	c.mu.Unlock()
	for called := false; !called; c.readAhead() {
		select {
		case <-turn:
			called = true
		case <-time.After(every):
		}
	}
}

// A reader counts a connection's reads.
type reader struct {
	// The present turn ends after the read turnEnds or at lapses, and the present visit after the read visitEnds.
	reads, turnEnds, visitEnds uint64
	lapses                     time.Time
}

func (r *reader) countRead() (as precedence, needsTurn bool) {
	switch r.reads++; {
	case r.reads <= r.turnEnds && time.Now().Before(r.lapses):
		return begun, false
	case r.reads <= r.visitEnds:
		return begun, true
	}
	if r.visitEnds = r.reads + readsPerVisit - 1; r.reads == 1 {
		return newcomer, true
	}
	return inOrder, true
}

func (r *reader) beginTurn() {
	r.turnEnds, r.lapses = min(r.reads+readsPerTurn-1, r.visitEnds), time.Now().Add(turnLasts)
}

// readFresh waits for bytes. Of a trunk it takes what else has come too.
func (c *Conn) readFresh(buffer []byte) (n int, came time.Time, err error) {
	t := c.trunk.Load()
	if t == nil {
		n, err = c.Conn.Read(buffer)
		return n, time.Now(), err
	}
	read, err := c.Conn.Read(t.unread[:])
	n, came = copy(buffer, t.unread[:read]), time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if n < read && !c.closed {
		c.ahead, err = append(c.ahead, chunk{t.unread[n:read], came}), nil // the next read will find any error again
		c.chargeAhead(read - n + perChunk)
	}
	return n, came, err
}

// noteAnswered is for a connection that serves one request at a time. Bytes that were sent
// behind it have waited by their sender's choice, and say nothing of how far the process lags.
func (c *Conn) noteAnswered() {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.answered = time.Now()
	}
}

// unansweredSince returns from when some bytes have waited for the process.
func (c *Conn) unansweredSince(came time.Time) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if came.Before(c.answered) {
		return c.answered
	}
	return came
}

func (c *Conn) takeAhead(buffer []byte) (n int, came time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.ahead) == 0 {
		return 0, came
	}
	first := &c.ahead[0]
	n, came = copy(buffer, first.data), first.came
	if first.data = first.data[n:]; len(first.data) == 0 {
		*first, c.ahead = chunk{}, c.ahead[1:]
		c.chargeAhead(-perChunk)
	}
	c.chargeAhead(-n)
	return n, came
}

var scratch = sync.Pool{New: func() any { return new([stride]byte) }}

// readAhead takes what else has come. A proxy's connection carries many voters, and a full socket would leave them with no date.
func (c *Conn) readAhead() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || time.Since(c.lookedAhead) < aheadEvery {
		return
	}
	c.lookedAhead = time.Now()
	buffer := scratch.Get().(*[stride]byte)
	defer scratch.Put(buffer)
	most := mostAheadOfOne
	if c.carriesMany() {
		most = mostAheadOfMany
	}
	for n := stride; n == stride && c.aheadSize < most && c.listener.input.ahead.Load() < mostAhead; {
		if n = readNow(c.Conn, buffer[:]); n > 0 {
			c.ahead = append(c.ahead, chunk{bytes.Clone(buffer[:n]), lastCame(c.Conn)})
			c.chargeAhead(n + perChunk)
		}
	}
}

// chargeAhead needs c.mu held.
func (c *Conn) chargeAhead(size int) {
	if c.aheadSize += size; size != 0 {
		c.listener.input.ahead.Add(int64(size))
	}
}
