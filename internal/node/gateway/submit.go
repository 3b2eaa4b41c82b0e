package gateway

import (
	"context"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// relayWrite passes a write on to the ledger. It takes one replica's word only for
// an answer that the caller will have proved from the log, and passes on a replica's
// refusal only with the signatures of Q.
func (g *gateway) relayWrite(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	// This refusal is of the bytes that came, which their sender can check for itself.
	w, err := records.OpenWrite(request.Write, g.network.ID)
	if err != nil {
		return nil, err
	}
	passOn := func() (*api.SubmitResponse, error) { return g.passWrite(ctx, w, request) }
	if w.GetRequest() != nil || w.GetRevoke() != nil { // even refused, they cost a quote or many look-ups
		return inTurn(ctx, passOn)
	}
	return passOn()
}

func (g *gateway) passWrite(ctx context.Context, w *api.Write, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	response, err := g.relayed.Submit(hedge.Prefer(ctx, g.relayTurn.Add(1)), request)
	provable := w.GetTransfer() != nil || w.GetRequest() != nil || w.GetCancel() != nil || w.GetRevoke() != nil
	if (err == nil && (provable || g.genesis.Signers == 1)) || api.ReasonOf(err).Retryable() {
		return response, err
	}
	limit.Work(ctx, g.relayed.Pool.Len()*(limit.PerRequest+proto.Size(request)))
	response, err = g.relayed.SubmitToAll(ctx, request)
	if api.ReasonOf(err).Retryable() {
		return nil, notKnownYet(w, err)
	}
	return response, err
}

func notKnownYet(w *api.Write, why error) error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE,
		"the write may have been made, or may be until %s; send the same bytes again to find out. The ledger said: %s",
		time.UnixMilli(w.ExpiresMs).UTC().Format(time.RFC3339), strings.TrimPrefix(why.Error(), "Unavailable: "))
}
