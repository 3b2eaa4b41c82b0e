package holder

import (
	"context"
	"crypto/ed25519"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// IsMember reports whether a key sits on the committee of one of the shard's open polls.
func (h *Holder) IsMember(key ed25519.PublicKey) bool { return h.polls.hasMember(key) }

// Poll returns an open poll's record, or nil, and a channel that is closed when that may have changed. The record must not be changed.
// Its dealings and shares so far have only their members and hashes, and lack any that the replicas took before edition 5.
func (h *Holder) Poll(id uint64) (job *api.Job, changed <-chan struct{}) { return h.polls.get(id) }

// Await returns the record of one of the shard's polls once it has reached a stage, or has ended.
func (h *Holder) Await(ctx context.Context, id uint64, stage api.Stage) (*api.Job, error) {
	for {
		job, changed := h.polls.get(id)
		if job == nil {
			// It has ended, or is another shard's, or the box has just started, or is behind.
			if final, err := h.lookUp(ctx, id); final != nil || err != nil {
				return final, err
			}
		} else if job.Stage >= stage {
			return job, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this box has not read that poll %d has reached the stage %s", id, stage.Name())
		}
	}
}

// lookUp returns a poll's record if that is final. It adds one that is open, once the box has read of its request.
func (h *Holder) lookUp(ctx context.Context, id uint64) (final *api.Job, err error) {
	record, err := h.cfg.Log.Record(ctx, id)
	switch {
	case err != nil:
		return nil, rpc.Refusal(err)
	case record.Requested.Shard != h.cfg.Shard:
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "poll %d is not of shard %d", id, h.cfg.Shard)
	case record.Stage.Final():
		return record, nil
	}
	h.polls.Poll(record)
	return nil, nil
}

// awaitLeaf is [Holder.Await] for a caller who claims to have seen the stage, and so may be a moment ahead of the box.
func (h *Holder) awaitLeaf(ctx context.Context, id uint64, stage api.Stage) (*api.Job, error) {
	if job, _ := h.polls.get(id); job != nil && job.Stage >= stage {
		return job, nil
	}
	ctx, cancel := context.WithTimeout(ctx, intake.WorkLag)
	defer cancel()
	job, err := h.Await(ctx, id, stage)
	if api.ReasonOf(err).Retryable() {
		sleep.Wake(h.doubtLog)
	}
	return job, err
}
