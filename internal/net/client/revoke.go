package client

import (
	"context"
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Revocations fetches, for an audit, the log's proof of the revocations among the
// serials that a batch skipped. It has no leaves if they had all voted.
func (c *Client) Revocations(ctx context.Context, id uint64, batch *api.Batch) (*api.LogProof, error) {
	return Read(ctx, c, func(ctx context.Context, g *Gateway) (*api.LogProof, error) {
		response, err := g.Ledger.GetFates(ctx, &api.GetFatesRequest{Job: id, Serials: batch.GetSkipped()})
		if err != nil {
			return nil, err
		}
		events, err := c.network.Events(response.GetProof())
		if err != nil {
			return nil, FalseAnswer(err)
		}
		revocations := &api.LogProof{Checkpoint: response.Proof.Checkpoint}
		var explained []uint32
		for i, event := range events {
			if event.GetJob() != id {
				continue
			}
			if event.GetRevoked() != nil {
				revocations.Leaves = append(revocations.Leaves, response.Proof.Leaves[i])
			}
			explained = append(explained, event.GetRevoked().GetSerials()...)
			for _, entry := range records.Counted(event.GetBatch()) {
				explained = append(explained, entry.GetSerial())
			}
		}
		if slices.ContainsFunc(batch.GetSkipped(), func(serial uint32) bool { return !slices.Contains(explained, serial) }) {
			return nil, FalseAnswer(errors.New("it does not show why a batch skipped a serial"))
		}
		return revocations, nil
	})
}

// A VotedPage has the voter numbers that the log shows to have been counted in some of a poll's batches.
type VotedPage struct {
	Serials []uint32
	// Next is the number of the batch that follows them.
	Next uint32
}

// Voted reads some batches, from the one numbered from. Call it again with Next, until that is from.
func (c *Client) Voted(ctx context.Context, id uint64, from uint32) (VotedPage, error) {
	proof, err := c.Batches(ctx, id, from, 0)
	if err != nil || proof == nil {
		return VotedPage{Next: from}, err
	}
	leaves := proof.GetLeaves()
	page := VotedPage{Next: from + uint32(len(leaves))}
	events, err := c.network.Events(proof)
	for _, event := range events {
		for _, entry := range records.Counted(event.GetBatch()) {
			page.Serials = append(page.Serials, entry.GetSerial())
		}
	}
	return page, err
}

// IsRevoked reports whether a pass has been withdrawn. A yes is proved, and a no is the word of two gateways.
func (c *Client) IsRevoked(ctx context.Context, id uint64, serial uint32) (bool, error) {
	return Ask(ctx, c, Question[bool]{
		First: id,
		Grave: true,
		Put: func(ctx context.Context, g *Gateway) (bool, error) {
			revoked, err := c.revokedFrom(ctx, g, id, []uint32{serial})
			return len(revoked) > 0, err
		},
		Doubt: func(revoked bool) bool { return !revoked },
	})
}

// RevokedAmong returns, in order, those of some serials that the log shows to be revoked.
// A gateway that shows fewer than atLeast is passed over. Serials that have voted make it slower.
func (c *Client) RevokedAmong(ctx context.Context, id uint64, serials []uint32, atLeast uint32) ([]uint32, error) {
	return Read(ctx, c, func(ctx context.Context, g *Gateway) (revoked []uint32, err error) {
		for asked := range slices.Chunk(serials, mostFateSerials) {
			found, err := c.revokedFrom(ctx, g, id, asked)
			if err != nil {
				return nil, err
			}
			revoked = append(revoked, found...)
		}
		revoked = slices.Compact(slices.Sorted(slices.Values(revoked)))
		if len(revoked) < int(atLeast) {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "it shows only %d of the %d revoked passes", len(revoked), atLeast)
		}
		return revoked, nil
	})
}

// mostFateSerials is what one GetFates takes.
const mostFateSerials = 256

// revokedFrom asks until an answer tells of no more of the serials, since each has only so many leaves.
func (c *Client) revokedFrom(ctx context.Context, g *Gateway, id uint64, serials []uint32) (revoked []uint32, err error) {
	for len(serials) > 0 {
		fates, err := c.BoxedFatesFrom(ctx, g, &api.Job{Id: id}, serials...)
		if err != nil {
			return nil, err
		}
		var untold []uint32
		for _, serial := range serials {
			if fate := fates.Voters[serial]; fate.Withdrawn {
				revoked = append(revoked, serial)
			} else if fate.Turns == 0 {
				untold = append(untold, serial)
			}
		}
		if len(untold) == len(serials) {
			break
		}
		serials = untold
	}
	return revoked, nil
}
