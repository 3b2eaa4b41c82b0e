package client

import (
	"context"
	"net/http/httptest"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/beacon/beacontest"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A ballotKeeper is a gateway that can reach a batch's members only if it has a ballot.
type ballotKeeper struct {
	apiconnect.UnimplementedGatewayServiceHandler
	ballot []byte
}

func (k ballotKeeper) GetBallots(context.Context, *api.GetBallotsRequest) (*api.GetBallotsResponse, error) {
	if k.ballot == nil {
		return nil, api.Refuse(api.Reason_REASON_GONE, "no member has a piece")
	}
	return &api.GetBallotsResponse{Ballots: [][]byte{k.ballot}}, nil
}

func TestEveryGatewayIsAskedBeforeBallotsAreGivenUp(t *testing.T) {
	g := genesis.New("test", "toy")
	checkpointtest.Enrol(g, 1, 1)
	beacontest.Enrol(g, 1)
	data := []byte("a ballot")
	var urls []string
	for _, keeper := range []ballotKeeper{{}, {}, {}, {}, {ballot: data}} {
		_, handler := apiconnect.NewGatewayServiceHandler(keeper, rpc.HandlerOptions())
		server := httptest.NewServer(handler)
		defer server.Close()
		urls = append(urls, server.URL)
	}
	batch := &api.Batch{Certificate: &api.Certificate{Entries: []*api.Certificate_Entry{{BallotDigest: new(ballot.Digest(data))[:]}}}}
	for range 20 { // each begins at a random gateway
		c, err := New(Config{Genesis: g, Gateways: urls})
		if err != nil {
			t.Fatal(err)
		}
		_, err = c.Ballots(t.Context(), 1, batch)
		c.Close()
		if err != nil {
			t.Fatal(err)
		}
	}
}
