package gateway

import (
	"net/http"
	"testing"

	"github.com/quorumglass/quorumglass/internal/net/limit"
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
