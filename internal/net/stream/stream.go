// Package stream carries calls, both ways, between an operator and a gateway, over
// one TLS connection that the operator opened. Each end knows the other by its key.
//
// Nothing on a stream is unbounded. A frame's length is checked before its body
// is read. Each [Method] has a window: a caller waits for room in it, and an end
// that oversteps it loses the stream. Streams share no limit but a [Budget], so
// without one a peer that stalls holds up nobody but itself.
//
// An idle stream costs one sleeping goroutine and no timer.
package stream

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/quorumglass/quorumglass/api"
)

// A frame that has begun has frameTimeout for each frameStride of its body, or part of one. That is
// 70 kbit/s, so full batches from seven gateways at once pass a link of half a megabit.
const frameTimeout, frameStride = time.Minute, 512 << 10

// A call is unheeded if it is given up after so long, with next to nothing received meanwhile.
const unheededAfter = 10 * time.Second

var (
	errClosed   = errors.New("it was closed")
	errHoarding = errors.New("it held room that others needed, and was slow to use it")
)

// A Stream is one end of a connection. It is safe for concurrent use.
type Stream struct {
	peer   ed25519.PublicKey
	tls    *tls.Conn
	socket *socket

	ctx     context.Context
	end     context.CancelCauseFunc
	allowed func() bool
	// tenancy is that of the stream's link, if it has one, and broke counts the stream against it.
	tenancy *tenancy
	broke   sync.Once
	// room is what is left of the windows for this end's calls.
	room [methods]*semaphore.Weighted
	// A pong is owed for any number of pings, and a ping that has yet to leave need not be repeated.
	pinging, ponging atomic.Bool

	mu sync.Mutex
	// asked holds this end's calls that are unanswered, and serving the other end's.
	asked      map[uint32]*asking
	lastNumber uint32
	serving    map[uint32]context.CancelFunc
	charged    [methods]int
	// unheeded is set from when a call is given up for the other end's silence, until one of its method is answered.
	unheeded [methods]bool
	// A frame that carries ballots or a piece waits in bulky, and lets those in brief pass.
	brief, bulky []*frame
	writing      bool
	// writeBy is the writer's own, and is when all that it has written must have left.
	writeBy time.Time
}

func newStream(conn *tls.Conn, wire *socket, peer ed25519.PublicKey) *Stream {
	s := &Stream{peer: peer, tls: conn, socket: wire, asked: map[uint32]*asking{}, serving: map[uint32]context.CancelFunc{}}
	s.ctx, s.end = context.WithCancelCause(context.Background())
	for method := range s.room {
		s.room[method] = semaphore.NewWeighted(int64(limits[method].window))
	}
	return s
}

// Peer returns the key that the other end proved.
func (s *Stream) Peer() ed25519.PublicKey { return s.peer }

// Close ends the stream, and fails the calls that are under way.
func (s *Stream) Close() { s.fail(errClosed) }

func (s *Stream) fail(cause error) {
	s.end(cause)
	s.socket.Close() // not TLS's own Close, which would wait to say goodbye
}

func (s *Stream) broken() error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the stream to %.4x… has ended", []byte(s.peer))
}

// An asking is a call that this end made.
type asking struct {
	call *frame
	// answer has room for the one answer that comes.
	answer    chan answer
	withdrawn bool
}

type answer struct {
	body []byte
	err  error
}

// Call sends the parts as one body, from where they lie, and returns the reply.
// It fails with the other end's refusal, or else with the reason Unavailable.
// The end of ctx withdraws the call.
func (s *Stream) Call(ctx context.Context, method Method, parts ...[]byte) ([]byte, error) {
	call := newFrame(kindCall, method, 0, parts...)
	if call.length > call.maxLength() {
		return nil, api.Refuse(api.Reason_REASON_TOO_LARGE, "a call of %d bytes is over the limit of %d", call.length, call.maxLength())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	began, received := time.Now(), s.socket.received.Load()
	var a *asking
	if s.room[method].Acquire(ctx, int64(charge(call.header))) == nil {
		a = s.ask(call)
		select {
		case got := <-a.answer:
			return got.body, got.err
		case <-ctx.Done():
		}
	}
	if time.Since(began) >= unheededAfter && s.socket.received.Load()-received < maxGreeting {
		s.setUnheeded(method, true)
	}
	if a != nil {
		s.withdraw(a)
	}
	if s.ctx.Err() != nil {
		return nil, s.broken()
	}
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "%.4x… has not answered: %v", []byte(s.peer), ctx.Err())
}

func (s *Stream) setUnheeded(method Method, unheeded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unheeded[method] = unheeded
}

// Ignores reports whether a call of some method has waited in vain, and the other end has answered none
// since, though it has some. One that is only slow keeps sending, and one that was paused answers when it wakes.
func (s *Stream) Ignores(method Method) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.unheeded[method] {
		return false
	}
	for _, a := range s.asked {
		if a.call.method == method {
			return true
		}
	}
	s.unheeded[method] = false // no answer can come to clear it
	return false
}

func (s *Stream) ask(call *frame) *asking {
	a := &asking{call: call, answer: make(chan answer, 1)}
	s.mu.Lock()
	s.lastNumber++
	call.number = s.lastNumber
	s.asked[call.number] = a
	s.mu.Unlock()
	s.post(call)
	return a
}

// withdraw takes back a call that has yet to leave. One that has left keeps its
// room until it is answered, so the other end is asked to do that at once.
func (s *Stream) withdraw(a *asking) {
	s.mu.Lock()
	a.withdrawn = true
	unanswered, unsent := s.asked[a.call.number] == a, s.unqueue(a.call)
	s.mu.Unlock()
	switch {
	case unsent:
		s.settle(a.call.header)
	case unanswered:
		s.post(newFrame(kindWithdraw, a.call.method, a.call.number))
	}
}

// settle forgets the call that a frame names and gives back its room. It returns
// nil if there is no such call.
func (s *Stream) settle(h header) (a *asking, wanted bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	a = s.asked[h.number]
	if a == nil || a.call.method != h.method {
		return nil, false
	}
	delete(s.asked, h.number)
	// A peer that answers calls before it has them must not make the queue grow.
	s.unqueue(a.call)
	s.room[h.method].Release(int64(charge(a.call.header)))
	return a, !a.withdrawn
}

// ping asks the other end for a sign of life.
func (s *Stream) ping() { s.signal(kindPing, &s.pinging) }

func (s *Stream) signal(kind kind, queued *atomic.Bool) {
	if !queued.Swap(true) {
		f := newFrame(kind, 0, 0)
		f.before = func() { queued.Store(false) }
		s.post(f)
	}
}
