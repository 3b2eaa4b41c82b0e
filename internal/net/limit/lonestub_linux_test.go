package limit

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/siding"
)

// A proxy sends each request on a connection of its own, to a process in which only the test gives turns.
type proxy struct {
	*testing.T
	input    *Input
	listener net.Listener
	// read has what the server could read of each connection's request.
	read chan arrival
}

type arrival struct {
	request string
	came    time.Time
}

func newProxy(t *testing.T, places int) *proxy {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	input := NewInput(&Queue{room: func() int { return 0 }, looking: true})
	input.Proxied, input.idle = true, func() bool { return false }
	input.Stubs = &siding.Rule{Path: "/stub", IsMoot: func(body []byte) bool { return string(body) != "waiting" }}
	t.Cleanup(func() { inner.Close(); go input.queue.look() })
	return &proxy{t, input, ListenWith(inner, NewBudget(places, places), input), make(chan arrival, places)}
}

func posting(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

// send returns both ends of the connection, once the request waits for its turn or has been turned away.
func (p *proxy) send(request string) (net.Conn, *Conn) {
	caller, err := net.Dial("tcp", p.listener.Addr().String())
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { caller.Close() })
	io.WriteString(caller, request)
	conn, err := p.listener.Accept()
	if err != nil {
		p.Fatal(err)
	}
	p.Cleanup(func() { conn.Close() })
	before := p.input.queue.Waiting() + len(p.read)
	go func() {
		first := make([]byte, len(request))
		n, _ := conn.Read(first)
		p.read <- arrival{string(first[:n]), conn.(*Conn).Came()}
	}()
	waitUntil(p.T, "it is seen", func() bool { return p.input.queue.Waiting()+len(p.read) > before })
	return caller, conn.(*Conn)
}

func (p *proxy) next() arrival {
	p.input.queue.mu.Lock()
	p.input.queue.call(1)
	p.input.queue.mu.Unlock()
	return <-p.read
}

func TestUploadsPassStubsThatHaveConnectionsOfTheirOwn(t *testing.T) {
	p := newProxy(t, 100)
	for range 3 {
		p.send(posting("/stub?ticket=a", "waiting"))
	}
	sent := time.Now()
	if p.input.Oldest().Before(sent) || p.input.OldestAside().After(sent) {
		t.Errorf("the stubs had come by %v. The oldest request is dated %v, and the oldest stub %v", sent, p.input.Oldest(), p.input.OldestAside())
	}
	for range turnsPassing + 1 {
		p.send(posting("/cast", "ballot"))
	}
	var order string
	for range turnsPassing + 4 {
		got := p.next()
		if order += got.request[6:7]; strings.Contains(got.request, "/stub") && got.came.After(sent) {
			t.Errorf("a stub is dated %v late", got.came.Sub(sent))
		}
	}
	if want := strings.Repeat("c", turnsPassing) + "scss"; order != want {
		t.Errorf("the requests were read as %q; want %q", order, want)
	}
}

func TestALoneStubIsDroppedOnlyIfItIsMootAndWasHungUpOn(t *testing.T) {
	for _, test := range []struct {
		request            string
		hangsUp, isDropped bool
	}{
		{posting("/stub", "counted"), true, true},
		{posting("/stub", "counted"), false, false},
		{posting("/stub", "waiting"), true, false},
		{strings.TrimSuffix(posting("/stub", "waiting"), "ing"), true, false},
		{posting("/stubborn", "counted"), true, false},
	} {
		p := newProxy(t, 100)
		if caller, conn := p.send(test.request); test.hangsUp {
			caller.Close()
			waitUntil(t, "it has hung up", func() bool { return hasHungUp(conn.Conn) })
		}
		if got := p.next(); (got.request == "") != test.isDropped {
			t.Errorf("%+v: %q was read", test, got.request)
		}
	}
}

func TestAProxysStubsLeavePlacesForItsUploads(t *testing.T) {
	const places = 8
	p := newProxy(t, places)
	for len(p.read) == 0 {
		p.send(posting("/stub", "waiting"))
	}
	if _, turnedAway := p.input.TakeDelay(time.Second); !turnedAway || (<-p.read).request != "" {
		t.Error("a stub that has no place is not reported, or is read")
	}
	if p.send(posting("/cast", "ballot")); !strings.Contains(p.next().request, "/cast") {
		t.Error("the upload is not next")
	}
}

func TestAProxyMayOpenConnectionsAtAnyRate(t *testing.T) {
	p := newProxy(t, 100)
	p.listener.(*listener).handshakes = NewRate(1e-9, 1)
	time.AfterFunc(time.Minute, func() { p.listener.Close() })
	for range 5 {
		p.send(posting("/cast", "ballot"))
	}
}
