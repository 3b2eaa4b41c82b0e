package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// deadAfter ends a session whose peer has stopped reading, and with it
	// everything that is queued for that peer or waiting on it.
	deadAfter = 3 * time.Second
	// A new session has as long for its handshakes and first receipt, and twice as
	// long after each that ran out of time. Slow machines would otherwise never connect.
	maxOpening = 4 * deadAfter
	minRedial  = 20 * time.Millisecond
	maxRedial  = 250 * time.Millisecond
)

var (
	errSilent    = errors.New("no answer for " + deadAfter.String())
	errNotOpened = errors.New("no answer to a new connection")
	errRestarted = errors.New("it has restarted")
)

// A link is the outbound side of the connection to one peer.
type link struct {
	n       *Network
	member  int
	dialing atomic.Pointer[session] // the latest attempt
	session atomic.Pointer[session] // nil unless the peer has accepted it
	heard   chan struct{}           // the peer has just called us
}

// A session is one stream to one process, and the connection for bulky requests
// that goes with it. Each has clients of its own, so that nothing waits behind
// TCP's retransmissions on a connection that has been given up.
type session struct {
	ctx     context.Context
	end     context.CancelCauseFunc
	address string
	boot    uint64
	outbox  *outbox
	bulk    *http.Client
	conns   sync.Map // the connections in use, as a set
	// downloaded is when the answer to any GET last got further.
	downloaded atomic.Pointer[time.Time]
}

// own closes a connection when the session ends. Cancelling its requests is not
// enough: net/http does not notice that while it waits to write to a paused peer.
func (s *session) own(got httptrace.GotConnInfo) {
	conn := got.Conn
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // whose Close writes nothing
	}
	if _, known := s.conns.LoadOrStore(got.Conn, true); !known {
		context.AfterFunc(s.ctx, func() { conn.Close() })
	}
}

func newLink(n *Network, member int) *link {
	return &link{n: n, member: member, heard: make(chan struct{}, 1)}
}

func (l *link) run(fail func(error)) {
	log := l.n.cfg.Logger.With("replica", l.member+1)
	failures, opening, lastReport := 0, deadAfter, time.Time{}
	for {
		candidates := l.n.book.candidates(l.member)
		address := candidates[failures%len(candidates)]
		accepted, err := l.stream(address, opening)
		if l.n.ctx.Err() != nil {
			return
		}
		if errors.Is(err, ErrSuperseded) && l.n.supersededAt(l.member) {
			fail(err)
			return
		}
		if failures++; accepted {
			failures = 0
		}
		if errors.Is(err, errNotOpened) {
			opening = min(2*opening, maxOpening)
		} else if accepted {
			opening = deadAfter
		}
		if time.Since(lastReport) > core.ComplainEvery {
			lastReport = time.Now()
			log.Warn("cannot reach replica", "address", address, "error", err)
		}
		select {
		case <-l.heard:
			failures = 0
		case <-time.After(min(minRedial*time.Duration(1+failures), maxRedial)):
		case <-l.n.ctx.Done():
			return
		}
	}
}

// called drops any session that is not with the process that has just called.
func (l *link) called(boot uint64, address string) {
	if s := l.session.Load(); s != nil {
		if s.boot == boot {
			return
		}
		s.end(errRestarted)
	} else if s := l.dialing.Load(); s != nil && s.address != address {
		s.end(errors.New("it has moved"))
	}
	sleep.Wake(l.heard)
}

// stream runs one session to its end.
func (l *link) stream(address string, opening time.Duration) (accepted bool, err error) {
	identity := l.n.cfg.Identities[l.member]
	client := l.n.cfg.NewClient(identity)
	s := &session{address: address, bulk: l.n.cfg.NewClient(identity)}
	s.ctx, s.end = context.WithCancelCause(l.n.ctx)
	s.outbox = newOutbox(s.ctx)
	l.dialing.Store(s)
	defer client.CloseIdleConnections()
	defer s.bulk.CloseIdleConnections()
	defer s.end(nil)
	receipt := make(chan struct{}, 1)
	go s.endIfSilent(receipt, opening, time.After)

	request, err := l.n.request(s.ctx, s, "POST", "stream", s.outbox)
	if err != nil {
		return false, err
	}
	l.n.introduce(request.Header)
	go l.connectBulk(s)
	response, err := client.Do(request)
	if err == nil {
		err = refusal(response)
	} else {
		err = cmp.Or(context.Cause(s.ctx), err)
	}
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	if s.boot, err = bootOf(response.Header); err != nil {
		return false, err
	}
	if err := checkProtocol(response.Header, leastProtocol); err != nil {
		return false, err
	}
	l.n.book.learn(l.member, response.Header.Values(addressesHeader))
	l.session.Store(s)
	defer l.session.Store(nil)
	l.n.cfg.Connected(l.member, s.boot)

	// The peer answers with a byte now and then, for as long as it is reading.
	for receipts := make([]byte, 64); err == nil; sleep.Wake(receipt) {
		_, err = response.Body.Read(receipts)
	}
	s.end(err)
	return true, context.Cause(s.ctx)
}

// endIfSilent waits for the first receipt until opening, and for each other until
// deadAfter. It counts in steps, so that time in which this process was paused or
// starved counts for little. A receipt may well be waiting by then, and to end the
// session would lose every transfer under way.
func (s *session) endIfSilent(receipt <-chan struct{}, opening time.Duration, after func(time.Duration) <-chan time.Time) {
	const step = deadAfter / 6
	limit, cause := opening, errNotOpened
	for silence := time.Duration(0); silence < limit; {
		select {
		case <-s.ctx.Done():
			return
		case <-receipt:
			silence, limit, cause = 0, deadAfter, errSilent
		case <-after(step):
			silence += step
		}
	}
	s.end(cause)
}

// connectBulk gets the second connection's handshakes done before the gate needs it.
func (l *link) connectBulk(s *session) {
	request, err := l.n.request(s.ctx, s, "GET", "nothing", nil)
	if err != nil {
		return
	}
	if response, err := s.bulk.Do(request); err == nil {
		response.Body.Close()
	}
}

func bootOf(header http.Header) (uint64, error) {
	return strconv.ParseUint(header.Get(bootHeader), 16, 64)
}

func (n *Network) request(ctx context.Context, s *session, method, name string, body io.Reader) (*http.Request, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: s.own})
	request, err := http.NewRequestWithContext(ctx, method, "https://"+s.address+Path+name, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set(networkHeader, n.id)
	return request, nil
}

// ErrNotFound is a peer's answer that it does not have what was asked for.
var ErrNotFound = errors.New("not found")

// refusal turns any answer but 200 into an error, and closes it.
func refusal(response *http.Response) error {
	if response.StatusCode == http.StatusOK {
		return nil
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusNotFound:
		return ErrNotFound
	case http.StatusConflict:
		return ErrSuperseded
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 256))
	// It is quoted since it may end up in a status, which must be valid UTF-8.
	return fmt.Errorf("%s: %q", response.Status, strings.TrimSpace(string(reason)))
}
