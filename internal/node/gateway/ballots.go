package gateway

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const gatherTimeout = 20 * time.Second

// GetBallots implements GatewayService.
func (g *gateway) GetBallots(ctx context.Context, request *api.GetBallotsRequest) (*api.GetBallotsResponse, error) {
	if !g.gathering.try() {
		return nil, api.Refuse(api.Reason_REASON_OVERLOADED, "this gateway is fetching too many batches")
	}
	defer g.gathering.release()
	ctx, cancel := context.WithTimeout(ctx, gatherTimeout)
	defer cancel()

	l, err := g.lanes.get(ctx, request.Job)
	if err != nil {
		return nil, err
	}
	listed, err := g.relayed.ListBatches(ctx, &api.ListBatchesRequest{Job: request.Job, From: request.Batch, Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(listed.Batches) == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "poll %d has no batch %d", request.Job, request.Batch)
	}
	certificate := listed.Batches[0].Certificate
	batch, err := records.Batch(l.job, certificate)
	if err != nil {
		return nil, err
	}
	c, id := l.committee, batch.ID()
	ballots, err := c.gatherer.Gather(ctx, certificate, func(ctx context.Context, member int) ([]byte, error) {
		return c.piece(ctx, c.seats[member-1], &api.GetPieceRequest{Job: request.Job, BatchDigest: id[:]})
	})
	if err != nil {
		return nil, err
	}
	return &api.GetBallotsResponse{Ballots: ballots}, nil
}

func (c *committee) piece(ctx context.Context, s *seat, request *api.GetPieceRequest) ([]byte, error) {
	response, err := c.client(s).GetPiece(ctx, request)
	if api.ReasonOf(err).Retryable() && ctx.Err() == nil && c.relocate(ctx, s) {
		response, err = c.client(s).GetPiece(ctx, request)
	}
	return response.GetPiece(), err
}

// GetGenesis implements GatewayService.
func (g *gateway) GetGenesis(_ context.Context, request *api.GetGenesisRequest) (*api.GetGenesisResponse, error) {
	if request.Brief {
		return &api.GetGenesisResponse{Genesis: string(g.genesis.Brief())}, nil
	}
	return &api.GetGenesisResponse{Genesis: string(g.genesis.Marshal())}, nil
}
