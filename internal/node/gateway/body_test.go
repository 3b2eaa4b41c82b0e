package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

func TestStalledUploadsKeepNoBallotOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got *api.CastRequest
		cast := func(_ context.Context, request *api.CastRequest) (*api.CastResponse, error) {
			got = request
			return new(api.CastResponse), nil
		}
		handler := readOnce(connect.NewUnaryHandlerSimple("/Cast", cast, rpc.HandlerOptions()))
		post := func(body io.Reader, announced int) (status int) {
			r, w := httptest.NewRequest(http.MethodPost, "/Cast", body), httptest.NewRecorder()
			r.Header.Set("Content-Type", "application/proto")
			r.ContentLength = int64(announced)
			handler.ServeHTTP(w, r)
			return w.Code
		}
		wantThrough := func(what string, size int) {
			want := &api.CastRequest{Ballot: bytes.Repeat([]byte{7}, size), Hedged: true}
			data, _ := proto.Marshal(want)
			if status := post(bytes.NewReader(data), len(data)); status != http.StatusOK || !proto.Equal(got, want) {
				t.Errorf("%s: status %d, and %d of %d bytes", what, status, len(got.GetBallot()), size)
			}
		}
		wantThrough("a usual ballot", 53_000)
		wantThrough("a large ballot", maxAnnounced)

		stalled, hangUp := io.Pipe()
		for range maxReading {
			go func() {
				if status := post(stalled, 100); status != http.StatusServiceUnavailable {
					t.Errorf("an upload that broke off got status %d, which does not say to send it again", status)
				}
			}()
		}
		synctest.Wait()
		wantThrough("a ballot behind stalled ones", 53_001)
		hangUp.Close()
	})
}
