package hedge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

const (
	// maxWait bounds a call whose context has no deadline.
	maxWait = time.Minute

	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
)

var errTooLarge = api.Refuse(api.Reason_REASON_TOO_LARGE, "a message may have at most %d bytes", rpc.MaxMessageSize)

// Do sends a unary request until some server gives an answer that is not "try
// again", or the request's context ends.
func (p *Pool) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	if r, _ := ctx.Value(routeKey{}).(route); r.pinned {
		return p.send(r.server, request.Clone(ctx))
	}
	body, err := readAll(request.Body, request.ContentLength)
	if err != nil {
		return nil, err
	}
	deadline, ok := ctx.Deadline()
	if !ok {
		deadline = time.Now().Add(maxWait)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()

	c := &call{
		pool:    p,
		request: request,
		body:    body,
		pending: make(map[int]bool),
		answers: make(chan answer, len(p.servers)),
	}
	return c.run(ctx)
}

// call is one request, with at most one attempt under way at each server.
type call struct {
	pool    *Pool
	request *http.Request
	body    []byte

	untried []int     // what is left of this round
	stuckAt time.Time // when the first round was over
	pending map[int]bool
	answers chan answer
}

type answer struct {
	server   int
	response *http.Response
	err      error
}

func (c *call) run(ctx context.Context) (*http.Response, error) {
	began, lastErr := time.Now(), errors.New("no answer")
	next := time.NewTimer(c.pool.hedgeAfter)
	defer next.Stop()
	check := time.NewTimer(patience)
	defer check.Stop()

	latest := c.launch(ctx)
	launched, down := began, c.pool.Down(latest)
	if down == nil {
		next.Reset(patience)
	}
	var back <-chan struct{} // set while backing off
	for {
		select {
		case a := <-c.answers:
			if a.err == nil {
				return a.response, nil
			}
			delete(c.pending, a.server)
			if ctx.Err() == nil {
				lastErr = a.err
			}
			if a.server == latest || len(c.pending) == 0 {
				down, back = nil, c.pool.Back()
				next.Reset(c.backoff())
			}
		case <-back:
			back, c.untried = nil, nil
			next.Reset(0)
		case <-check.C:
			// There is no more to learn of a suspect, and waking up is not free.
			if down != nil {
				c.pool.Check(latest)
				check.Reset(min(max(time.Since(began)/2, patience), maxPatience))
			}
		case <-down:
			down = nil
			next.Reset(c.backoff())
		case <-next.C:
			if down != nil && time.Since(launched) < c.pool.Allow(c.pool.hedgeAfter) {
				next.Reset(maxPatience) // it is swamped, so look again later
				continue
			}
			back = nil
			if i := c.launch(ctx); i >= 0 {
				latest, launched = i, time.Now()
				if down = c.pool.Down(i); down == nil {
					// A suspect gets a chance, but holds nobody up. Nor must one that is
					// slow to refuse bring the next attempt sooner than one that is quick.
					back = c.pool.Back()
					next.Reset(max(patience, c.backoff()))
					continue
				}
				check.Reset(patience)
			}
			next.Reset(c.pool.hedgeAfter)
		case <-ctx.Done():
			return nil, fmt.Errorf("%w (last: %v)", ctx.Err(), lastErr)
		}
	}
}

// backoff is zero until every server has been tried, and then grows with the
// outage. Thousands of callers must leave servers the processors to recover with.
func (c *call) backoff() time.Duration {
	if c.stuckAt.IsZero() {
		if len(c.untried) > 0 {
			return 0
		}
		c.stuckAt = time.Now()
	}
	return c.pool.Backoff(min(minBackoff+time.Since(c.stuckAt)/4, maxBackoff))
}

// launch starts an attempt at the next server and returns its number, or -1 if
// every server has one under way.
func (c *call) launch(ctx context.Context) int {
	if len(c.untried) == 0 {
		for _, i := range c.pool.Order(ctx) {
			if !c.pending[i] {
				c.untried = append(c.untried, i)
			}
		}
		if len(c.untried) == 0 {
			return -1
		}
	}
	i := c.untried[0]
	c.untried = c.untried[1:]
	c.pending[i] = true
	request := c.request.Clone(ctx)
	go func() {
		response, err := c.attempt(i, request)
		c.answers <- answer{i, response, err}
	}()
	return i
}

// attempt reads the whole response, since a server can stall halfway through one.
func (c *call) attempt(i int, request *http.Request) (*http.Response, error) {
	request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.body)), nil }
	request.Body, request.ContentLength = http.NoBody, int64(len(c.body))
	if len(c.body) > 0 {
		request.Body, _ = request.GetBody()
	}
	if len(c.body) > rpc.LargeBody {
		request.Header.Set("Expect", "100-continue")
	}
	response, err := c.pool.send(i, request)
	if err != nil {
		return nil, err
	}
	body, err := readAll(response.Body, response.ContentLength)
	if err != nil {
		return nil, err
	}
	if response.StatusCode >= 500 || response.StatusCode == http.StatusTooManyRequests {
		return nil, fmt.Errorf("%s: %s: %.200q", request.URL.Host, response.Status, body)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// send points a request, which it may change, at server i.
func (p *Pool) send(i int, request *http.Request) (*http.Response, error) {
	s := p.servers[i]
	p.mu.Lock()
	base := s.URL
	p.mu.Unlock()
	target, err := url.Parse(base + request.URL.RequestURI())
	if err != nil {
		return nil, err
	}
	request.URL, request.Host, request.RequestURI = target, "", ""

	sent := time.Now()
	response, err := s.Client.Do(request)
	if err != nil && request.Context().Err() != nil {
		return nil, err
	}
	r, _ := request.Context().Value(routeKey{}).(route)
	p.mu.Lock()
	p.strain.note(sent, err == nil)
	if err == nil {
		s.heard = time.Now()
		if !r.probe && s.suspect && sent.Sub(s.probed) > lostAfter*p.strain.stretch() {
			s.giveUp()
		}
	}
	p.mu.Unlock()
	if err != nil {
		p.Suspect(i)
	}
	return response, err
}

// readAll reads and closes a body, whose length may be unknown (negative).
func readAll(body io.ReadCloser, length int64) ([]byte, error) {
	if body == nil {
		return nil, nil
	}
	defer body.Close()
	if length > rpc.MaxMessageSize {
		return nil, errTooLarge
	}
	if length > 0 {
		data := make([]byte, length)
		_, err := io.ReadFull(body, data)
		return data, err
	}
	data, err := io.ReadAll(io.LimitReader(body, rpc.MaxMessageSize+1))
	if len(data) > rpc.MaxMessageSize {
		return nil, errTooLarge
	}
	return data, err
}
