package gateway

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// relayWrite passes a write on to the ledger. It takes one replica's word only for
// an answer that the caller will have proved from the log.
func (g *gateway) relayWrite(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	w, err := records.OpenWrite(request.Write, g.network.ID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	response, err := g.relayed.Submit(hedge.Prefer(ctx, g.relayTurn.Add(1)), request)
	provable := w.GetTransfer() != nil || w.GetRequest() != nil || w.GetCancel() != nil || w.GetRevoke() != nil
	if (err == nil && provable) || api.ReasonOf(err).Retryable() || g.genesis.Attesters() == 1 {
		return response, err
	}
	return g.relayed.SubmitToAll(ctx, request)
}
