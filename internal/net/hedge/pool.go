// Package hedge makes several equivalent servers look like one that does not
// fail. It works beneath Connect, on whole HTTP requests, so every call of our
// API gets the same treatment: each is safe to send more than once.
//
// A timeout cannot tell a paused server from one that is busy checking a proof.
// So when an answer is late the pool probes the server, and only if the probe
// also goes unanswered does it try another, without giving up on the first.
package hedge

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"
)

// BaseURL is what to give Connect clients that use a Pool.
const BaseURL = "http://pool"

const (
	// patience is how long a server may be silent before it is probed.
	patience = 250 * time.Millisecond
	// maxPatience is what that grows to while a call waits on a server that does answer probes.
	maxPatience = 1500 * time.Millisecond
	// A server is suspect once a probe has gone unanswered for probeTimeout. The
	// probe stays out for probeLife, and no other is sent meanwhile: to a server that
	// is swamped, that would be more to do and no sooner done.
	probeTimeout = 600 * time.Millisecond
	probeLife    = 8 * time.Second
	// A probe is taken for lost, and not late, if its server answers a request that
	// was sent lostAfter later.
	lostAfter = time.Second
	// reprobeAfter spaces the probes that let suspect servers back in, one at a time.
	reprobeAfter = 500 * time.Millisecond
	// outSpacing spaces those of Out, which each of a gateway's hundreds of watches may call.
	outSpacing = 100 * time.Millisecond
)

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

// Pool is a connect.HTTPClient. It is safe for concurrent use, and runs no
// goroutine while idle.
type Pool struct {
	probe      func(context.Context) error
	hedgeAfter time.Duration

	mu      sync.Mutex
	home    int
	servers []*server
	// back is closed, and replaced, whenever a suspect server passes a probe.
	back chan struct{}
	// reprobed is when a suspect was last probed.
	reprobed time.Time
	strain   strain
}

type server struct {
	Server
	heard   time.Time
	probed  time.Time
	probing bool
	giveUp  context.CancelFunc // ends the latest probe
	suspect bool
	// down is closed when the server becomes suspect, and replaced when it recovers.
	down chan struct{}
}

// New returns a pool of at least one server.
func New(config Config) *Pool {
	p := &Pool{probe: config.Probe, hedgeAfter: config.HedgeAfter, home: config.Home, back: make(chan struct{})}
	for _, s := range config.Servers {
		p.servers = append(p.servers, &server{Server: s, giveUp: func() {}, down: make(chan struct{})})
	}
	return p
}

type routeKey struct{}

type route struct {
	server int
	pinned bool
	probe  bool
}

// Prefer makes calls with the returned context begin at server n, counted
// modulo the size of the pool.
func Prefer(ctx context.Context, n uint64) context.Context {
	return context.WithValue(ctx, routeKey{}, route{server: int(n % (1 << 31))})
}

// Pin makes calls with the returned context go once to server i and nowhere
// else. Streams must be pinned, since the pool cannot replay them.
func Pin(ctx context.Context, i int) context.Context {
	return context.WithValue(ctx, routeKey{}, route{server: i, pinned: true})
}

// Len returns the number of servers.
func (p *Pool) Len() int { return len(p.servers) }

// SetHome changes the server that is tried first.
func (p *Pool) SetHome(i int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.home = i
}

// SetURL records that server i has moved.
func (p *Pool) SetURL(i int, url string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if s := p.servers[i]; s.URL != url {
		s.URL = url
		s.giveUp() // the old address may never answer
	}
}

// Order returns every server's number: the fit ones first, and within each kind
// in turn from the home server, or from the one that ctx prefers.
func (p *Pool) Order(ctx context.Context) []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	first := p.home
	if r, ok := ctx.Value(routeKey{}).(route); ok {
		first = r.server
	}
	var fit, suspect []int
	for offset := range p.servers {
		if i := (first + offset) % len(p.servers); p.servers[i].suspect {
			suspect = append(suspect, i)
		} else {
			fit = append(fit, i)
		}
	}
	unprobed := slices.DeleteFunc(slices.Clone(suspect), func(i int) bool { return p.servers[i].probing })
	if len(unprobed) > 0 && time.Since(p.reprobed) > reprobeAfter*p.strain.stretch() {
		p.reprobed = time.Now()
		p.startProbe(slices.MinFunc(unprobed, func(a, b int) int { return p.servers[a].probed.Compare(p.servers[b].probed) }))
	}
	return append(fit, suspect...)
}

// Suspect sends server i to the back of the line until it passes a probe.
func (p *Pool) Suspect(i int) { p.judge(i, false) }

// Down returns a channel that is closed when server i next becomes suspect. It
// is nil if the server is suspect now: whoever uses it anyway knows that.
func (p *Pool) Down(i int) <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.servers[i].suspect {
		return nil
	}
	return p.servers[i].down
}

// Back returns a channel that is closed when a suspect server next passes a probe.
func (p *Pool) Back() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.back
}

// Close drops idle connections.
func (p *Pool) Close() {
	for _, s := range p.servers {
		s.Client.CloseIdleConnections()
	}
}

func (p *Pool) judge(i int, fit bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch s := p.servers[i]; {
	case fit && s.suspect:
		s.suspect, s.down = false, make(chan struct{})
		close(p.back)
		p.back = make(chan struct{})
	case !fit && !s.suspect:
		s.suspect = true
		close(s.down)
	}
}

// Check probes server i in the background, unless it has answered lately. Calls
// do this when they are kept waiting; ask for it when waiting would cost too much.
func (p *Pool) Check(i int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.servers[i].heard) >= patience*p.strain.leniency() {
		p.startProbe(i)
	}
}

// Out reports whether every server is suspect, and if so probes them all, so that
// calls go on as soon as one is back. It is only for callers that are few. A lone
// server is never probed, so nothing is known of it and it is never out.
func (p *Pool) Out() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.servers) == 1 || slices.ContainsFunc(p.servers, func(s *server) bool { return !s.suspect }) {
		return false
	}
	for i, s := range p.servers {
		if time.Since(s.probed) >= outSpacing {
			p.startProbe(i)
		}
	}
	return true
}

// startProbe needs p.mu held.
func (p *Pool) startProbe(i int) {
	s := p.servers[i]
	if s.probing || len(p.servers) == 1 {
		return
	}
	ctx := context.WithValue(context.Background(), routeKey{}, route{server: i, pinned: true, probe: true})
	ctx, cancel := context.WithTimeout(ctx, probeLife)
	s.probing, s.probed, s.giveUp = true, time.Now(), cancel
	timeout := probeTimeout * p.strain.leniency()
	go func() {
		var timer sync.WaitGroup
		timer.Go(func() { Expire(ctx, timeout, func() { p.Suspect(i) }) })
		err := p.probe(ctx)
		cancel()
		timer.Wait() // so that the answer has the last word
		p.judge(i, err == nil)
		p.mu.Lock()
		defer p.mu.Unlock()
		s.probing = false
	}()
}

// Expire calls expired after d, unless ctx ends first. It waits in short steps, so
// that time in which this process was paused or starved counts for little: the
// answer may well have come meanwhile, and the server is not to blame.
func Expire(ctx context.Context, d time.Duration, expired func()) {
	const step = 50 * time.Millisecond
	for ; d > 0; d -= step {
		select {
		case <-ctx.Done():
			return
		case <-time.After(min(d, step)):
		}
	}
	expired()
}
