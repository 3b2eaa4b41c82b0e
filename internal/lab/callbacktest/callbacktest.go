// Package callbacktest is an organiser's server that checks callbacks with the stock library.
package callbacktest

import (
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/quorumglass/quorumglass/internal/net/callback"
)

// Secret is one for tests that choose their own.
const Secret = "whsec_b25seSBmb3IgdGVzdHMsIGFuZCBubyBzZWNyZXQu"

// Lost is the answer that hangs up with no reply.
const Lost = 0

// A Receiver holds each call until its test answers it.
type Receiver struct {
	URL, Secret string

	t     testing.TB
	calls chan call
}

type call struct {
	header http.Header
	body   []byte
	status chan int
}

// Start listens on loopback until the test ends.
func Start(t testing.TB) *Receiver {
	calls, path := make(chan call), "/"+rand.Text()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/elsewhere" {
			t.Error("a redirect was followed")
			return
		}
		if r.URL.Path != path && r.Header.Get("webhook-id") == "" { // another test's browser may still be calling a server that had this port
			http.NotFound(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body) // a part would fail its signature
		c := call{r.Header, body, make(chan int, 1)}
		for offer := calls; ; offer = nil {
			select {
			case offer <- c:
				continue
			case <-r.Context().Done():
			case <-t.Context().Done():
			case status := <-c.status:
				if status != Lost {
					w.Header().Set("Location", "/elsewhere")
					w.WriteHeader(status)
					return
				}
			}
			panic(http.ErrAbortHandler)
		}
	}))
	t.Cleanup(server.Close)
	return &Receiver{server.URL + path, Secret, t, calls}
}

// Await checks the next call, and returns the function that answers it.
func (r *Receiver) Await(want callback.Ending) (answer func(status int)) {
	r.t.Helper()
	var c call
	select {
	case c = <-r.calls:
	case <-time.After(3 * time.Minute):
		r.t.Fatalf("no call came for %+v", want)
	}
	checker, err := webhooks.NewWebhook(r.Secret)
	if err == nil {
		err = checker.Verify(c.body, c.header)
	}
	var event struct {
		Type string
		Data callback.Ending
	}
	if err != nil || json.Unmarshal(c.body, &event) != nil || event.Type != "poll.ended" || event.Data != want || c.header.Get("webhook-id") != want.ID() {
		r.t.Fatalf("want %+v, and got %v %s: %v", want, c.header, c.body, err)
	}
	return func(status int) { c.status <- status }
}

// WantNone fails if a call comes within some time.
func (r *Receiver) WantNone(within time.Duration) {
	r.t.Helper()
	select {
	case c := <-r.calls:
		r.t.Fatalf("a call came: %s", c.body)
	case <-time.After(within):
	}
}
