package limit

import (
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/siding"
)

// The server has no turn while the stub comes, so only the sorter can date it.
func TestAStubThatWaitsAsideIsUnreadAndKeepsItsDate(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	input := NewInput(&Queue{room: func() int { return 0 }})
	input.Stubs, input.idle = &siding.Rule{Path: "/stub", MaxBody: 100, IsMoot: func([]byte) bool { return false }}, func() bool { return false }
	type date struct {
		came     time.Time
		wasAside bool
	}
	dates := make(chan date, readsPerTurn)
	server := &http.Server{Protocols: protocols(true, true), ConnContext: WithConn, Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.ReadAll(r.Body)
		came, wasAside := Came(r)
		dates <- date{came, wasAside}
	})}
	go server.Serve(ListenWith(inner, NewBudget(10, 10), input))
	defer server.Close()
	clients := map[bool]*http.Client{}
	for _, isShared := range []bool{false, true} {
		clients[isShared] = &http.Client{Transport: &http.Transport{Protocols: protocols(!isShared, isShared)}}
		defer clients[isShared].CloseIdleConnections()
	}
	post := func(isShared bool, path string) {
		request, _ := http.NewRequest(http.MethodPost, "http://"+inner.Addr().String()+path, strings.NewReader("body"))
		request.Header.Set("Quorumglass-Set-Aside", "0")
		if response, err := clients[isShared].Do(request); err == nil {
			response.Body.Close()
		}
	}
	for isShared, path := range map[bool]string{false: "/stub", true: "/cast"} {
		sent := time.Now()
		post(isShared, path)
		if got := <-dates; got.wasAside || got.came.Before(sent.Add(-time.Second/50)) {
			t.Errorf("a request to %s that did not wait aside has %v, and was sent at %v", path, got, sent)
		}
	}

	for stalled := false; !stalled; time.Sleep(turnLasts) {
		input.queue.mu.Lock()
		stalled, input.queue.looking = !input.queue.looking, true
		input.queue.mu.Unlock()
	}
	time.Sleep(turnLasts)
	sent := time.Now()
	for range readsPerTurn {
		go post(true, "/stub")
	}
	for input.queue.Waiting() == 0 {
		time.Sleep(time.Millisecond)
	}
	waiting := time.Now()
	time.Sleep(10 * time.Millisecond)
	if aside, through := input.OldestAside(), input.Oldest(); aside.After(waiting) && through.After(waiting) {
		t.Errorf("the oldest bytes are said to be from %v and %v, though some have waited since %v", aside, through, waiting)
	}
	go input.queue.look()
	if got := <-dates; !got.wasAside || got.came.Before(sent) {
		t.Errorf("the stub has %v, and was sent at %v", got, sent)
	}
}
