package ledger

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func workCommand(work *api.Work) *rulespb.Command {
	return &rulespb.Command{Kind: &rulespb.Command_Work{Work: &rulespb.Work{Work: work}}}
}

// SubmitWork logs the dealings and shares that Q boxes have checked and synced.
func (n *node) SubmitWork(ctx context.Context, request *api.SubmitWorkRequest) (*api.SubmitWorkResponse, error) {
	began := time.Now()
	response, err := unlessOutpaced(ctx, n, n.submitWork, request)
	n.metrics.observe("work", began, err)
	return response, err
}

func (n *node) submitWork(ctx context.Context, request *api.SubmitWorkRequest) (*api.SubmitWorkResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	if err := n.checkCarrier(ctx, request.Work.GetShard()); err != nil {
		return nil, err
	}
	command := workCommand(request.Work)
	lasting, err := n.screenLasting(ctx, command, request.Lasting)
	if lasting != nil {
		command.GetWork().Attestations, err = lasting.await(ctx)
	}
	if err != nil {
		return nil, err
	}
	// Members race, so an honest carrier brings some work in vain. It is never refused for that.
	carrier := limit.Key(callerOf(ctx))
	if n.limits.vainRows.Take(carrier, 0) > 0 {
		leave, err := n.limits.vainBundles.Enter(ctx)
		if err != nil {
			return nil, err
		}
		defer leave()
	}
	result, err := n.propose(ctx, command)
	if err = cmp.Or(err, result.Err); lasting != nil && api.ReasonOf(err) == api.Reason_REASON_EXPIRED {
		return nil, errStoring
	} else if err != nil {
		return nil, err
	}
	vain := max(1, len(request.Work.Pieces))
	for _, event := range result.Events {
		vain -= len(event.GetWorked().GetPieces())
	}
	n.limits.vainRows.Spend(carrier, vain)
	return &api.SubmitWorkResponse{Verdicts: result.Verdicts}, nil
}

// checkCarrier lets only a shard's own boxes bring its work. Anybody could otherwise fill the log with copies.
func (n *node) checkCarrier(ctx context.Context, shard uint32) error {
	shards := n.state.Settings().AllShards()
	if uint64(shard) >= uint64(len(shards)) {
		return api.Refuse(api.Reason_REASON_UNAVAILABLE, "this replica knows no shard %d", shard)
	}
	if !slices.ContainsFunc(n.genesis.Roster().BoxKeys(shards[shard]), func(key []byte) bool { return bytes.Equal(key, callerOf(ctx)) }) {
		return api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this is not one of the boxes of shard %d", shard)
	}
	return nil
}

// keptStatement is what a replica signs of a blob that is the attachment of some work's only piece.
func (n *node) keptStatement(work *api.Work, hash replica.Hash) (authority.Statement, error) {
	if len(work.GetPieces()) != 1 {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a piece that the replicas keep must come alone")
	}
	w, err := records.DecodeWrite(work.Pieces[0].Write, n.network.ID)
	switch {
	case err != nil:
		return nil, err
	case !bytes.Equal(records.AttachmentHash(w), hash[:]):
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "the attachment does not have the hash that the write names")
	case w.ExpiresMs > n.replica.Now().Add(records.MaxLifetime).UnixMilli():
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "the write would outlive a blob that nothing names")
	}
	id := records.WriteID(work.Pieces[0].Write)
	return n.scope.WorkKept(id[:]), nil
}

// attestKept says only that this replica holds a blob. It is the boxes who vouch for what is in it.
func (n *node) attestKept(work *api.Work, hash replica.Hash) []byte {
	statement, err := n.keptStatement(work, hash)
	// The cure for a replica that has gone astray deletes its blobs.
	if err != nil || n.astray() != nil {
		return nil
	}
	return n.attest(statement).Signature
}
