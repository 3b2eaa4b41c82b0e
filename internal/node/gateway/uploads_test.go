package gateway

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestStalledUploadsKeepNoBallotOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []byte
		limits := newLimits(Config{})
		receive := func(_ http.ResponseWriter, _ *http.Request, data []byte) { got = data }
		handler := limits.charge(limits.uploads, limit.Route{MaxBody: maxBallot, Serve: receive})
		post := func(body io.Reader, announced int) (status int) {
			r, w := httptest.NewRequest(http.MethodPost, rpc.CastPath, body), httptest.NewRecorder()
			r.ContentLength = int64(announced)
			handler.ServeHTTP(w, r)
			return w.Code
		}
		wantThrough := func(what string, size int) {
			data := bytes.Repeat([]byte{7}, size)
			if status := post(bytes.NewReader(data), size); status != http.StatusOK || !bytes.Equal(got, data) {
				t.Errorf("%s: status %d, and %d of %d bytes", what, status, len(got), size)
			}
		}
		wantThrough("a usual ballot", 53_000)
		wantThrough("a large ballot", maxBallot)
		if status := post(bytes.NewReader(make([]byte, maxBallot+1)), -1); status != http.StatusBadRequest {
			t.Errorf("a ballot that is too large got status %d", status)
		}

		stalled, hangUp := io.Pipe()
		for range 1024 {
			go func() {
				if status := post(stalled, maxBallot); status != http.StatusServiceUnavailable {
					t.Errorf("an upload that broke off got status %d, which does not say to send it again", status)
				}
			}()
		}
		synctest.Wait()
		wantThrough("a ballot behind stalled ones", 53_001)
		hangUp.Close()
	})
}
