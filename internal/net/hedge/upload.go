package hedge

// Copies of a large body share the sender's link, and so do the bodies of different calls. On a slow
// link all would end together, and late. So a pool sends one at a time, the soonest due first,
// and sends no second copy while the first is arriving fast enough. Small calls never wait here.

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// unreported is how much may have come that a server cannot see yet: one frame of HTTP/2.
const unreported = 32 << 10

type dueKey struct{}

// Due says when a large body will be of no more use, if that is not the context's deadline.
func Due(ctx context.Context, due time.Time) context.Context {
	return context.WithValue(ctx, dueKey{}, due)
}

// An upload is a large body on its way to one server or more. It is safe for concurrent use.
type upload struct {
	pool *Pool
	body []byte
	due  time.Time
	// moved is told of each report that brings news.
	moved chan struct{}

	mu      sync.Mutex
	copies  map[int]progress // by server
	arrived bool
}

// progress is one server's word on its copy.
type progress struct {
	began, heard time.Time
	received     int
}

// beginUpload waits for the link. The upload has it until a copy has arrived, or none moves, or ctx ends.
func (p *Pool) beginUpload(ctx context.Context, body []byte) (*upload, error) {
	u := &upload{pool: p, body: body, due: dueOf(ctx), moved: make(chan struct{}, 1), copies: map[int]progress{}}
	turn := make(chan struct{})
	go p.uplink.DoBy(ctx, sched.Bulk, u.due, func() error {
		close(turn)
		u.occupyLink(ctx)
		return nil
	})
	select {
	case <-turn:
		return u, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func dueOf(ctx context.Context) time.Time {
	if due, ok := ctx.Value(dueKey{}).(time.Time); ok {
		return due
	}
	if due, ok := ctx.Deadline(); ok {
		return due
	}
	return time.Now().Add(maxWait)
}

func (u *upload) occupyLink(ctx context.Context) {
	for wait := probeTimeout; !u.hasArrived(); wait = u.pool.hedgeAfter {
		select {
		case <-u.moved:
		case <-time.After(wait):
			return
		case <-ctx.Done():
			return
		}
	}
}

func (u *upload) hasArrived() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.arrived
}

// sendTo is [Pool.attempt] for a copy. To ask a server costs only headers, since the body waits for the server's call.
func (u *upload) sendTo(server int, request *http.Request) (*http.Response, error) {
	defer u.change(func() { delete(u.copies, server) })
	ctx := request.Context()
	request = rpc.AskProgress(request, func(received int) {
		u.change(func() {
			if c, sent := u.copies[server]; sent && c.received < received && received <= len(u.body) {
				u.copies[server] = progress{c.began, time.Now(), received}
				u.arrived = u.arrived || received == len(u.body)
				sleep.Wake(u.moved)
				Moved(ctx)
			}
		})
	})
	request.GetBody = func() (io.ReadCloser, error) {
		return io.NopCloser(io.MultiReader(start{request.Context(), u, server}, bytes.NewReader(u.body))), nil
	}
	return u.pool.attempt(server, request)
}

func (u *upload) change(do func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	do()
}

// A start is an empty reader that holds a copy back while another is vouched for.
type start struct {
	ctx context.Context
	*upload
	server int
}

func (s start) Read([]byte) (int, error) {
	for !s.setsOut(s.server) {
		if err := sleep.For(s.ctx, silence); err != nil {
			return 0, err
		}
	}
	return 0, io.EOF
}

func (u *upload) setsOut(server int) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	now := time.Now()
	for other, c := range u.copies {
		if other != server && now.Before(u.onCourseUntil(other, c)) {
			return false
		}
	}
	u.copies[server] = progress{began: now, heard: now}
	sleep.Wake(u.moved)
	return true
}

// vouchedUntil says for how long a server's reports are reason enough to count on it.
func (u *upload) vouchedUntil(server int) time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	if c, sent := u.copies[server]; sent {
		return u.onCourseUntil(server, c)
	}
	return time.Time{}
}

// onCourseUntil asks for a pace that leaves a quarter of the time, for the answer or for another server.
func (u *upload) onCourseUntil(server int, c progress) time.Time {
	patience := u.pool.hedgeAfter
	if c.received < len(u.body) {
		allowed := float64(u.due.Sub(c.began)) * 3 / 4 * float64(c.received+unreported) / float64(len(u.body))
		patience = min(patience, time.Duration(allowed)+probeTimeout-c.heard.Sub(c.began))
	} else if u.pool.IsSuspect(server) {
		patience = probeTimeout // for the probe that stood behind the body
	}
	return c.heard.Add(patience)
}
