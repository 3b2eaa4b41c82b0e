package browsertest

import (
	"bytes"
	"context"
	"io"
	"log"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// A wire stands between a client and the gateways. It records what passes, and can lose or
// change it. It is a proxy for all of them, and at its own address it stands in for one.
type wire struct {
	address string

	mu       sync.Mutex
	faults   map[string]fault
	marks    map[string][]byte
	requests []request
	received int
}

type request struct {
	method string // the last part of the path, such as "cast"
	whole  []byte
	body   []byte
}

// A fault returns the body of an answer, which it may fetch with forward.
type fault func(forward func() []byte) []byte

func loseRequest(func() []byte) []byte { panic(http.ErrAbortHandler) }

func loseReply(forward func() []byte) []byte {
	forward()
	panic(http.ErrAbortHandler)
}

func tamperWithJob(change func(*api.GetJobResponse)) fault {
	return func(forward func() []byte) []byte {
		response := new(api.GetJobResponse)
		if err := api.FromJSON(forward(), response); err != nil {
			panic(err)
		}
		change(response)
		return asJSON(response)
	}
}

func newWire(t testing.TB, gateway string) *wire {
	target, err := url.Parse(gateway)
	must(t, err)
	proxy := &httputil.ReverseProxy{FlushInterval: -1, Rewrite: func(r *httputil.ProxyRequest) {
		if r.In.URL.Host == "" {
			r.SetURL(target)
		}
	}}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	// The wire's own answer must not pass for a gateway's that is closed to other sites.
	proxy.ErrorHandler = func(out http.ResponseWriter, _ *http.Request, _ error) {
		out.Header().Set("Access-Control-Allow-Origin", "*")
		out.WriteHeader(http.StatusBadGateway)
	}
	w := &wire{faults: map[string]fault{}, marks: map[string][]byte{}}
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.URL.Host != "" && r.URL.Hostname() != target.Hostname() {
			panic(http.ErrAbortHandler) // the browser's own errands
		}
		spoil := w.admit(r)
		if spoil == nil {
			proxy.ServeHTTP(counting{out, w}, r)
			return
		}
		answer := httptest.NewRecorder()
		r.Header.Del("Accept-Encoding")
		forward := func() []byte {
			proxy.ServeHTTP(answer, r)
			return answer.Body.Bytes()
		}
		body := spoil(forward)
		maps.Copy(out.Header(), answer.Header())
		out.Header().Del("Content-Length")
		out.Header().Set("Access-Control-Allow-Origin", "*")
		out.WriteHeader(answer.Code)
		out.Write(body)
	}))
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	w.address = server.URL
	return w
}

type counting struct {
	http.ResponseWriter
	wire *wire
}

func (c counting) Unwrap() http.ResponseWriter { return c.ResponseWriter }

func (c counting) Write(data []byte) (int, error) {
	c.wire.mu.Lock()
	c.wire.received += len(data)
	c.wire.mu.Unlock()
	return c.ResponseWriter.Write(data)
}

// admit records a request, and returns its fault, if it has one.
func (w *wire) admit(r *http.Request) fault {
	whole, _ := httputil.DumpRequest(r, true)
	_, body, _ := bytes.Cut(whole, []byte("\r\n\r\n"))
	method := path.Base(r.URL.Path)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.requests = append(w.requests, request{method, whole, body})
	if r.Method == http.MethodOptions || !bytes.Contains(whole, w.marks[method]) {
		return nil
	}
	return w.faults[method]
}

// set applies a fault to a method from now on; nil mends it.
func (w *wire) set(method string, f fault) { w.setFor(method, nil, f) }

// setFor is set for just the requests that have a mark in them.
func (w *wire) setFor(method string, mark []byte, f fault) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.faults[method], w.marks[method] = f, mark
}

// withhold keeps a method's answers back until they are released.
func (w *wire) withhold(t testing.TB, method string) (release func()) {
	held, release := context.WithCancel(t.Context())
	w.set(method, func(forward func() []byte) []byte {
		<-held.Done()
		return forward()
	})
	return release
}

// sent returns the bodies of all calls of a method so far.
func (w *wire) sent(method string) (bodies []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.requests {
		if r.method == method {
			bodies = append(bodies, string(r.body))
		}
	}
	return bodies
}

// everythingSent returns all requests, with their addresses and headers.
func (w *wire) everythingSent() (all []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.requests {
		all = append(all, r.whole...)
	}
	return all
}

// methods lists what has been asked for so far.
func (w *wire) methods() (all []string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.requests {
		all = append(all, r.method)
	}
	return all
}

// bytesReceived counts the answers' bodies as they travel, compressed.
func (w *wire) bytesReceived() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.received
}

func asJSON(message proto.Message) []byte {
	text, _ := api.ToJSON(message, "")
	return text
}
