package faults

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

const (
	statusTimeout = 500 * time.Millisecond
	askAgainAfter = 20 * time.Millisecond
)

// leader returns the replica that a majority takes for the leader, and reports
// whether it had to wait for there to be one.
func (in *Injector) leader(ctx context.Context) (leader *Node, waited bool, err error) {
	for ; ctx.Err() == nil; waited = true {
		if leader := in.askWhoLeads(ctx); leader != nil {
			return leader, waited, nil
		}
		time.Sleep(askAgainAfter)
	}
	return nil, waited, ctx.Err()
}

func (in *Injector) askWhoLeads(ctx context.Context) *Node {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	replicas := in.byKind[history.Ledger]
	answers := make(chan int, len(replicas))
	for i := range replicas {
		go func() {
			status, _ := in.Replicas.Present().GetStatus(hedge.Pin(ctx, i), &api.GetStatusRequest{})
			answers <- int(status.GetLeader())
		}()
	}
	votes := map[int]int{}
	for range replicas {
		leader := <-answers
		if votes[leader]++; leader >= 1 && leader <= len(replicas) && votes[leader] > len(replicas)/2 {
			return replicas[leader-1]
		}
	}
	return nil
}
