package stream

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A Need says how much it would matter if a link were down.
type Need int32

const (
	// Idle is for a link that only audits and repair may want.
	Idle Need = iota
	// Open is for a link over which batches may come.
	Open
	// Closing is Open near a poll's close. A power cut or a move to another
	// address closes no connection, so only asking shows that one is dead.
	Closing
)

const (
	// beat is the time between tries at a gateway that does not answer. The less
	// the need, the further that grows: to longestPause beats.
	beat = 500 * time.Millisecond
	// pingEvery is a compromise: behind a proxy, every ping wakes two processes.
	pingEvery = 2 * beat
	// busyFor is how long a gateway may be silent though its machine has the ping.
	// It is short of processors then, and thousands of handshakes would finish it.
	// Only behind a proxy can it be gone.
	busyFor = greetTimeout / 2
)

var longestPause = [...]time.Duration{Idle: 16, Open: 4, Closing: 1}

// A Link keeps one stream to a gateway. Earlier tries go on beside later ones,
// and a silent stream is kept until another is open, since it may only be slow.
type Link struct {
	dialer   *Dialer
	gateway  *api.Gateway
	handlers Handlers
	changed  func()

	need    atomic.Int32
	tenancy tenancy
	wake    chan struct{}
	current atomic.Pointer[Stream]
	failure atomic.Pointer[error]
}

// NewLink returns a link that does nothing until it is Run. It calls changed,
// which must not wait, when Stream or Failure may have a new answer.
func NewLink(dialer *Dialer, gateway *api.Gateway, handlers Handlers, changed func()) *Link {
	return &Link{dialer: dialer, gateway: gateway, handlers: handlers, changed: changed, wake: make(chan struct{}, 1)}
}

// SetNeed changes the need, which is Idle at first.
func (l *Link) SetNeed(need Need) {
	if l.need.Swap(int32(need)) != int32(need) {
		sleep.Wake(l.wake)
	}
}

// SetBudget has the gateway's calls from now on draw on a budget.
func (l *Link) SetBudget(budget *Budget) { l.tenancy.budget.Store(budget) }

// Stream returns the open stream, or nil.
func (l *Link) Stream() *Stream { return l.current.Load() }

// Failure returns why the last try or stream failed, or nil if one has opened since.
func (l *Link) Failure() error {
	if err := l.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// A running is the state of a link's goroutine.
type running struct {
	*Link
	work sync.WaitGroup
	// opened brings a stream from a try that succeeded, and ended one that was in use.
	opened, ended chan *Stream

	// tries is the context of the tries under way, or nil while the gateway answers.
	tries     context.Context
	stopTries func()
	lastTry   time.Time
	pause     time.Duration

	// probed is the stream that the kernel is pinging, if any.
	probed *Stream
	// received is how much the stream had read when it was last looked at.
	received int64
	looked   time.Time
	pinged   bool
	heard    time.Time

	// greeting is the connection of the latest try, during its handshake.
	greeting atomic.Pointer[socket]
}

// Run keeps the stream open until ctx ends, and then waits for its handlers.
func (l *Link) Run(ctx context.Context) {
	r := &running{Link: l, opened: make(chan *Stream), ended: make(chan *Stream)}
	defer r.work.Wait()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case s := <-r.opened:
			r.use(ctx, s)
		case s := <-r.ended:
			r.lose(s)
		case <-r.wake:
		case <-timer.C:
		}
		timer.Stop()
		if next := r.step(ctx, time.Now()); !next.IsZero() {
			timer.Reset(time.Until(next))
		}
	}
}

// step pings or dials if that is due, and returns when to look again, if ever.
func (r *running) step(ctx context.Context, now time.Time) (next time.Time) {
	need, s := Need(r.need.Load()), r.Stream()
	r.leaveToKernel(s, need == Closing)
	pings := need == Closing && s != r.probed
	if s != nil && (!pings || r.answers(s, now)) {
		r.abandonTries()
		if !pings {
			return time.Time{}
		}
		// All of a process's links ping at the same moment, so that it wakes once for them.
		return now.Add(pingEvery - now.Sub(started)%pingEvery)
	}
	r.pause = min(r.pause, longestPause[need]*beat)
	if now.Sub(r.lastTry) >= r.pause {
		r.try(ctx)
		// A random part spreads the operators that lost a gateway at the same moment.
		r.lastTry, r.pause = now, min(r.pause+beat+rand.N(r.pause+beat), longestPause[need]*beat)
	}
	return r.lastTry.Add(r.pause)
}

var started = time.Now()

func (r *running) leaveToKernel(s *Stream, closing bool) {
	switch {
	case s == nil:
	case closing && s != r.probed && s.socket.probeOften(true):
		r.probed = s
	case !closing && s == r.probed:
		s.socket.probeOften(false)
		r.probed = nil
	}
}

// answers reports false once a ping has gone unanswered until the next look. It
// pings only a gateway that has said nothing of itself, such as a batch.
func (r *running) answers(s *Stream, now time.Time) bool {
	if now.Sub(r.looked) < beat {
		return r.tries == nil
	}
	news := s.socket.received.Load() - r.received
	r.received, r.looked = r.received+news, now
	if news == 0 && r.pinged {
		return now.Sub(r.heard) < busyFor && s.socket.delivered()
	}
	r.heard = now
	r.pause, r.pinged = 0, news < maxGreeting
	if r.pinged {
		s.ping()
	}
	return true
}

// try dials, unless the last try has reached the gateway's machine and is waiting its turn.
func (r *running) try(ctx context.Context) {
	if last := r.greeting.Load(); r.tries != nil && last != nil && last.delivered() {
		return
	}
	if r.tries == nil {
		r.tries, r.stopTries = context.WithCancel(ctx)
	}
	tries := r.tries
	r.work.Go(func() {
		var own *socket
		s, err := r.dialer.dial(tries, r.gateway, func(connected *socket) {
			own = connected
			r.greeting.Store(own)
		})
		r.greeting.CompareAndSwap(own, nil)
		switch {
		case err == nil:
			select {
			case r.opened <- s:
			case <-tries.Done():
				s.Close()
			}
		case tries.Err() == nil:
			r.note(err)
		}
	})
}

func (r *running) abandonTries() {
	if r.tries != nil {
		r.stopTries()
		r.tries = nil
	}
}

func (r *running) note(err error) {
	r.failure.Store(&err)
	r.changed()
}

// use puts a new stream in the place of a silent one, or of none.
func (r *running) use(ctx context.Context, s *Stream) {
	if r.tries == nil {
		s.Close() // another was sooner
		return
	}
	r.abandonTries()
	r.received, r.looked, r.pinged = s.socket.received.Load(), time.Now(), true
	r.heard = r.looked
	s.Hello(r.gateway.GetAddress())
	if old := r.current.Swap(s); old != nil {
		old.Close()
	}
	r.note(nil)
	r.work.Go(func() {
		defer context.AfterFunc(ctx, s.Close)()
		s.tenancy = &r.tenancy
		s.Serve(r.handlers)
	})
	r.work.Go(func() {
		<-s.ctx.Done()
		select {
		case r.ended <- s:
		case <-ctx.Done():
		}
	})
}

func (r *running) lose(s *Stream) {
	if !r.current.CompareAndSwap(s, nil) {
		return
	}
	// A stream that lasted shows a gateway that works, and may be back at once.
	if time.Since(r.lastTry) > greetTimeout {
		r.pause = 0
	}
	r.note(context.Cause(s.ctx))
}
