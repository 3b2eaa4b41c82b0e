package operator

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/node/operator/piecestore"
)

const (
	// maxBytesInFlight gives one caller about a second of ballots at the greatest rate.
	maxBytesInFlight = 128 << 20
	// minCharge bounds the number of small requests, and pieceCharge stands for
	// the answer to a GetPiece.
	minCharge   = 64 << 10
	pieceCharge = 2 << 20
	// requestTimeout takes its share back from a caller that stalls.
	requestTimeout = 20 * time.Second
)

// handler serves MemberService to anyone. Each method has a budget of its own,
// charged before a request is read, so that an audit cannot crowd out ballots.
func (c *certifier) handler() http.Handler {
	_, service := apiconnect.NewMemberServiceHandler(c, rpc.HandlerOptions())
	mux := http.NewServeMux()
	mux.Handle(apiconnect.MemberServiceCertifyProcedure, c.admit(rpc.Lend(service), minCharge))
	mux.Handle(apiconnect.MemberServiceGetPieceProcedure, c.admit(service, pieceCharge))
	return mux
}

func (c *certifier) admit(next http.Handler, least int64) http.Handler {
	budget := limit.New(maxBytesInFlight)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		charge := max(r.ContentLength, least)
		if r.ContentLength < 0 || charge > rpc.MaxMessageSize {
			charge = rpc.MaxMessageSize
		}
		caller := limit.CallerOf(r)
		if !budget.Take(caller, charge) {
			c.metrics.refusals.WithLabelValues(api.Reason_REASON_OVERLOADED.Name()).Inc()
			connect.NewErrorWriter().Write(w, r, rpc.Error(api.Refuse(api.Reason_REASON_OVERLOADED, "this member has too many requests")))
			return
		}
		defer budget.Give(caller, charge)
		defer c.governor.Stir()

		deadline := time.Now().Add(requestTimeout)
		control := http.NewResponseController(w)
		control.SetReadDeadline(deadline)
		control.SetWriteDeadline(deadline)
		ctx, cancel := context.WithDeadline(r.Context(), deadline)
		defer cancel()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}

// GetPiece implements MemberService.
func (c *certifier) GetPiece(_ context.Context, request *api.GetPieceRequest) (*api.GetPieceResponse, error) {
	if len(request.BatchDigest) != len(piecestore.BatchID{}) {
		return nil, api.Refuse(api.Reason_REASON_MALFORMED, "a batch digest has 32 bytes, not %d", len(request.BatchDigest))
	}
	piece, err := c.store.Get(request.Job, piecestore.BatchID(request.BatchDigest))
	switch {
	case errors.Is(err, piecestore.ErrDamaged):
		c.repairer.damageFound(request.Job)
		fallthrough
	case errors.Is(err, piecestore.ErrNotFound):
		return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "this member has no sound piece of that batch")
	case err != nil:
		return nil, c.diskFailure(request.Job, err)
	}
	return &api.GetPieceResponse{Piece: piece}, nil
}

// diskFailure logs the cause, and keeps this machine's paths from the caller.
func (n *node) diskFailure(job uint64, err error) error {
	n.metrics.failures.WithLabelValues("Disk").Inc()
	n.log.Error("the data folder has failed", "job", job, "error", err)
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "this member's disk has failed")
}
