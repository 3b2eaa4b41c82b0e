package admission

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// trickle is a body that arrives over a network.
type trickle struct{ left int }

func (t *trickle) Read(p []byte) (int, error) {
	if t.left == 0 {
		return 0, io.EOF
	}
	time.Sleep(time.Millisecond)
	n := min(len(p), t.left)
	t.left -= n
	return n, nil
}

// Read side by side, nearly all of these would be refused halfway in.
func TestBurstBeyondTheBudgetTakesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dealing, burst = 500 << 10, 300
		gate := NewGate(4<<20, 40*dealing)
		handler := gate.Wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }))
		var sending sync.WaitGroup
		for range burst {
			request := httptest.NewRequest("POST", "/", &trickle{dealing})
			request.ContentLength = dealing
			sending.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), request) })
		}
		sending.Wait()
		if gate.Refused() != 0 {
			t.Errorf("%d of %d dealings were refused", gate.Refused(), burst)
		}
	})
}
