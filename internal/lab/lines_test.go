package lab

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestVotersInLineKeepNoOtherVoterWaiting(t *testing.T) {
	const streams, voters = 100, 3 * 100 * linesPerGateway
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).Flush()
		<-r.Context().Done()
	}))
	server.Config.Protocols, server.Config.HTTP2 = new(http.Protocols), &http.HTTP2Config{MaxConcurrentStreams: streams}
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()

	ctx, hangUp := context.WithTimeout(t.Context(), time.Minute)
	defer hangUp()
	lines := newSharedLines(nil)
	var inLine sync.WaitGroup
	for range voters {
		inLine.Go(func() {
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
			if _, err := lines.RoundTrip(request); err != nil {
				t.Error(err)
			}
		})
	}
	inLine.Wait()
}
