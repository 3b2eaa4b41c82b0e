package gateway

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
)

// GetBallots implements GatewayService.
func (g *gateway) GetBallots(ctx context.Context, request *api.GetBallotsRequest) (*api.GetBallotsResponse, error) {
	if len(request.Rows) == 0 {
		ballots, err := g.path.Batch(ctx, request.Job, request.Batch)
		return &api.GetBallotsResponse{Ballots: ballots}, err
	}
	ballots, err := g.path.Ballots(ctx, request.Job, request.Rows)
	return &api.GetBallotsResponse{Ballots: ballots}, err
}

// GetGenesis implements GatewayService.
func (g *gateway) GetGenesis(_ context.Context, request *api.GetGenesisRequest) (*api.GetGenesisResponse, error) {
	if request.Brief {
		return &api.GetGenesisResponse{Genesis: string(g.genesis.Brief())}, nil
	}
	return &api.GetGenesisResponse{Genesis: string(g.network.Eras().Published().Marshal())}, nil
}
