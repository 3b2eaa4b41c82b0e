package gateway

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

func TestStalledUploadsKeepNoBallotOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var got []byte
		limits := newLimits(Config{})
		receive := receiveBallots(func(_ context.Context, data []byte, _ bool, _ func(rpc.Place)) (*api.Receipt, error) {
			got = data
			return new(api.Receipt), nil
		}, newMetrics(prometheus.NewRegistry(), nil, nil))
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

func TestBallotsThatWaitForAPollAreSharedByCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flood = 3000
		unknown := &poll{id: 1, search: search{paid: make(chan struct{})}, fetched: make(chan struct{}), err: api.Refuse(api.Reason_REASON_NOT_FOUND, "no")}
		g := &gateway{limits: newLimits(Config{}), lines: line.New(line.Config{}), polls: map[uint64]*poll{1: unknown}}
		g.ledger = ledgerclient.ViaGateways(genesis.New("test", "toy"), []string{"http://replica"}, http.DefaultClient)
		route := limit.Route{MaxBody: maxBallot, Serve: receiveBallots((&visit{gateway: g}).cast, newMetrics(prometheus.NewRegistry(), nil, nil))}
		pass := ballot.Credential{Terms: ballot.Terms{Job: 1, Weight: 1}}
		data := append(pass.Bytes(), make([]byte, 100<<10)...)
		post := func(from string) *httptest.ResponseRecorder {
			r, w := httptest.NewRequest(http.MethodPost, rpc.CastPath, bytes.NewReader(data)), httptest.NewRecorder()
			r.RemoteAddr = from
			go g.limits.charge(g.limits.uploads, route).ServeHTTP(w, r)
			synctest.Wait()
			return w
		}
		for range flood {
			post("192.0.2.1:1")
		}
		waiting := unknown.arrivals
		other := post("192.0.2.2:1")
		if waiting == flood || unknown.arrivals > waiting || len(unknown.early) != unknown.arrivals {
			t.Errorf("%d of the flood waited; then there were %d arrivals, with %d times", waiting, unknown.arrivals, len(unknown.early))
		}
		close(unknown.fetched)
		synctest.Wait()
		if other.Code != http.StatusNotFound {
			t.Errorf("another caller's ballot did not wait for the answer, and got status %d", other.Code)
		}
	})
}

func TestAStrangerPaysForTheTicketsThatItShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{limits: newLimits(Config{}), metrics: newMetrics(prometheus.NewRegistry(), nil, nil)}
		junk := seal.Ticket{Signature: make([]byte, 64)}.String()
		r := httptest.NewRequest(http.MethodPost, rpc.CastPath+"?ticket="+junk+"&ticket="+junk, nil)
		for range 3 * ticketsPerSecond {
			g.takeBallots(httptest.NewRecorder(), r)
		}
		if g.limits.tickets.Take(g.limits.client(r), 1) == 0 || g.limits.tickets.Take(limit.Remote("192.0.2.2:1"), 1) != 0 {
			t.Error("a flood of tickets is checked for nothing, or at another caller's cost")
		}
	})
}
