package operator

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/node/operator/seat"
)

// watchKeepalive is most of an idle operator's CPU time, and also how long a
// paused replica can hide a new job from it.
const watchKeepalive = 2500 * time.Millisecond

// watch passes the news of this operator's jobs to their seats.
func (n *node) watch(ctx context.Context) error {
	// A watch begins with the open jobs. These may have ended while the operator was down.
	for _, job := range n.keys.Polls() {
		n.seats.tell(job, seat.News{}, nil)
	}
	request := &api.WatchJobsRequest{Operator: n.public, WithProof: true, WithTotal: true, KeepaliveMs: uint32(watchKeepalive.Milliseconds())}
	return n.ledger.WatchStreams(ctx, request, func(response *api.WatchJobsResponse, first bool) error {
		// An honest replica can only lose its history by restarting, which ends its streams.
		if first {
			if err := n.checkLedger(ctx); err != nil {
				return err
			}
		}
		n.heard.Store(new(time.Now()))
		for _, update := range response.Updates {
			job := update.GetJob()
			if job.MemberNumber(n.public) == 0 {
				continue
			}
			proved, _ := n.prove(job.Id, update.Proof) // without one, the seat asks elsewhere
			n.seats.tell(job.Id, seat.News{Heard: job, Proved: proved}, update.Total)
		}
		return nil
	})
}
