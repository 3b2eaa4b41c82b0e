package observing

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// headStartGrace is how long proofs that may be on their way are waited for, once the ledger is said to have the shares.
const headStartGrace = 250 * time.Millisecond

// A headStart verifies the shares that a poll's carrier has, while those are still on their way
// to the log. It proves nothing by itself: it spares work if the log's shares turn out to be the same.
type headStart struct {
	giveUp context.CancelFunc
	done   chan struct{}
	// verified may be read once done is closed.
	verified []*api.Share
}

// startAhead returns nil if there can be no head start now. The total may come while the shares are awaited.
func (o *observation) startAhead(ctx context.Context, withheld []uint32, total <-chan []byte) *headStart {
	record, check := o.job.Record, o.check
	if record.Edition < genesis.FifthEdition || record.Spec().Locked() || check == nil || len(o.started) > 0 {
		return nil
	}
	select {
	case o.observer.ahead <- struct{}{}:
	default:
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	h := &headStart{giveUp: cancel, done: make(chan struct{})}
	go func() {
		defer close(h.done)
		proofs, _ := client.Ask(ctx, o.observer.client.Client, client.Question[[]client.ShareProof]{
			First:    o.id,
			Patience: client.BulkPatience,
			Put: func(ctx context.Context, g *client.Gateway) ([]client.ShareProof, error) {
				proofs, _ := client.AwaitProofsFrom(ctx, g, record) // a failure only costs the head start
				return proofs, nil
			},
		})
		<-o.observer.ahead
		if client.VerifyShares(check, <-total, withheld, proofs) == nil {
			for _, p := range proofs {
				h.verified = append(h.verified, p.Share)
			}
		}
	}()
	return h
}

// without ends a head start, if there is one, and returns the shares that it has not verified.
func (h *headStart) without(shares []*api.Share) []*api.Share {
	if h == nil {
		return shares
	}
	defer time.AfterFunc(headStartGrace, h.giveUp).Stop()
	<-h.done
	return slices.DeleteFunc(slices.Clone(shares), func(share *api.Share) bool {
		return slices.ContainsFunc(h.verified, func(v *api.Share) bool {
			return v.GetMember() == share.GetMember() && bytes.Equal(v.GetProofHash(), share.GetProofHash()) && bytes.Equal(v.GetValue(), share.GetValue())
		})
	})
}
