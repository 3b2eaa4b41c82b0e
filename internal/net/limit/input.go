package limit

import (
	"bytes"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/internal/net/siding"
	"github.com/quorumglass/quorumglass/internal/sys/lag"
)

const (
	// mostAhead bounds what has been read ahead of all connections, and mostAheadOfOne that of each.
	mostAhead, mostAheadOfOne = 128 << 20, 4 << 20
	// mostAheadOfMany is for one that carries many voters, whose stubs come behind others' uploads. It is more than HTTP/2's window lets them send.
	mostAheadOfMany = 20 << 20
	// mostSorted takes the place of mostAhead for connections whose stubs wait aside. It holds half a million. Once it is
	// full, uploads and hang-ups lie unread behind stubs, which are then served though they are moot. So the crowd only grows.
	mostSorted = 512 << 20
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
	// Stubs, if set, has those wait aside, while other requests pass. The same goes for it.
	Stubs *siding.Rule

	queue *Queue
	// idle reports whether the other processors are about to run out of goroutines. It cannot wait until none is
	// left: the handlers that reads have woken outlast those reads, so no reader would be there to see it.
	idle   func() bool
	ahead  atomic.Int64
	trunks *semaphore.Weighted
	delays delays
	lobby  atomic.Pointer[lobby]

	through, aside unread
}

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

// noteEnded is told of each request that ends. Handlers outlast the reads that woke them, so the last may end with no reader left to see that.
func (c *Conn) noteEnded() {
	if c == nil || c.listener.input == nil {
		return
	}
	if in := c.listener.input; in.queue.Waiting() > 0 && in.idle() {
		in.queue.lookNow()
	}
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

// Oldest estimates when the oldest bytes came that still wait for a turn. With none, that is now. It leaves out stubs that wait aside.
func (in *Input) Oldest() time.Time { return in.through.oldest() }

// OldestAside is [Input.Oldest] for those stubs.
func (in *Input) OldestAside() time.Time { return in.aside.oldest() }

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
func (c *Conn) Read(buffer []byte) (int, error) {
	if c.listener.input == nil {
		return c.Conn.Read(buffer)
	}
	if sorter := c.sorter.Load(); sorter != nil {
		return c.readSorted(sorter, buffer)
	}
	n, came, err := c.readUnsorted(buffer)
	switch {
	case n == 0:
	case !c.beginsStub(buffer[:n]):
		c.takeTurn(came, c.unansweredSince(came), time.Time{})
	case !c.waitAside(buffer[:n], came):
		c.Close()
		return 0, io.EOF
	}
	return n, err
}

// takeTurn is for a read of bytes that came at some time. The other two are since when the connection's
// bytes have waited, in order and aside. Any of them is zero if it does not apply.
func (c *Conn) takeTurn(came, through, aside time.Time) {
	in, since := c.listener.input, through
	if since.IsZero() || (!aside.IsZero() && aside.Before(since)) {
		since = aside
	}
	var turn chan struct{}
	as, needsTurn := c.reader.countRead()
	if needsTurn {
		turn = in.join(c.caller, as)
	}
	behind := turn != nil || time.Since(since) >= aheadEvery || (!came.IsZero() && time.Since(came) >= aheadEvery)
	if behind {
		c.readAhead()
	}
	var inTurn time.Duration
	if turn != nil {
		// They are listed until the delay is noted, which a beat must have before it clears a poll.
		defer in.through.list(through)()
		defer in.aside.list(aside)()
		inTurn = c.awaitTurn(func() { c.await(turn) })
	}
	if needsTurn {
		c.reader.beginTurn()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !came.IsZero() {
		c.came = came
	}
	if behind {
		in.through.waited(c.afterAnswer(through))
		in.aside.waited(aside)
		c.noteDelay(time.Since(c.afterAnswer(since)), inTurn)
	}
}

// awaitTurn returns how long a wait took, which counts against neither the connection's deadlines nor its claim.
func (c *Conn) awaitTurn(wait func()) time.Duration {
	defer c.deadlines.pause(c.Conn)()
	return c.claim.wait(wait)
}

// await returns in a turn. A voter's stub may come meanwhile, and must not be dated by the end of that wait.
func (c *Conn) await(turn <-chan struct{}) {
	if c.sorter.Load() != nil { // it reads on by itself
		<-turn
		return
	}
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
	preface                    preface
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

// endVisit has the next turn follow those of the caller's other connections. A stub has no claim to a whole visit: with
// hundreds of connections full of them, an upload that has passed those of its own would wait seconds behind all the others'.
func (r *reader) endVisit() { r.visitEnds = min(r.visitEnds, r.reads) }

// beginVisit counts a read that takes a turn of another kind.
func (r *reader) beginVisit() {
	r.reads++
	r.visitEnds = r.reads + readsPerVisit - 1
}

func (r *reader) beginTurn() {
	r.turnEnds, r.lapses = min(r.reads+readsPerTurn-1, r.visitEnds), time.Now().Add(turnLasts)
}

// readDated takes what has been read ahead, or else waits for more.
func (c *Conn) readDated(buffer []byte) (n int, came time.Time, err error) {
	if n, came = c.takeAhead(buffer); n > 0 {
		return n, came, nil
	}
	return c.readFresh(buffer)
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
	return c.afterAnswer(came)
}

func (c *Conn) afterAnswer(came time.Time) time.Time {
	if !came.IsZero() && came.Before(c.answered) {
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
	if c.closed || c.sorter.Load() != nil || time.Since(c.lookedAhead) < aheadEvery {
		return
	}
	c.lookedAhead = time.Now()
	buffer := scratch.Get().(*[stride]byte)
	defer scratch.Put(buffer)
	for n := stride; n == stride && c.mayReadAhead(); {
		if n = readNow(c.Conn, buffer[:]); n > 0 {
			c.ahead = append(c.ahead, chunk{bytes.Clone(buffer[:n]), lastCame(c.Conn)})
			c.chargeAhead(n + perChunk)
		}
	}
}

// mayReadAhead and chargeAhead need c.mu held.
func (c *Conn) mayReadAhead() bool {
	most, mostOfAll := mostAheadOfOne, int64(mostAhead)
	if c.carriesMany() {
		most = mostAheadOfMany
	}
	if c.sorter.Load() != nil {
		mostOfAll = mostSorted
	}
	return c.aheadSize < most && c.listener.input.ahead.Load() < mostOfAll
}

func (c *Conn) chargeAhead(size int) {
	if c.aheadSize += size; size != 0 {
		c.listener.input.ahead.Add(int64(size))
	}
}
