package siding

// A real client and server of HTTP/2 speak through a sorter, on simulated time.

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const maxBody, window = 1000, 64 << 10

// A line is the server's end of one connection, and its listener.
type line struct {
	net.Conn
	sorter  *Sorter
	preface io.Reader
	// reading is held while the server is too busy to read.
	reading  chan struct{}
	accepted chan net.Conn
	held     atomic.Int64
	most     int64

	t      *testing.T
	client *http.Client
	mu     sync.Mutex
	served []string
	dates  map[string]time.Time
}

type dated struct{ io.Reader }

func (dated) Came() time.Time { return time.Now() }

func (l *line) Charge(bytes int) { l.held.Add(int64(bytes)) }
func (l *line) IsFull() bool     { return l.held.Load() >= l.most }

func (l *line) Read(buffer []byte) (int, error) {
	if n, _ := l.preface.Read(buffer); n > 0 {
		return n, nil
	}
	l.reading <- struct{}{}
	<-l.reading
	time.Sleep(time.Microsecond) // so that handlers run in the order of their requests
	n, _, err := l.sorter.Take(buffer)
	return n, err
}

// Write goes in pieces that end anywhere.
func (l *line) Write(data []byte) (int, error) {
	var out []byte
	for piece := range slices.Chunk(data, 1+rand.IntN(20)) {
		out = l.sorter.Relabel(out, piece)
	}
	_, err := l.Conn.Write(out)
	return len(data), err
}

func (l *line) Close() error {
	l.sorter.Close()
	return l.Conn.Close()
}

type listener struct {
	net.Listener
	accepted chan net.Conn
}

func (l listener) Close() error { close(l.accepted); return nil }

func (l listener) Accept() (net.Conn, error) {
	if conn, ok := <-l.accepted; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

// play serves one connection that echoes each body. A stub is moot if it begins with "counted".
func play(t *testing.T, story func(*line)) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		l := &line{Conn: near, t: t, preface: strings.NewReader(Preface), reading: make(chan struct{}, 1), accepted: make(chan net.Conn, 1), most: 1 << 30, dates: map[string]time.Time{}}
		l.sorter = New(Rule{Path: "/stub", MaxBody: maxBody, IsMoot: func(body []byte) bool { return bytes.HasPrefix(body, []byte("counted")) }}, l)
		go func() {
			io.ReadFull(near, make([]byte, len(Preface)))
			l.sorter.Sort(dated{near})
		}()
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		server := &http.Server{Protocols: &protocols, Handler: l, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerConnection: window, MaxReadFrameSize: leastFrame}}
		l.accepted <- l
		go server.Serve(listener{accepted: l.accepted})
		defer server.Close()
		var dialled atomic.Bool
		l.client = &http.Client{Transport: &http.Transport{Protocols: &protocols, MaxConnsPerHost: 1, DialContext: func(context.Context, string, string) (net.Conn, error) {
			if dialled.Swap(true) {
				t.Error("the connection has ended")
				return nil, net.ErrClosed
			}
			return far, nil
		}}}
		l.echo(t.Context(), "/cast", "first")
		story(l)
		l.echo(t.Context(), "/cast", "last")
		time.Sleep(time.Second)
		l.sorter.mu.Lock()
		defer l.sorter.mu.Unlock()
		if s := l.sorter; l.held.Load() != 0 || len(s.byClient)+len(s.byServer)+s.unfinished != 0 {
			t.Errorf("it is left with %d bytes, %d and %d streams, and %d unfinished", l.held.Load(), len(s.byClient), len(s.byServer), s.unfinished)
		}
	})
}

func (l *line) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/refuse" {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	body, _ := io.ReadAll(r.Body)
	l.mu.Lock()
	l.served = append(l.served, string(body))
	if came, wasAside := l.sorter.Came(r); wasAside {
		l.dates[string(body)] = came
	}
	l.mu.Unlock()
	w.Header().Set("Long", r.Header.Get("Long"))
	w.Write(body)
}

// echo fails the test unless a request gets its own answer, or is hung up on.
func (l *line) echo(ctx context.Context, path, body string, headers ...string) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://gateway"+path+"?ticket=t", strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	response, err := l.client.Do(request)
	var answer []byte
	if err == nil {
		defer response.Body.Close()
		answer, err = io.ReadAll(response.Body)
	}
	if ctx.Err() == nil && (err != nil || (path != "/refuse" && (string(answer) != body || response.Header.Get("Long") != request.Header.Get("Long")))) {
		l.t.Errorf("%.20q to %s got %.20q, %v", body, path, answer, err)
	}
}

// whileBusy has the server read nothing until some requests have been sent, a second apart.
func (l *line) whileBusy(requests ...func()) {
	var all sync.WaitGroup
	time.Sleep(time.Second)
	l.reading <- struct{}{}
	all.Go(func() { l.echo(l.t.Context(), "/cast", "ahead") }) // the server was waiting for this one
	for _, request := range requests {
		time.Sleep(time.Second)
		all.Go(request)
	}
	time.Sleep(time.Minute)
	<-l.reading
	all.Wait()
}

func (l *line) post(path, body string, headers ...string) func() {
	return func() { l.echo(l.t.Context(), path, body, headers...) }
}

func (l *line) hangUpOn(body string) func() {
	return func() {
		ctx, cancel := context.WithTimeout(l.t.Context(), time.Millisecond)
		defer cancel()
		l.echo(ctx, "/stub", body)
	}
}

func (l *line) wantServed(bodies ...string) {
	l.t.Helper()
	time.Sleep(time.Second)
	if got := l.served[2:]; !slices.Equal(got, bodies) {
		l.t.Errorf("the server had %.12q, want %.12q", got, bodies)
	}
}

func TestUploadsPassStubsButNotForEver(t *testing.T) {
	play(t, func(l *line) {
		l.echo(l.t.Context(), "/stub", "stub")
		l.served = l.served[1:]
		l.whileBusy(l.post("/stub", "s1"), l.post("/stub", "s2"), l.post("/stub", "s3"),
			l.post("/cast", "u1"), l.post("/cast", "u2"), l.post("/cast", "u3"), l.post("/cast", "u4"))
		l.wantServed("u1", "s1", "u2", "u3", "s2", "u4", "s3")
	})
}

func TestOnlyAStubThatWaitedHasADateAndNoClientCanGiveOne(t *testing.T) {
	play(t, func(l *line) {
		began := time.Now()
		l.whileBusy(l.post("/stub", "stub", cameHeader, "-5"), l.post("/cast", "upload", cameHeader, "-5"), l.post("/stub", strings.Repeat("x", maxBody+1), cameHeader, "-5"))
		if len(l.dates) != 1 || !l.dates["stub"].Equal(began.Add(2*time.Second)) {
			l.t.Errorf("the dates are %v, and the stub came 2 s after %v", l.dates, began)
		}
	})
}

// One whose voter is not counted may have been replaced by a later one, after the close.
func TestAStubIsDroppedOnlyIfItIsMootAndHungUpOn(t *testing.T) {
	play(t, func(l *line) {
		l.whileBusy(l.hangUpOn("counted, and gone"), l.hangUpOn("left"), l.post("/stub", "counted, and waiting"))
		l.wantServed("left", "counted, and waiting")
	})
}

func TestWhatIsDroppedLeavesTheClientItsWindow(t *testing.T) {
	play(t, func(l *line) {
		for range 10 {
			l.whileBusy(slices.Repeat([]func(){l.hangUpOn("counted" + strings.Repeat(".", 900))}, 30)...)
		}
		if l.echo(l.t.Context(), "/cast", strings.Repeat("x", 4*window)); len(l.served) != 12 {
			l.t.Errorf("%d requests were served", len(l.served))
		}
	})
}

func TestAMemoryThatIsFullStopsTheReading(t *testing.T) {
	play(t, func(l *line) {
		l.sorter.mu.Lock()
		l.most = 4 * maxBody
		l.sorter.mu.Unlock()
		l.reading <- struct{}{}
		var all sync.WaitGroup
		all.Go(l.post("/stub", strings.Repeat("x", maxBody)))
		for range 20 {
			synctest.Wait()
			if l.IsFull() {
				break
			}
			all.Go(l.post("/stub", strings.Repeat("x", maxBody)))
		}
		before := l.held.Load()
		all.Go(l.post("/stub", "more"))
		if synctest.Wait(); l.held.Load() != before {
			l.t.Errorf("it holds %d bytes, and was full at %d", l.held.Load(), before)
		}
		<-l.reading
		all.Wait()
	})
}

func TestEveryRequestOfAMixedCrowdGetsItsOwnAnswer(t *testing.T) {
	play(t, func(l *line) {
		var all sync.WaitGroup
		for client := range 40 {
			all.Go(func() {
				dice := rand.New(rand.NewPCG(1, uint64(client)))
				for i := range 50 {
					ctx, cancel := context.WithCancel(l.t.Context())
					if dice.IntN(3) == 0 {
						go cancel()
					}
					body := []string{"", "counted"}[dice.IntN(2)] + fmt.Sprint(client, " ", i, strings.Repeat(".", []int{0, 500, 2000, 20_000}[dice.IntN(4)]))
					l.echo(ctx, []string{"/stub", "/stub", "/cast", "/refuse"}[dice.IntN(4)], body, "Long", strings.Repeat("#", []int{0, 127, 300, 20_000}[dice.IntN(4)]))
					cancel()
				}
			})
		}
		all.Wait()
	})
}

func TestAFloodOfFramesThatAreDroppedFillsTheMemoryToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flood := appendHeaders(nil, []byte("\x82"), endsStream)
		for range 100_000 {
			flood = appendFrame(flood, typeReset, 0, make([]byte, 4))
		}
		for rest := flood; len(rest) > 0; rest = rest.rest() {
			rest.label(1)
		}
		s, sent := New(Rule{}, &line{most: 1 << 16}), bytes.NewReader(flood)
		defer s.Close()
		go s.Sort(dated{sent})
		if synctest.Wait(); sent.Len() < len(flood)*9/10 {
			t.Errorf("only %d of %d bytes are left, though the server has read none", sent.Len(), len(flood))
		}
	})
}

// FuzzSort has no server. Whatever a client sends, what comes out is whole frames on streams that rise.
func FuzzSort(f *testing.F) {
	stub := appendFrame(appendHeaders(nil, []byte("\x83\x04\x05/stub"), 0), typeData, endsStream, []byte("counted"))
	stub = appendFrame(stub, typeReset, 0, make([]byte, 4))
	for rest := stub; len(rest) > 0; rest = rest.rest() {
		rest.label(1)
	}
	for cut := range stub {
		f.Add([]byte(stub[:cut+1]))
		f.Add([]byte(slices.Concat(stub[:cut], frame{stub[cut] ^ isPadded}, stub[cut+1:], stub)))
	}
	f.Fuzz(func(t *testing.T, sent []byte) {
		s := New(Rule{Path: "/stub", MaxBody: 10, IsMoot: func(body []byte) bool { return len(body)%2 == 1 }}, &line{most: 1 << 40})
		s.Sort(dated{bytes.NewReader(sent)})
		var out frame
		for buffer, n := make([]byte, 100), 1; n > 0; out = append(out, buffer[:n]...) {
			n, _, _ = s.Take(buffer)
		}
		for last := uint32(neverOpened); len(out) > 0; out = out.rest() {
			if out.kind() == typeHeaders && out.stream() > last+2 {
				t.Fatalf("stream %d follows %d", out.stream(), last)
			} else if out.kind() == typeHeaders {
				last = max(last, out.stream())
			}
		}
	})
}
