package rpc

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

// The server sends a report on a goroutine of its own. Without the race detector, it takes luck for this to end the process.
func TestASenderMayHangUpWhileItsProgressIsReported(t *testing.T) {
	var hangUps sync.Map
	var reports atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ReportProgress(w, r)
		if hangUp, ok := hangUps.Load(r.URL.Path); ok {
			go hangUp.(context.CancelFunc)()
		}
		// Each byte is reported, as on a link that is very thin.
		body := r.Body.(*reportingBody)
		for one := make([]byte, 1); ; reports.Add(1) {
			body.reported = body.reported.Add(-reportEvery)
			if _, err := body.Read(one); err != nil || r.Context().Err() != nil {
				return
			}
		}
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()

	var senders sync.WaitGroup
	for sender := range 8 {
		senders.Go(func() {
			for call := range 250 {
				ctx, hangUp := context.WithCancel(t.Context())
				path := "/" + strconv.Itoa(sender) + "/" + strconv.Itoa(call)
				hangUps.Store(path, hangUp)
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, bytes.NewReader(make([]byte, 200)))
				if response, err := server.Client().Do(WatchProgress(request, func(int) {})); err == nil {
					io.Copy(io.Discard, response.Body)
					response.Body.Close()
				}
				hangUp()
			}
		})
	}
	senders.Wait()

	// The server is still up, still reports, and adds no header to its answer.
	heard := 0
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, bytes.NewReader(make([]byte, 3)))
	response, err := server.Client().Do(WatchProgress(request, func(received int) { heard = received }))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if _, has := response.Header["Transfer-Encoding"]; has || heard != 3 {
		t.Errorf("after %d reports it reported %d bytes of 3, and answered with %v", reports.Load(), heard, response.Header)
	}
}
