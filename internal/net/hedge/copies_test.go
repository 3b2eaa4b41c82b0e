package hedge

import (
	"bytes"
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

type serverFunc func(*http.Request) (*http.Response, error)

func (f serverFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// offer sends a dealing to servers whose paths each take so long. They report no progress.
func offer(t *testing.T, paths ...time.Duration) {
	config := Config{HedgeAfter: 5 * time.Second, Probe: func(ctx context.Context) error {
		<-ctx.Done() // it is stuck behind the body
		return ctx.Err()
	}}
	for _, takes := range paths {
		serve := func(r *http.Request) (*http.Response, error) {
			select {
			case <-r.Context().Done():
				return nil, r.Context().Err()
			case <-time.After(takes):
				return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
			}
		}
		config.Servers = append(config.Servers, Server{URL: "http://server", Client: &http.Client{Transport: serverFunc(serve)}})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, BaseURL, bytes.NewReader(make([]byte, 1<<20)))
	if _, err := New(config).Do(request); err != nil {
		t.Error(err)
	}
	time.Sleep(time.Minute) // for the probes to end
}

func TestPathsThatTrickleKeepNoUploadFromAQuickOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { offer(t, time.Hour, time.Hour, time.Hour, 0) })
}
