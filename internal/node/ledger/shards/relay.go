package shards

import (
	"cmp"
	"context"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
)

var errUnborne = errors.New("they say so, but the log does not")

// A Relayed is a dealing or a share that a member has sent to a replica.
type Relayed struct {
	Job        *api.Job
	Write      *api.SignedWrite
	Attachment []byte
	// Settled catches up, and reports whether the replica's own state now has an answer for the member.
	Settled func() bool
}

// Relay passes work to the box where the rest of its job's meets, or else another. No box is believed that says that the
// ledger took it, or that it came too late: it returns nil only once it is settled. A refusal is that of most of the boxes.
func (l *Link) Relay(ctx context.Context, work Relayed) error {
	shard, err := l.Shard(work.Job.Requested.Shard)
	if err != nil {
		return err
	}
	for _, box := range boxclient.Carriers(work.Job.Id, shard.Keepers()) {
		err = shard.Carry(ctx, boxclient.Delivery{Job: work.Job.Id, Write: work.Write, Attachment: work.Attachment, First: uint32(box + 1)})
		if work.Settled() {
			return nil
		}
		if err != nil && api.ReasonOf(err) != api.Reason_REASON_TOO_LATE { // which is only one box's word
			break
		}
	}
	if isOfBytes(err) {
		return err
	}
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ballot boxes of shard %d have not brought this to the ledger: %v", work.Job.Requested.Shard, cmp.Or(err, errUnborne))
}

// isOfBytes picks out the refusals that only a box can give, since no replica checks the work.
func isOfBytes(err error) bool {
	reason := api.ReasonOf(err)
	return reason == api.Reason_REASON_BAD_PROOF || reason == api.Reason_REASON_MALFORMED || reason == api.Reason_REASON_TOO_LARGE
}
