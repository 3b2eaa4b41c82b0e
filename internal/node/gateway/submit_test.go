package gateway

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Anybody can have a write refused, and that sends it to every replica.
func TestAWriteThatIsOfferedToAllIsChargedForEach(t *testing.T) {
	t.Parallel()
	denies := refusing(api.Reason_REASON_MALFORMED)
	g := standIns(t, 3, denies, denies, denies, denies)
	_, key, _ := ed25519.GenerateKey(nil)
	write, err := records.SignWrite(key, g.network.ID, time.Now().Add(time.Minute), &api.Write{Action: &api.Write_Leave{Leave: new(api.Leave)}})
	if err != nil {
		t.Fatal(err)
	}
	request := &api.SubmitRequest{Write: write, Attachment: make([]byte, 32<<10)}

	const perSecond = 16
	allowance := &limit.Allowance{Memory: limit.NewBudget(1<<30, 1<<30), Rate: limit.NewRate(perSecond, perSecond)}
	caller := limit.Key([]byte("stranger"))
	serve := func(_ http.ResponseWriter, r *http.Request, _ []byte) { g.relayWrite(r.Context(), request) }
	allowance.Serve(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), "GET", "/", nil), caller, limit.Route{Serve: serve})
	if owed := int(allowance.Rate.Take(caller, 0).Seconds() * perSecond); owed < 4*len(request.Attachment) {
		t.Errorf("four copies of %d bytes were charged as %d", len(request.Attachment), owed)
	}
}

// A replica has no rate for what a gateway relays, and cannot tell its callers apart.
func TestCostlyWritesTakeTurns(t *testing.T) {
	t.Parallel()
	g := standIns(t, 1, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("%s reached the replica", r.URL.Path)
		serveEmpty(w, r)
	}))
	_, key, _ := ed25519.GenerateKey(nil)
	busy := &limit.Allowance{Memory: limit.NewBudget(1<<30, 1<<30), Lane: limit.NewLane(0)}
	for _, w := range []*api.Write{{Action: &api.Write_Request{Request: new(api.JobSpec)}}, {Action: &api.Write_Revoke{Revoke: new(api.Revoke)}}} {
		write, err := records.SignWrite(key, g.network.ID, time.Now().Add(time.Minute), w)
		if err != nil {
			t.Fatal(err)
		}
		brief, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		serve := func(_ http.ResponseWriter, r *http.Request, _ []byte) {
			g.relayWrite(r.Context(), &api.SubmitRequest{Write: write})
		}
		busy.Serve(httptest.NewRecorder(), httptest.NewRequestWithContext(brief, "GET", "/", nil), limit.Key(nil), limit.Route{Serve: serve})
		cancel()
	}
}
