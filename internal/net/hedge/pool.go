package hedge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sched"
)

// BaseURL is what to give Connect clients that use a Pool.
const BaseURL = "http://pool"

// maxWait is how long a call whose context has no deadline may stand still.
const maxWait = time.Minute

// Server is one member of a pool.
type Server struct {
	URL    string
	Client *http.Client
}

// Config describes a pool.
type Config struct {
	Servers []Server
	// Home is the server tried first, until SetHome changes it.
	Home int
	// Probe returns nil if a server is fit for work. It should call the server
	// through the pool, with the context that it is given.
	Probe func(ctx context.Context) error
	// HedgeAfter is how long to wait for a server that does answer probes before
	// asking another as well.
	HedgeAfter time.Duration
}

// Pool is a connect.HTTPClient. It works on whole HTTP requests, so every call of
// our API gets the same treatment: each is safe to send more than once.
type Pool struct {
	*Health
	hedgeAfter time.Duration
	// uplink has one place, for the large body that is being sent.
	uplink *sched.Scheduler

	routing sync.Mutex // guards home, and the servers' URLs
	home    int
	servers []Server
}

// New returns a pool of at least one server.
func New(config Config) *Pool {
	probe := func(ctx context.Context, server int) error { return config.Probe(Pin(ctx, server)) }
	return &Pool{
		Health: NewHealth(len(config.Servers), probe), hedgeAfter: config.HedgeAfter, uplink: sched.New(1, func(int) {}),
		home: config.Home, servers: slices.Clone(config.Servers),
	}
}

type routeKey struct{}

type route struct {
	server         uint64
	pinned, insist bool
}

// Prefer makes calls with the returned context begin at server n, counted
// modulo the size of the pool.
func Prefer(ctx context.Context, n uint64) context.Context {
	return context.WithValue(ctx, routeKey{}, route{server: n})
}

// Insist makes calls begin so many servers on from home, even if that one is suspect.
// It is for a caller that doubts an answer: the one fit server may be the liar, and
// only an order that health does not change is sure to reach all the others.
func (p *Pool) Insist(ctx context.Context, steps int) context.Context {
	p.routing.Lock()
	defer p.routing.Unlock()
	return InsistOn(ctx, p.home+steps)
}

// InsistOn is [Prefer] for a server that is to be asked first even if it is suspect.
func InsistOn(ctx context.Context, n int) context.Context {
	return context.WithValue(ctx, routeKey{}, route{server: uint64(n), insist: true})
}

// Pin makes calls with the returned context go once to server i and nowhere
// else. Streams must be pinned, since the pool cannot replay them.
func Pin(ctx context.Context, i int) context.Context {
	return context.WithValue(ctx, routeKey{}, route{server: uint64(i), pinned: true})
}

// Pinned reports whether calls with ctx go to only one server.
func Pinned(ctx context.Context) bool {
	r, _ := ctx.Value(routeKey{}).(route)
	return r.pinned
}

// PinnedTo reports whether calls with ctx go to server i and nowhere else.
func PinnedTo(ctx context.Context, i int) bool {
	r, _ := ctx.Value(routeKey{}).(route)
	return r.pinned && r.server == uint64(i)
}

type hasteKey struct{}

// Hasten makes calls with the returned context go to a second server as well once
// the first has taken d, even if it passes its probes. See [Call.Haste].
func Hasten(ctx context.Context, d time.Duration) context.Context {
	return context.WithValue(ctx, hasteKey{}, d)
}

type noteKey struct{}

// NoteServer makes one call with the returned context set *server to the server whose answer it returns.
func NoteServer(ctx context.Context, server *int) context.Context {
	return context.WithValue(ctx, noteKey{}, server)
}

func note(ctx context.Context, server int) {
	if noted, ok := ctx.Value(noteKey{}).(*int); ok {
		*noted = server
	}
}

// SetHome changes the server that is tried first.
func (p *Pool) SetHome(i int) {
	p.routing.Lock()
	defer p.routing.Unlock()
	p.home = i
}

// URL returns where server i is thought to be.
func (p *Pool) URL(i int) string {
	p.routing.Lock()
	defer p.routing.Unlock()
	return p.servers[i].URL
}

// Client returns the one that reaches server i, for other services at the same address.
func (p *Pool) Client(i int) *http.Client { return p.server(i).Client }

// SetURL records that server i has moved.
func (p *Pool) SetURL(i int, url string) {
	p.routing.Lock()
	defer p.routing.Unlock()
	if p.servers[i].URL != url {
		p.servers[i].URL = url
		p.dropProbe(i, time.Now()) // the old address may never answer
	}
}

// Order returns every server's number: the fit ones first, and within each kind
// in turn from the home server, or from the one that ctx prefers.
func (p *Pool) Order(ctx context.Context) []int { return p.Sort(p.inTurn(ctx)) }

// First returns the server that ctx prefers, or else the home server, whatever its health.
func (p *Pool) First(ctx context.Context) int { return p.inTurn(ctx)[0] }

func (p *Pool) inTurn(ctx context.Context) []int {
	if r, ok := ctx.Value(routeKey{}).(route); ok {
		return p.From(r.server)
	}
	p.routing.Lock()
	defer p.routing.Unlock()
	return p.From(uint64(p.home))
}

// Close drops idle connections.
func (p *Pool) Close() {
	for i := range p.servers {
		p.server(i).Client.CloseIdleConnections()
	}
}

func (p *Pool) server(i int) Server {
	p.routing.Lock()
	defer p.routing.Unlock()
	return p.servers[i]
}

// Do sends a unary request until some server gives an answer that is not "try
// again", or the request's context ends.
func (p *Pool) Do(request *http.Request) (response *http.Response, err error) {
	ctx := request.Context()
	r, _ := ctx.Value(routeKey{}).(route)
	if r.pinned {
		note(ctx, int(r.server))
		return p.send(int(r.server), request.Clone(ctx))
	}
	body, err := readAll(ctx, request.Body, request.ContentLength, rpc.MaxWorkSize)
	if err != nil {
		return nil, err
	}
	if _, bounded := ctx.Deadline(); !bounded {
		var cancel context.CancelFunc
		ctx, cancel = WhileMoving(ctx, maxWait)
		defer cancel()
	}
	// Attempts may outlast this call, after which the request is its caller's again.
	original, lastErr := request.Clone(ctx), errors.New("no answer")
	original.ContentLength = int64(len(body))
	original.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
	haste, _ := ctx.Value(hasteKey{}).(time.Duration)
	call := Call[*http.Response]{
		Peers: p.inTurn(ctx), Health: p.Health, Patience: p.hedgeAfter, Haste: haste, Insist: r.insist,
		Ask: func(ctx context.Context, i int) (*http.Response, error) {
			return p.attempt(i, original.Clone(ctx))
		},
		Weigh: func(server int, answer *http.Response, err error) Verdict {
			if err != nil {
				lastErr = err
				return Retry
			}
			response = answer
			note(ctx, server)
			return Done
		},
	}
	if len(body) > rpc.LargeBody {
		sending, done := context.WithCancel(ctx)
		defer done()
		upload, err := p.beginUpload(sending, body)
		if err != nil {
			return nil, err
		}
		call.Vouched = upload.vouchedUntil
		call.Ask = func(ctx context.Context, i int) (*http.Response, error) {
			return upload.sendTo(i, original.Clone(ctx))
		}
	}
	if err = Run(ctx, call); err != nil {
		if context.Cause(ctx) == context.DeadlineExceeded {
			err = context.DeadlineExceeded
		}
		return nil, fmt.Errorf("%w (last: %v)", err, lastErr)
	}
	return response, nil
}

// attempt reads the whole response, since a server can stall halfway through one.
func (p *Pool) attempt(i int, request *http.Request) (*http.Response, error) {
	request.Body = http.NoBody
	if request.ContentLength > 0 {
		request.Body, _ = request.GetBody()
	}
	response, err := p.send(i, request)
	if err != nil {
		return nil, err
	}
	answer, err := readAll(request.Context(), response.Body, response.ContentLength, rpc.MaxMessageSize)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusServiceUnavailable && !p.IsSuspect(i) {
		p.Check(i) // it may be cut off from its peers, and then all callers should leave it
	}
	// A refusal with no name is not our API's, but that of something in its way.
	blocked := response.StatusCode == http.StatusForbidden && !bytes.Contains(answer, []byte(proto.MessageName(&api.Refusal{})))
	if response.StatusCode >= 500 || response.StatusCode == http.StatusTooManyRequests || blocked {
		return nil, fmt.Errorf("%s: %s: %.200q", request.URL.Host, response.Status, answer)
	}
	response.Body = io.NopCloser(bytes.NewReader(answer))
	return response, nil
}

// send points a request, which it may change, at server i.
func (p *Pool) send(i int, request *http.Request) (*http.Response, error) {
	s := p.server(i)
	target, err := url.Parse(s.URL + request.URL.RequestURI())
	if err != nil {
		return nil, err
	}
	request.URL, request.Host, request.RequestURI = target, "", ""

	sent := time.Now()
	response, err := s.Client.Do(request)
	if err != nil && request.Context().Err() != nil {
		return nil, err
	}
	stretch := p.noteStrain(sent, err == nil)
	if err != nil {
		p.Suspect(i)
		return nil, err
	}
	response.Body = Moving(request.Context(), response.Body)
	if response.StatusCode != http.StatusServiceUnavailable {
		p.Heard(i)
	}
	if p.IsSuspect(i) {
		// A probe is lost, and not late, if a request that was sent well after it is answered.
		p.dropProbe(i, sent.Add(-LongestPause*stretch))
	}
	return response, nil
}

// readAll reads and closes a body, whose length may be unknown (negative). If the call
// is made for a request that this process serves, that request is charged.
func readAll(ctx context.Context, body io.ReadCloser, length int64, most int) ([]byte, error) {
	if body == nil {
		return nil, nil
	}
	defer body.Close()
	if length == 0 {
		length = -1 // a client's request says zero for unknown
	}
	return limit.ReadAll(ctx, body, length, most)
}
