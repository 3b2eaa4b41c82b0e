package admission

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledCallersLeaveRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share, dealing = 100 << 10, 500 << 10
		gate := NewGate(16<<20, 64<<20)
		handler := gate.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, err := io.Copy(io.Discard, r.Body); err != nil {
				w.WriteHeader(http.StatusTooManyRequests)
			}
		}))
		send := func(from string, declared int64, body io.Reader) int {
			r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", body), httptest.NewRecorder()
			r.RemoteAddr, r.ContentLength = from+":1", declared
			handler.ServeHTTP(w, r)
			return w.Code
		}
		never, end := io.Pipe()
		defer end.Close()
		bytes := strings.Repeat("x", dealing)
		for rogue := range 5 {
			for range 200 {
				from := fmt.Sprint("10.0.0.", rogue)
				go send(from, share+1, io.MultiReader(strings.NewReader(bytes[:share]), never))
				go send(from, 4<<20, never)
			}
			synctest.Wait()
		}

		began := time.Now()
		for _, size := range []int64{share, dealing} {
			if code := send("10.0.1.1", size, strings.NewReader(bytes[:size])); code != http.StatusOK || time.Since(began) > 0 {
				t.Errorf("an honest request of %d bytes got status %d after %v", size, code, time.Since(began))
			}
		}
	})
}
