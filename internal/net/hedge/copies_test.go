package hedge

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type serverFunc func(*http.Request) (*http.Response, error)

func (f serverFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func TestOnlyBodiesThatAreOnTheirWayCountAsCopies(t *testing.T) {
	// Each letter is a server, in the order in which they are asked.
	const dead, slow, breaks, quick = 'd', 's', 'b', 'q'
	for servers, want := range map[string]struct {
		copies int64
		within time.Duration
	}{
		"sssssss": {3, time.Minute},
		"ssqssss": {3, 10 * time.Second},
		"ddddddq": {1, 30 * time.Second},
		"ssbq":    {4, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			var copies atomic.Int64
			config := Config{HedgeAfter: 5 * time.Second, Probe: func(ctx context.Context) error {
				<-ctx.Done() // it is stuck behind the body
				return ctx.Err()
			}}
			for _, kind := range servers {
				config.Servers = append(config.Servers, Server{URL: "http://server", Client: &http.Client{Transport: serverFunc(func(r *http.Request) (*http.Response, error) {
					if kind != dead {
						io.Copy(io.Discard, r.Body)
						copies.Add(1)
					}
					takes := map[rune]time.Duration{dead: time.Hour, slow: time.Minute, breaks: 20 * time.Second, quick: 0}[kind]
					select {
					case <-r.Context().Done():
						return nil, r.Context().Err()
					case <-time.After(takes):
					}
					if kind == breaks {
						return nil, errors.New("the connection broke")
					}
					return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
				})}})
			}
			ctx, cancel := context.WithTimeout(LimitCopies(t.Context(), 3), 2*time.Minute)
			defer cancel()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, BaseURL, bytes.NewReader(make([]byte, 1<<20)))
			began := time.Now()
			_, err := New(config).Do(request)
			took := time.Since(began)
			time.Sleep(time.Minute)
			if err != nil || took > want.within || copies.Load() != want.copies {
				t.Errorf("%s: %d copies, and after %v: %v", servers, copies.Load(), took, err)
			}
		})
	}
}
