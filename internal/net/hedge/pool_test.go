package hedge

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// fake is a server in simulated time. It answers with its name.
type fake struct {
	name   string
	status atomic.Int32
	paused atomic.Bool
	dead   atomic.Bool
	work   time.Duration
	queue  time.Duration // comes before every answer, a probe's too

	calls    atomic.Int32 // taken, and not probes
	requests atomic.Int32 // of any kind
}

func (f *fake) RoundTrip(r *http.Request) (*http.Response, error) {
	f.requests.Add(1)
	if f.dead.Load() {
		return nil, errors.New("connection refused")
	}
	var work time.Duration
	if r.URL.Path != "/probe" {
		f.calls.Add(1)
		work = f.work
	}
	if f.paused.Load() {
		work = time.Hour
	}
	select {
	case <-time.After(f.queue + work):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: int(f.status.Load()), ContentLength: -1, Body: io.NopCloser(strings.NewReader(f.name))}, nil
}

func newPool() (*Pool, []*fake) {
	var pool *Pool
	config := Config{HedgeAfter: 5 * time.Second, Probe: func(ctx context.Context) error {
		_, err := get(ctx, pool, "/probe")
		return err
	}}
	var fakes []*fake
	for i := range 3 {
		f := &fake{name: strconv.Itoa(i)}
		f.status.Store(http.StatusOK)
		fakes = append(fakes, f)
		config.Servers = append(config.Servers, Server{URL: "http://server" + f.name, Client: &http.Client{Transport: f}})
	}
	pool = New(config)
	return pool, fakes
}

func get(ctx context.Context, pool *Pool, path string) (string, error) {
	request, _ := http.NewRequestWithContext(ctx, "POST", BaseURL+path, strings.NewReader("body"))
	response, err := pool.Do(request)
	if err != nil {
		return "", err
	}
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestWhoAnswers(t *testing.T) {
	for _, test := range []struct {
		name   string
		harm   func(*fake)
		want   string
		within time.Duration
		calls  int32 // to the second server
	}{
		{"well", func(*fake) {}, "0", 0, 0},
		{"dead", func(f *fake) { f.dead.Store(true) }, "1", 0, 1},
		{"overloaded", func(f *fake) { f.status.Store(429) }, "1", 0, 1},
		{"refusing", func(f *fake) { f.status.Store(400) }, "0", 0, 0},
		{"paused", func(f *fake) { f.paused.Store(true) }, "1", silence + probeTimeout, 1},
		{"busy", func(f *fake) { f.work = 3 * time.Second }, "0", 3 * time.Second, 0},
		{"stalling", func(f *fake) { f.work = time.Hour }, "1", 5 * time.Second, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool, fakes := newPool()
				test.harm(fakes[0])
				start := time.Now()
				got, err := get(t.Context(), pool, "/call")
				if took := time.Since(start); err != nil || got != test.want || took > test.within {
					t.Errorf("got %q, %v after %v; want %q within %v", got, err, took, test.want, test.within)
				}
				if calls := fakes[1].calls.Load(); calls != test.calls {
					t.Errorf("the second server was called %d times, want %d", calls, test.calls)
				}
				time.Sleep(probeLife) // for probes to end
			})
		})
	}
}

func TestPausedServerIsAvoidedUntilItReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		ask := func() (answer string) {
			for range 5 {
				answer, _ = get(t.Context(), pool, "/call")
				time.Sleep(time.Second)
			}
			return answer
		}
		fakes[0].paused.Store(true)
		if got := ask(); got != "1" || fakes[0].calls.Load() != 1 {
			t.Errorf("server %s answered, and the paused one was called %d times", got, fakes[0].calls.Load())
		}
		fakes[0].paused.Store(false)
		if got := ask(); got != "0" {
			t.Errorf("server %s answered after the home server came back", got)
		}
	})
}

func TestOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		for _, f := range fakes {
			f.dead.Store(true)
		}
		if _, err := get(t.Context(), pool, "/call"); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "refused") {
			t.Errorf("a call with no deadline of its own ended with %v", err)
		}
		time.AfterFunc(10*time.Second, func() { fakes[2].dead.Store(false) })
		if got, err := get(t.Context(), pool, "/call"); got != "2" {
			t.Errorf("got %q, %v from a pool in which one server came back", got, err)
		}
	})
}

// Thousands of operators make this call at once, on the servers' own machine in the lab.
func TestAnOutageIsNotMadeWorse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		for _, f := range fakes {
			f.dead.Store(true)
		}
		get(t.Context(), pool, "/call")
		var requests int32
		for _, f := range fakes {
			requests += f.requests.Load()
		}
		if limit := int32(3 * maxWait / time.Second); requests > limit {
			t.Errorf("one call made %d requests in %v; want at most %d", requests, maxWait, limit)
		}
	})
}

func TestAWaitingCallGoesOnWhenAProbePasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		for _, f := range fakes {
			f.dead.Store(true)
		}
		const outage = 10 * time.Second
		time.AfterFunc(outage, func() {
			fakes[1].dead.Store(false)
			pool.Check(1)
		})
		start := time.Now()
		if got, err := get(t.Context(), pool, "/call"); got != "1" || time.Since(start) != outage {
			t.Errorf("got %q, %v after %v", got, err, time.Since(start))
		}
	})
}

// requestsOfOneCall counts what a call sends, before it gives up, to servers that
// refuse everything after a time.
func requestsOfOneCall(t *testing.T, queue time.Duration) (requests int32) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		probe := pool.probe
		pool.probe = func(ctx context.Context, i int) error { return errors.Join(probe(ctx, i), errors.New("no quorum")) }
		for i, f := range fakes {
			f.status.Store(http.StatusServiceUnavailable)
			f.queue = queue
			pool.Suspect(i)
		}
		get(t.Context(), pool, "/call")
		time.Sleep(probeLife)
		for _, f := range fakes {
			requests += f.requests.Load()
		}
	})
	return requests
}

func TestSwampedServersAreAskedLessOften(t *testing.T) {
	idle := requestsOfOneCall(t, time.Millisecond)
	for _, queue := range []time.Duration{280 * time.Millisecond, 400 * time.Millisecond, time.Second} {
		limit := idle / 2
		if queue < slowAnswer {
			limit = idle
		}
		if got := requestsOfOneCall(t, queue); got > limit {
			t.Errorf("servers that refuse after %v got %d requests, and idle ones %d; want at most %d", queue, got, idle, limit)
		}
	}
}

func TestServersThatWereSwampedAndDiedAreAskedOftenAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		for _, f := range fakes {
			f.status.Store(http.StatusServiceUnavailable)
			f.queue = time.Second
		}
		get(t.Context(), pool, "/call")
		for _, f := range fakes {
			f.dead.Store(true)
		}
		get(Pin(t.Context(), 0), pool, "/call")
		if wait := pool.Backoff(time.Second); wait > time.Second {
			t.Errorf("the wait is still %v", wait)
		}
		time.Sleep(probeLife)
	})
}

func TestAServerThatAnswersAProbeLateIsNotProbedMeanwhileAndIsTakenBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		const queue = 5 * time.Second
		fakes[0].queue = queue
		pool.Check(0)
		for began := time.Now(); time.Since(began) < queue; time.Sleep(100 * time.Millisecond) {
			if first := pool.Order(t.Context())[0]; time.Since(began) > probeTimeout && first == 0 {
				t.Fatalf("it is still first after %v", time.Since(began))
			}
		}
		synctest.Wait()
		if first, probes := pool.Order(t.Context())[0], fakes[0].requests.Load(); first != 0 || probes != 1 {
			t.Errorf("after %d probes, server %d is first", probes, first)
		}
	})
}

// A spare's call waits for half a minute, and a rush has a thousand spares.
func TestALongCallProbesLessAndLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		fakes[0].work = 4900 * time.Millisecond
		get(t.Context(), pool, "/call")
		if probes := fakes[0].requests.Load() - 1; probes == 0 || probes > 8 {
			t.Errorf("%d probes", probes)
		}
	})
}

func TestASwampedServerIsBorneWithButNotForGood(t *testing.T) {
	for _, test := range []struct {
		name   string
		warned bool
		harm   func(*fake)
		want   string
		within time.Duration
	}{
		{"slow, without warning", false, func(f *fake) { f.queue = 3 * time.Second }, "1", silence + probeTimeout},
		{"slow", true, func(f *fake) { f.queue = 3 * time.Second }, "0", 3 * time.Second},
		{"paused", true, func(f *fake) { f.paused.Store(true) }, "1", Memory},
		{"dead", true, func(f *fake) { f.dead.Store(true) }, "1", 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, fakes := newPool()
			test.harm(fakes[0])
			pool.Warn(test.warned)
			start := time.Now()
			if got, _ := get(t.Context(), pool, "/call"); got != test.want || time.Since(start) > test.within {
				t.Errorf("%s: got %q after %v; want %q within %v", test.name, got, time.Since(start), test.want, test.within)
			}
			time.Sleep(probeLife)
			if got := pool.Allow(time.Second); got != time.Second {
				t.Errorf("%s: long after the warning, a second is %v", test.name, got)
			}
		})
	}
}

// Thousands of callers that lose patience together, just when the servers are too swamped
// to say so, keep them swamped.
func TestSilenceAfterAWarningRenewsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		for _, f := range fakes {
			f.queue = 7 * time.Second
		}
		pool.Warn(true)
		get(t.Context(), pool, "/call")
		if got := pool.Allow(time.Second); got != maxStretch*time.Second {
			t.Errorf("after seven seconds of silence, a second is %v", got)
		}
		pool.Warn(false)
		if got := pool.Allow(time.Second); got != time.Second {
			t.Errorf("after good news, a second is %v", got)
		}
		time.Sleep(probeLife)
	})
}

func TestASwampedServerThatIsHeardIsNotProbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		for range 10 {
			pool.Warn(true)
			pool.Heard(0)
			time.Sleep(3 * time.Second)
			pool.Check(0)
		}
		synctest.Wait()
		if probes := fakes[0].requests.Load(); probes > 0 {
			t.Errorf("%d probes", probes)
		}
	})
}

// A gateway's backlog once waited a second after the ledger's return, for its turn to probe.
func TestOutWakesWaitingCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		if pool.Suspect(0); pool.Out() || fakes[0].requests.Load() > 0 {
			t.Error("a pool with fit servers is out")
		}
		for _, f := range fakes {
			f.dead.Store(true)
		}
		var answered atomic.Bool
		go func() {
			get(t.Context(), pool, "/call")
			answered.Store(true)
		}()
		time.Sleep(10 * time.Second)
		synctest.Wait()
		fakes[2].dead.Store(false)
		out := pool.Out()
		if synctest.Wait(); !out || !answered.Load() || pool.Out() {
			t.Errorf("out was %v, and the call answered %v", out, answered.Load())
		}
	})
}

// A probe that had gone into a void once hid its server's return for the rest of its life.
func TestALostProbeIsGivenUp(t *testing.T) {
	for name, sign := range map[string]func(context.Context, *Pool){
		"the server has moved":          func(_ context.Context, pool *Pool) { pool.SetURL(0, "http://elsewhere") },
		"the server answers later ones": func(ctx context.Context, pool *Pool) { get(Pin(ctx, 0), pool, "/call") },
	} {
		synctest.Test(t, func(t *testing.T) {
			pool, fakes := newPool()
			fakes[0].paused.Store(true)
			pool.Check(0)
			time.Sleep(2 * LongestPause)
			fakes[0].paused.Store(false)
			sign(t.Context(), pool)
			synctest.Wait()
			pool.Order(t.Context())
			if synctest.Wait(); pool.Down(0) == nil {
				t.Errorf("%s, and is still suspect", name)
			}
			time.Sleep(probeLife)
		})
	}
}

// A gateway whose one replica had ever failed took the ledger to be out from then on.
func TestALoneServerIsNeverOut(t *testing.T) {
	pool := New(Config{Servers: make([]Server, 1)})
	if pool.Suspect(0); pool.Out() {
		t.Error("it is out, and no probe will ever say otherwise")
	}
}

func TestACallerWhoInsistsReachesASuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		fakes[1].queue = 10 * time.Millisecond // so that no probe clears it meanwhile
		for ctx, want := range map[context.Context]string{Prefer(t.Context(), 1): "2", pool.Insist(t.Context(), 1): "1"} {
			pool.Suspect(1)
			if got, err := get(ctx, pool, "/work"); got != want {
				t.Errorf("server %q answered (%v), want %q", got, err, want)
			}
			time.Sleep(time.Second) // for this call's probe to end, or it would clear the next suspicion
		}
	})
}

func TestABlockedServerIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, fakes := newPool()
		fakes[0].status.Store(http.StatusForbidden)
		if name, err := get(t.Context(), pool, "/call"); name != "1" {
			t.Errorf("the answer is %q, %v", name, err)
		}
		// A refusal with a name is an answer.
		fakes[0].name = `{"details": [{"type": "quorumglass.v1.Refusal"}]}`
		if name, err := get(Prefer(t.Context(), 0), pool, "/call"); name != fakes[0].name {
			t.Errorf("the answer is %q, %v", name, err)
		}
	})
}

// A slowServer sends an answer of some size at so many bytes a second.
type slowServer struct{ size, rate int }

func (s slowServer) RoundTrip(r *http.Request) (*http.Response, error) {
	body, writer := io.Pipe()
	go func() {
		for sent := 0; sent < s.size && r.Context().Err() == nil; sent += s.rate {
			time.Sleep(time.Second)
			writer.Write(make([]byte, s.rate))
		}
		writer.CloseWithError(r.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: body}, nil
}

func TestACallEndsForBeingSlowAndNotForBeingLong(t *testing.T) {
	for _, test := range []struct {
		server slowServer
		takes  time.Duration
		err    error
	}{
		{slowServer{2_000_000, 10_000}, 200 * time.Second, nil},
		{slowServer{2_000_000, 1000}, maxWait, context.DeadlineExceeded},
		{slowServer{2_000_000, 2000}, longestCall, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			pool := New(Config{Servers: []Server{{URL: "http://server", Client: &http.Client{Transport: test.server}}}})
			began := time.Now()
			if _, err := get(t.Context(), pool, "/"); !errors.Is(err, test.err) || time.Since(began) != test.takes {
				t.Errorf("%+v: it ended after %v with %v", test.server, time.Since(began), err)
			}
			time.Sleep(time.Minute)
		})
	}
}
