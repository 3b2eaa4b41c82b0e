package operator

import (
	"cmp"
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/stream"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
)

// handlers are all that a gateway can ask of an operator.
func (c *certifier) handlers() stream.Handlers {
	return stream.Handlers{stream.Certify: c.serveCertify, stream.GetPiece: c.servePiece}
}

func (c *certifier) serveCertify(ctx context.Context, call *stream.Call) error {
	defer c.governor.Stir()
	job, ballots, err := stream.DecodeBatch(call.Body)
	if err != nil {
		return c.refused(err)
	}
	gateway, err := c.links.mayCertify(job, call.Peer())
	if err != nil {
		return c.refused(err)
	}
	signature, err := c.certify(ctx, job, gateway, ballots)
	if err != nil {
		return c.refused(err)
	}
	return call.Reply(signature)
}

func (c *certifier) refused(err error) error {
	c.metrics.refusals.WithLabelValues(cmp.Or(api.ReasonOf(err), api.Reason_REASON_UNAVAILABLE).Name()).Inc()
	return err
}

func (c *certifier) servePiece(_ context.Context, call *stream.Call) error {
	defer c.governor.Stir()
	request := new(api.GetPieceRequest)
	err := call.Decode(request)
	if err != nil {
		return err
	}
	if len(request.BatchDigest) != len(piecestore.BatchID{}) {
		return api.Refuse(api.Reason_REASON_MALFORMED, "a batch digest has 32 bytes, not %d", len(request.BatchDigest))
	}
	piece, err := c.store.Get(request.Job, piecestore.BatchID(request.BatchDigest))
	switch {
	case errors.Is(err, piecestore.ErrDamaged):
		c.repairer.damageFound(request.Job)
		fallthrough
	case errors.Is(err, piecestore.ErrNotFound):
		return api.Refuse(api.Reason_REASON_NOT_FOUND, "this operator has no sound piece of that batch")
	case err != nil:
		return c.diskFailure(request.Job, err)
	}
	return call.Reply(piece)
}

// diskFailure logs the cause, and keeps this machine's paths from the caller.
func (n *node) diskFailure(job uint64, err error) error {
	n.metrics.failures.WithLabelValues("Disk").Inc()
	n.log.Error("the data folder has failed", "job", job, "error", err)
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "this member's disk has failed")
}
