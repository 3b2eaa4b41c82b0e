package admission

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// stalling holds each Submit until it is released.
type stalling struct {
	apiconnect.UnimplementedLedgerServiceHandler
	entered, release chan struct{}
}

func (s *stalling) Submit(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
	s.entered <- struct{}{}
	<-s.release
	return new(api.SubmitResponse), nil
}

func (s *stalling) GetBlobs(ctx context.Context, _ *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	return new(api.GetBlobsResponse), Reserve(ctx, 500<<10)
}

func TestOverloadIsNamedAndPasses(t *testing.T) {
	t.Run("charged as read", func(t *testing.T) { testOverload(t, func(h http.Handler) http.Handler { return h }) })
	t.Run("charged in advance", func(t *testing.T) { testOverload(t, ReadWhole) })
}

func testOverload(t *testing.T, reading func(http.Handler) http.Handler) {
	t.Parallel()
	const dealing, share = 500 << 10, 100 << 10
	service := &stalling{entered: make(chan struct{}), release: make(chan struct{})}
	_, handler := apiconnect.NewLedgerServiceHandler(service, rpc.HandlerOptions())
	gate := NewGate(256<<10, 1200<<10)
	server := httptest.NewUnstartedServer(gate.Wrap(reading(handler)))
	server.EnableHTTP2 = true
	server.StartTLS()
	client := apiconnect.NewLedgerServiceClient(server.Client(), server.URL, rpc.ClientOptions())

	answers := make(chan error, 10)
	admitted := func(size int) bool {
		go func() {
			_, err := client.Submit(t.Context(), &api.SubmitRequest{Attachment: make([]byte, size)})
			answers <- err
		}()
		select {
		case <-service.entered:
			return true
		case err := <-answers:
			if api.ReasonOf(err) != api.Reason_REASON_OVERLOADED {
				t.Errorf("a request was turned away with %v", err)
			}
			return false
		}
	}
	for i, step := range []struct {
		size int
		want bool
	}{{dealing, true}, {dealing, true}, {dealing, false}, {share, true}, {share, true}, {share, false}} {
		if got := admitted(step.size); got != step.want {
			t.Errorf("request %d, of %d bytes: admitted is %v", i, step.size, got)
		}
	}
	if _, err := client.GetBlobs(t.Context(), new(api.GetBlobsRequest)); api.ReasonOf(err) != api.Reason_REASON_OVERLOADED {
		t.Errorf("a large response got %v", err)
	}

	close(service.release)
	for range 4 {
		if err := <-answers; err != nil {
			t.Error(err)
		}
	}
	server.Close()
	if gate.Used() != 0 || gate.Refused() != 3 {
		t.Errorf("%d bytes are still held, and %d requests were refused", gate.Used(), gate.Refused())
	}
}
