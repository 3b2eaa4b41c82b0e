package gateway

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/gateway/line"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// refusedBy returns a gateway whose replicas each give one refusal to every call.
func refusedBy(t *testing.T, reasons ...api.Reason) *gateway {
	var urls []string
	for _, reason := range reasons {
		replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { rpc.Refuse(w, r, api.Refuse(reason, "no")) }))
		t.Cleanup(replica.Close)
		urls = append(urls, replica.URL)
	}
	g := &gateway{genesis: genesis.New("test", "toy"), clockSet: make(chan struct{}), fetching: make(slots, 1)}
	g.genesis.Replicas, g.genesis.Signers = make([]genesis.Replica, len(reasons)), 2
	g.ledger = ledgerclient.ViaGateways(g.genesis, urls, http.DefaultClient)
	close(g.clockSet)
	return g
}

func TestOneReplicaCannotDenyAPoll(t *testing.T) {
	const denies, down = api.Reason_REASON_NOT_FOUND, api.Reason_REASON_UNAVAILABLE
	alone, agreeing := refusedBy(t, denies, down, down), refusedBy(t, denies, down, denies)
	for range 3 { // each fetch begins at the next replica
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, err := alone.fetchProved(ctx, 1)
		cancel()
		if api.ReasonOf(err) == denies {
			t.Error("one replica's word was believed")
		}
		if _, err := agreeing.fetchProved(t.Context(), 1); api.ReasonOf(err) != denies {
			t.Errorf("two replicas' word gave %v", err)
		}
	}
}

func TestOneReplicaCannotKeepAPollFromItsRelease(t *testing.T) {
	now := time.Now()
	closes := now.Add(time.Second)
	key, identity, _ := ed25519.GenerateKey(nil)
	requested := &api.Requested{Gateways: []*api.Gateway{{Key: key}}}
	p := &poll{id: 1, record: &api.Job{Id: 1, Stage: api.Stage_STAGE_VOTING, Requested: requested, Drawn: new(api.Drawn)}}
	g := &gateway{key: key, identity: identity, lines: line.New(line.Config{}), polls: map[uint64]*poll{1: p}}
	g.lines.Open(now, line.Poll{ID: 1, Closes: closes}, nil)

	g.hear(now, &api.Job{Id: 1, Stage: api.Stage_STAGE_DECRYPTING})
	g.lines.Tick(closes)
	for _, action := range g.lines.Actions() {
		g.start(action)
	}
	if p.release == nil {
		t.Error("a replica said that the poll had ended, and the gateway never released it")
	}
	if g.mayBeVoting(now, p) || !g.mayBeVoting(now.Add(2*callTimeout), p) {
		t.Error("that word must keep the gateway's copy from voters for a while, and not for good")
	}
}
