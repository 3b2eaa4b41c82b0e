package gateway

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func TestOnlyTheProxysEntryNamesAClient(t *testing.T) {
	r := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{"X-Forwarded-For": {"198.51.100.7, 192.0.2.1"}}}
	for header, want := range map[string]string{"X-Forwarded-For": "192.0.2.1:1", "": "127.0.0.1:1"} {
		if newLimits(Config{ClientHeader: header}).client(r) != limit.Remote(want) {
			t.Errorf("with the header %q, the client is not %s", header, want)
		}
	}
}

func TestRequestsThatWaitForReceiptsFitInAGibibyte(t *testing.T) {
	const measured = 26_000
	inLine, full, waiting := newLimits(Config{Line: DefaultLine}).inLine, false, 0
	for ; !full; waiting++ {
		inLine.Hold(limit.Caller{}, func() { full = true }).Seize(perWaiting)
	}
	if waiting < DefaultLine || waiting*measured > 1<<30 {
		t.Errorf("%d may wait", waiting)
	}
}

// The voters come through one proxy, and each knock waits because the gateway is short of processors.
func TestKnocksThatWaitLeaveRoomForThePage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{genesis: genesis.New("test", "toy"), limits: newLimits(Config{})}
		g.scarce.Store(true)
		handler := g.handler(t.Context())
		status := func(method, path string) int {
			w := httptest.NewRecorder()
			handler.ServeHTTP(w, httptest.NewRequest(method, path, nil))
			return w.Code
		}
		var knocks sync.WaitGroup
		var ended atomic.Int64
		for range 1500 {
			knocks.Go(func() { status(http.MethodHead, rpc.CastPath); ended.Add(1) })
		}
		synctest.Wait()
		if early := ended.Load(); early > 0 {
			t.Errorf("%d knocks did not wait, and their voters upload at once", early)
		}
		if code := status(http.MethodGet, "/vote"); code != http.StatusOK {
			t.Errorf("the voting page gets status %d", code)
		}
		knocks.Wait()
	})
}
