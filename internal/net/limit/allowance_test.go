package limit

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A site serves an allowance over connections in memory. A request's query is the size of its reply.
type site struct {
	*Allowance
	conns       chan net.Conn
	connections *Budget
	serving     atomic.Int64
}

func (s *site) Addr() net.Addr { return new(net.TCPAddr) }
func (s *site) Close() error   { close(s.conns); return nil }

func (s *site) Accept() (net.Conn, error) {
	if conn, ok := <-s.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

type connFrom struct {
	net.Conn
	from int
}

func (c connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: at(c.from).address.Addr().AsSlice()} }

func protocols(h1, h2 bool) *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP1(h1)
	p.SetUnencryptedHTTP2(h2)
	return p
}

func newSite(t *testing.T, memory int) *site {
	s := &site{Allowance: &Allowance{Name: "tests", Memory: NewBudget(memory, memory)}, conns: make(chan net.Conn), connections: NewBudget(5000, 5000)}
	route := Route{MaxBody: 8 << 20, Serve: func(w http.ResponseWriter, r *http.Request, _ []byte) {
		size, _ := strconv.Atoi(r.URL.RawQuery)
		w.Write(make([]byte, size))
	}}
	server := &http.Server{ConnContext: WithConn, Protocols: protocols(true, true), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		s.serving.Add(1)
		defer s.serving.Add(-1)
		s.Serve(w, r, Remote(r.RemoteAddr), route)
	})}
	go server.Serve(Listen(s, s.connections))
	t.Cleanup(func() { server.Close() })
	return s
}

// client reads at most a byte of each reply unless it is asked to.
func (s *site) client(from int, h2 bool) *http.Client {
	dial := func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		s.conns <- connFrom{far, from}
		return near, nil
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, Protocols: protocols(!h2, h2), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 10}}}
}

func post(ctx context.Context, client *http.Client, body io.Reader, declared, reply int) (*http.Response, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, "http://site/?"+strconv.Itoa(reply), body)
	request.ContentLength = int64(declared)
	return client.Do(request)
}

func (s *site) wantServed(t *testing.T, h2 bool, size, reply int) {
	t.Helper()
	response, err := post(t.Context(), s.client(1000, h2), bytes.NewReader(make([]byte, size)), size, reply)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK || len(got) != reply {
		t.Errorf("an honest request of %d bytes got status %d and %d of %d bytes (%v)", size, response.StatusCode, len(got), reply, err)
	}
}

func bothProtocols(t *testing.T, test func(t *testing.T, h2 bool)) {
	for name, h2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, h2) }) })
	}
}

func (s *site) wantEmptyAfterDeadlines(t *testing.T) {
	t.Helper()
	time.Sleep(2*transferTime + time.Second) // a refusal has its own
	if s.Memory.Used() != 0 || s.serving.Load() != 0 {
		t.Errorf("after every deadline, %d requests hold %d bytes", s.serving.Load(), s.Memory.Used())
	}
}

func TestUnreadRepliesAreBoundedAndLeaveRoom(t *testing.T) {
	bothProtocols(t, func(t *testing.T, h2 bool) {
		const memory, reply = 4 << 20, 100 << 10
		s := newSite(t, memory)
		for from := range 20 {
			client := s.client(from, h2)
			for range 10 {
				post(t.Context(), client, nil, 0, reply)
			}
		}
		synctest.Wait()
		if serving := s.serving.Load(); s.Refused() == 0 || serving == 0 || serving > memory/reply {
			t.Errorf("%d replies are held, and %d were refused", serving, s.Refused())
		}
		s.wantServed(t, h2, 100, reply)
		time.Sleep(stale)
		s.wantServed(t, h2, 100, memory/4)
		s.wantEmptyAfterDeadlines(t)
	})
}

func TestAReplyEndsForBeingSlowAndNotForBeingLong(t *testing.T) {
	bothProtocols(t, func(t *testing.T, h2 bool) {
		s := newSite(t, 16<<20)
		for bytesASecond, arrives := range map[int64]bool{2000: true, 500: false} {
			response, err := post(t.Context(), s.client(1, h2), nil, 0, 1<<20)
			for err == nil {
				time.Sleep(time.Second)
				_, err = io.CopyN(io.Discard, response.Body, bytesASecond)
			}
			if (err == io.EOF) != arrives {
				t.Errorf("at %d bytes a second: %v", bytesASecond, err)
			}
		}
	})
}

// A slowBody gives so many bytes each second, for ever.
type slowBody int

func (b slowBody) Read(p []byte) (int, error) {
	n := min(len(p), int(b))
	time.Sleep(time.Duration(n) * time.Second / time.Duration(b))
	return n, nil
}

func TestABodyEndsForBeingSlowAndNotForBeingLong(t *testing.T) {
	bothProtocols(t, func(t *testing.T, h2 bool) {
		const size = 1 << 20
		s := newSite(t, 16<<20)
		for body, arrives := range map[slowBody]bool{2000: true, 500: false} {
			response, err := post(t.Context(), s.client(1, h2), io.LimitReader(body, size), size, 0)
			if (err == nil && response.StatusCode == http.StatusOK) != arrives {
				t.Errorf("at %d bytes a second: %v, %v", body, response, err)
			}
		}
		s.wantEmptyAfterDeadlines(t)
	})
}

func TestStalledBodiesLeaveRoom(t *testing.T) {
	bothProtocols(t, func(t *testing.T, h2 bool) {
		const share, dealing = 100 << 10, 500 << 10
		s := newSite(t, 16<<20)
		never, end := io.Pipe()
		defer end.Close()
		for from := range 5 {
			client := s.client(from, h2)
			for range 40 {
				go post(t.Context(), client, io.MultiReader(bytes.NewReader(make([]byte, share)), never), share+1, 0)
				go post(t.Context(), client, io.NopCloser(never), 4<<20, 0)
				synctest.Wait()
			}
		}
		began := time.Now()
		s.wantServed(t, h2, share, 1)
		s.wantServed(t, h2, dealing, 1)
		if s.Refused() == 0 || time.Since(began) > 0 {
			t.Errorf("%d were refused, and the honest waited %v", s.Refused(), time.Since(began))
		}
		s.wantEmptyAfterDeadlines(t)
	})
}

func TestARefusalNamesItsLimitAndATime(t *testing.T) {
	bothProtocols(t, func(t *testing.T, h2 bool) {
		s := newSite(t, 16<<20)
		s.Rate = NewRate(100<<10, 100<<10)
		s.wantServed(t, h2, 0, 1<<20)
		response, err := post(t.Context(), s.client(1000, h2), nil, 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") != "6" || !strings.Contains(string(body), "the rate for tests; try again in 6 s") {
			t.Errorf("got %s, %v, %s", response.Status, response.Header, body)
		}
		time.Sleep(6 * time.Second)
		s.wantServed(t, h2, 0, 1)
	})
}

// trickle is a body that arrives over a network.
type trickle struct{ left int }

func (t *trickle) Read(p []byte) (int, error) {
	if t.left == 0 {
		return 0, io.EOF
	}
	time.Sleep(time.Millisecond)
	n := min(len(p), t.left, 32<<10)
	t.left -= n
	return n, nil
}

// Equal requests must not evict each other when they are nearly in, or none would ever be.
func TestABurstFarBeyondTheBudgetDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dealing, burst, room = 500 << 10, 300, 40
		a := &Allowance{Memory: NewBudget(room*dealing, room*dealing)}
		route := Route{MaxBody: dealing, Serve: func(http.ResponseWriter, *http.Request, []byte) {}}
		var sending sync.WaitGroup
		began := time.Now()
		for from := range burst {
			sending.Go(func() {
				for {
					w, r := httptest.NewRecorder(), httptest.NewRequest("POST", "/", &trickle{dealing})
					r.ContentLength = dealing
					a.Serve(w, r, at(from), route)
					if w.Code == http.StatusOK {
						return
					}
					time.Sleep(time.Second - time.Since(began)%time.Second) // at worst all come back together
				}
			})
		}
		sending.Wait()
		if rounds := int(time.Since(began) / time.Second); rounds > 2*burst/room {
			t.Errorf("it took %d rounds", rounds)
		}
	})
}

func TestIdleConnectionsGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSite(t, 1<<20)
		s.connections.size = 50
		var closed atomic.Int64
		for i := range 500 {
			near, far := net.Pipe()
			s.conns <- connFrom{far, i % 20}
			go func() {
				near.Read(make([]byte, 1))
				closed.Add(1)
			}()
		}
		synctest.Wait()
		if closed.Load() != 450 {
			t.Errorf("%d of 500 connections were closed, with room for 50", closed.Load())
		}
		s.wantServed(t, false, 1, 1)
	})
}

func FuzzReadAll(f *testing.F) {
	f.Add([]byte("abc"), int64(3), true)
	f.Add(make([]byte, 3000), int64(-1), false)
	f.Fuzz(func(t *testing.T, body []byte, declared int64, believe bool) {
		const most = 2500
		charged := 0
		got, err := readAll(bytes.NewReader(body), declared, most, believe, func(bytes int) error { charged += bytes; return nil })
		want := body
		if declared >= 0 {
			want = body[:min(declared, int64(len(body)))]
		}
		fits := len(want) <= most && declared <= int64(len(body))
		if (err == nil) != fits || (fits && !bytes.Equal(got, want)) || charged < cap(got) || (!believe && charged > max(2*len(body), 1<<10)) {
			t.Errorf("got %d of %d bytes for a charge of %d (%v)", len(got), len(body), charged, err)
		}
	})
}

// On such a connection not even the end of a stream can be written, so evicting a request does not end it.
func TestAConnectionThatReadsNothingCannotPileUpRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const connections, each, room = 20, 200, 10
		s := newSite(t, room*PerRequest)
		for from := range connections {
			var frames []byte
			for stream := range uint32(each) {
				frames = binary.BigEndian.AppendUint32(append(frames, 0, 0, 7, 1, 5), 2*stream+1)
				frames = append(frames, 0x82, 0x86, 0x04, 3, '/', '?', '1') // GET http /?1
			}
			near, far := net.Pipe()
			defer near.Close()
			s.conns <- connFrom{far, from}
			io.WriteString(near, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")
			synctest.Wait() // for the server to be stuck on its settings
			near.Write(frames)
		}
		synctest.Wait()
		piled := s.serving.Load()
		time.Sleep(2 * stale)
		if left := s.serving.Load(); piled != connections*each || left > room+maxRefusing {
			t.Errorf("%d requests piled up, and %d are left", piled, left)
		}
	})
}

func TestARequestThatWaitsAtAStoppingServerIsToldUnavailable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Allowance{Memory: NewBudget(1<<20, 1<<20), Queue: &Queue{room: func() int { return 0 }}}
		ctx, stop := context.WithCancel(t.Context())
		w := httptest.NewRecorder()
		go a.Serve(w, httptest.NewRequestWithContext(ctx, "POST", "/", nil), at(1), Route{})
		synctest.Wait()
		stop()
		time.Sleep(2 * lookEvery)
		synctest.Wait()
		if w.Code != http.StatusServiceUnavailable || a.Memory.Used() != 0 {
			t.Errorf("got status %d, and %d bytes are held", w.Code, a.Memory.Used())
		}
	})
}
