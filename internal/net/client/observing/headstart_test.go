package observing_test

import (
	"bytes"
	"io"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A meddler stands between an observer and its gateway.
type meddler struct {
	http.RoundTripper
	// alter changes the answer to AwaitShares. With none, that never comes.
	alter            func(*api.AwaitSharesResponse)
	awaited, fetched atomic.Int32
}

func (m *meddler) RoundTrip(request *http.Request) (*http.Response, error) {
	call := path.Base(request.URL.Path)
	if call == "GetBlobs" {
		m.fetched.Add(1)
	}
	response, err := m.RoundTripper.RoundTrip(request)
	if call != "AwaitShares" || err != nil || response.StatusCode != http.StatusOK {
		return response, err
	}
	defer response.Body.Close()
	if m.awaited.Add(1); m.alter == nil {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	shares := new(api.AwaitSharesResponse)
	must(0, proto.Unmarshal(must(io.ReadAll(response.Body)), shares))
	m.alter(shares)
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(must(proto.Marshal(shares)))), -1
	return response, nil
}

func TestEarlyProofsSpareAFetchAndFalseOnesChangeNoResult(t *testing.T) {
	config := bubble.Config{Genesis: func(g *genesis.Genesis) { g.Edition = genesis.FifthEdition }}
	bubble.Run(t, config, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(20 * time.Second))
		must(poll.Vote(0, voting.Answer{1}))
		done := make(chan struct{})
		cases := map[string]func(*api.AwaitSharesResponse){
			"true":            func(*api.AwaitSharesResponse) {},
			"none":            nil,
			"a false value":   func(r *api.AwaitSharesResponse) { r.Shares[0].Value[0] ^= 1 },
			"a false proof":   func(r *api.AwaitSharesResponse) { r.Proofs[1][0] ^= 1 },
			"another member":  func(r *api.AwaitSharesResponse) { r.Shares[0].Member = 99 },
			"one share twice": func(r *api.AwaitSharesResponse) { r.Shares[1], r.Proofs[1] = r.Shares[0], r.Proofs[0] },
			"too many proofs": func(r *api.AwaitSharesResponse) { r.Proofs = append(r.Proofs, r.Proofs...) },
			"no proofs":       func(r *api.AwaitSharesResponse) { r.Proofs = nil },
		}
		for name, alter := range cases {
			m := &meddler{RoundTripper: n.NewHTTPClient().Transport, alter: alter}
			c := must(client.New(client.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[0].URL}, HTTPClient: &http.Client{Transport: m}}))
			defer c.Close()
			observer, ctx := observing.New(c).NewObserver(), n.Context()
			defer observer.Close()
			go func() {
				defer func() { done <- struct{}{} }()
				result, err := observer.Await(ctx, poll.ID)
				if err != nil || !slices.Equal(result.Counts, []uint64{0, 1, 0}) || time.Since(poll.Closes) > 3*time.Second {
					t.Errorf("%s: %v after the close it gave %+v, %v", name, time.Since(poll.Closes), result, err)
				}
				if m.awaited.Load() != 1 || (m.fetched.Load() == 0) != (name == "true") {
					t.Errorf("%s: shares were awaited %d times, and proofs fetched %d", name, m.awaited.Load(), m.fetched.Load())
				}
			}()
		}
		for range cases {
			<-done
		}
	})
}
