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

// watch passes the news of this operator's jobs to their seats. It calls checked
// whenever a replica has begun a stream, and has proved its log.
func (n *node) watch(ctx context.Context, checked func()) error {
	request := &api.WatchJobsRequest{Operator: n.public, WithProof: true, Brief: true, WithTotal: true, KeepaliveMs: uint32(watchKeepalive.Milliseconds())}
	// unseen has the jobs that the present stream has yet to show open.
	var unseen map[uint64]bool
	return n.ledger.Stand(ctx, request, func(response *api.WatchJobsResponse, first bool) error {
		// An honest replica can only lose its history by restarting, which ends its streams.
		if first {
			if err := n.checkLedger(n.ledger.AtWatch(ctx)); err != nil {
				return err
			}
			checked()
			unseen = n.seats.known()
		}
		n.heard.Store(new(time.Now()))
		for _, update := range response.Updates {
			delete(unseen, update.GetJob().GetId())
			n.hear(update)
		}
		if response.Synced {
			for job := range unseen {
				n.seats.tell(job, seat.News{Missed: true}, nil)
			}
			unseen = nil
		}
		return nil
	})
}

func (n *node) hear(update *api.WatchJobsResponse_Update) {
	news := seat.News{Heard: update.GetJob()}
	if update.Proof != nil {
		news.Proved, _ = n.prove(news.Heard.GetId(), update.Proof) // without one, the seat asks elsewhere
	}
	n.seats.tell(news.Heard.GetId(), news, update.Total)
}
