package gateway

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// relayWrite passes a write on to the ledger. It passes on an outcome only if the log proves it
// or Q replicas give it, and a refusal only with the signatures of Q.
func (g *gateway) relayWrite(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	// This refusal is of the bytes that came, which their sender can check for itself.
	w, err := records.OpenWrite(request.Write, g.network.ID)
	if err != nil {
		return nil, err
	}
	passOn := func() (*api.SubmitResponse, error) { return g.passWrite(ctx, w, request) }
	if w.GetRequest() != nil || w.GetRevoke() != nil || w.GetUnlock() != nil { // even refused, they cost a quote or much reading
		return inTurn(ctx, passOn)
	}
	return passOn()
}

func (g *gateway) passWrite(ctx context.Context, w *api.Write, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	first, err := g.relayed.Submit(hedge.Prefer(ctx, g.relayTurn.Add(1)), request)
	if (err == nil && (g.genesis.Signers == 1 || g.isLogged(ctx, w, request.Write, first.Outcome))) || api.ReasonOf(err).Retryable() {
		return first, err
	}
	limit.Work(ctx, g.relayed.Pool.Len()*(limit.PerRequest+proto.Size(request)))
	response, err := g.relayed.SubmitToAll(ctx, request)
	if api.ReasonOf(err).Retryable() {
		return nil, notKnownYet(w, err)
	}
	return response, err
}

// isLogged reports whether the log proves the outcome of a transfer or a request. They are the common
// writes, and this spares offering them to replicas that have yet to apply them, which would log them again.
func (g *gateway) isLogged(ctx context.Context, w *api.Write, signed *api.SignedWrite, outcome *api.Outcome) bool {
	var proof *api.LogProof
	switch {
	case w.GetTransfer() != nil:
		response, _ := passProved(ctx, g, g.relayed.GetLeaves, &api.GetLeavesRequest{From: outcome.GetLeaf(), Limit: 1}, g.judgeLeaves)
		proof = response.GetProof()
	case w.GetRequest() != nil:
		response, _ := g.passJob(ctx, &api.GetJobRequest{Id: outcome.GetJob(), WithProof: true, AtLeast: api.Stage_STAGE_DRAWING})
		proof = response.GetProof()
	}
	events, _ := g.network.Events(proof)
	if len(events) == 0 {
		return false
	}
	id, behind := records.WriteID(signed), records.Abridge(signed.Signer, w, signed.Signature)
	isBehind := slices.ContainsFunc(events[0].GetSigned(), func(s *api.Signed) bool { return proto.Equal(s, behind) })
	return isBehind || bytes.Equal(events[0].GetTransferred().GetWriteId(), id[:])
}

func notKnownYet(w *api.Write, why error) error {
	return api.Refuse(api.Reason_REASON_UNAVAILABLE,
		"the write may have been made, or may be until %s; send the same bytes again to find out. The ledger said: %s",
		time.UnixMilli(w.ExpiresMs).UTC().Format(time.RFC3339), strings.TrimPrefix(why.Error(), "Unavailable: "))
}
