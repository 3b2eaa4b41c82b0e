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

// GetAgenda implements GatewayService. A gateway that hears no news says so, and its callers turn to another.
func (r relay) GetAgenda(ctx context.Context, request *api.GetAgendaRequest) (*api.GetAgendaResponse, error) {
	if !request.OrOld && !r.isCurrent() {
		return nil, errOldAgenda
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.serving, cancel)()
	list, err := r.path.Agenda(ctx, request)
	switch {
	case err != nil || r.isCurrent():
		return list, err
	case !request.OrOld:
		return nil, errOldAgenda
	}
	return &api.GetAgendaResponse{Items: list.Items, Digest: list.Digest, GroupCounts: list.GroupCounts, Old: true, TimeMs: r.ledger.Now().UnixMilli()}, nil
}

var errOldAgenda = api.Refuse(api.Reason_REASON_UNAVAILABLE, "this gateway's list of polls may be out of date, since it has lost touch with the ledger")

func (g *gateway) isCurrent() bool { return g.ready() == nil && g.path.IsCurrent() }

// GetGenesis implements GatewayService.
func (g *gateway) GetGenesis(_ context.Context, request *api.GetGenesisRequest) (*api.GetGenesisResponse, error) {
	if request.Brief {
		return &api.GetGenesisResponse{Genesis: string(g.genesis.Brief())}, nil
	}
	return &api.GetGenesisResponse{Genesis: string(g.network.Eras().Published().Marshal())}, nil
}
