package client_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
)

// A holding transport lets one gateway's answers be read, but not closed until they are released.
type holding struct {
	gateway  string
	released chan struct{}
}

func (h holding) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil && strings.HasPrefix(r.URL.String(), h.gateway+"/") && strings.HasSuffix(r.URL.Path, "/GetSettings") {
		response.Body = heldBody{response.Body, h.released}
	}
	return response, err
}

type heldBody struct {
	io.ReadCloser
	released chan struct{}
}

func (b heldBody) Close() error {
	err := b.ReadCloser.Close()
	<-b.released
	return err
}

// It takes the race detector to fail this.
func (w *world) testAQuoteSharesNothingWithASlowAttempt(t *testing.T) {
	slow, _ := w.liar(t)
	transport := holding{slow, make(chan struct{})}
	c := must(client.New(client.Config{Genesis: w.Genesis, Gateways: []string{slow, w.honest}, HTTPClient: &http.Client{Transport: transport}}))
	spec := w.spec(time.Hour)
	must(organising.New(c).Quote(t.Context(), spec))
	close(transport.released)
	spec.Title = "the caller's again"
	time.Sleep(time.Second) // to wait for the attempt in any other way would order it after this
}
