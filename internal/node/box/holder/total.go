package holder

import (
	"bytes"
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/cache"
)

// Total returns a closed poll's. If the box has not added it up, all who want it share one fetch, which outlasts any of them.
func (h *Holder) Total(ctx context.Context, job *api.Job) ([]byte, error) {
	s := h.sources
	if own, kept := s.summed.Peek(job.Id); kept && bytes.Equal(own.digest, job.Closed.TotalDigest) {
		return own.data, nil
	}
	found := make(chan []byte, 1)
	go func() {
		own, _ := s.summed.Get(ctx, job.Id, func() (ownTotal, int, error) {
			fetching, cancel := context.WithTimeout(s.blobs.life, intake.HeldLife)
			defer cancel()
			data, err := s.total(fetching, job)
			if len(job.Closed.TotalHash) > 0 { // it is kept with the blobs
				return ownTotal{job.Closed.TotalDigest, data}, cache.Unkept, err
			}
			return ownTotal{job.Closed.TotalDigest, data}, len(data), err
		})
		if !bytes.Equal(own.digest, job.Closed.TotalDigest) {
			own.data = nil
		}
		found <- own.data
	}()
	select {
	case data := <-found:
		if data != nil {
			return data, nil
		}
	case <-ctx.Done():
	}
	return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this box lacks the total of poll %d", job.Id)
}
