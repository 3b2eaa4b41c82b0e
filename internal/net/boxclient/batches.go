package boxclient

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
)

// HandIn returns what asks one box about old batches, once for each call. Its answers are unchecked.
func (s *Shard) HandIn(keeper uint32) apiconnect.HandInServiceClient { return s.boxes[keeper-1].handIn }

// FetchBatch returns the ballots of a batch from before edition 3, checked against a certificate
// that the caller trusts. Its error is Unavailable, since an operator may yet hand a piece in.
func (s *Shard) FetchBatch(ctx context.Context, job uint64, number uint32, certificate *api.Certificate) (ballots [][]byte, err error) {
	answered := map[int]bool{}
	err = hedge.Run(ctx, hedge.Call[*api.FetchBatchResponse]{
		Peers: s.order(0), Health: s.Health, Patience: patience,
		Ask: func(ctx context.Context, peer int) (*api.FetchBatchResponse, error) {
			return s.boxes[peer].handIn.FetchBatch(ctx, &api.FetchBatchRequest{Job: job, Batch: number})
		},
		Weigh: func(peer int, response *api.FetchBatchResponse, err error) hedge.Verdict {
			answered[peer] = true
			switch {
			case err == nil && pieces.Matches(response.Ballots, certificate):
				ballots = response.Ballots
				return hedge.Done
			case api.ReasonOf(err).Retryable():
				s.Health.Shun(peer)
				return hedge.Retry
			}
			return hedge.Drop
		},
		GiveUp: func() bool { return len(answered) == len(s.others) },
	})
	if err != nil {
		return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "no box gave batch %d of poll %d: too few of its members may have handed their pieces in", number, job)
	}
	return ballots, nil
}
