package hedge

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// Eight dealings have minutes, and a share that follows them has 20 s. The uplink carries a megabit a second, in the order of writing.
func TestAnUrgentCallWaitsBehindUploadsThatHaveTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uplink := make(chan struct{}, 1)
		carry := func(r *http.Request) (*http.Response, error) {
			size, _ := io.Copy(io.Discard, r.Body)
			uplink <- struct{}{}
			defer func() { <-uplink }()
			time.Sleep(time.Duration(size) * 8 * time.Microsecond)
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}
		pool := New(Config{HedgeAfter: 5 * time.Second, Servers: []Server{{URL: "http://server", Client: &http.Client{Transport: serverFunc(carry)}}}})
		var calls sync.WaitGroup
		send := func(what string, size int, within time.Duration) {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, BaseURL, bytes.NewReader(make([]byte, size)))
				if _, err := pool.Do(request); err != nil {
					t.Errorf("%s: %v", what, err)
				}
			})
			synctest.Wait()
		}
		for range 8 {
			send("a dealing", 465_000, 5*time.Minute)
		}
		send("the share", 50_000, 20*time.Second)
		calls.Wait()
		time.Sleep(time.Minute) // for what is still on its way
	})
}
