package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
)

// reportFork adds any fork that the client has met while it fetched the poll, or
// that lies between a receipt's checkpoint and the poll's.
func (s *liveSource) reportFork(ctx context.Context, report *Report, receipt *api.Receipt) {
	if receipt != nil && s.client.Fork() == nil {
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		// If this cannot tell, the search for the receipt's ballot still has.
		s.client.Compare(ctx, receipt.GetProof().GetCheckpoint(), s.proven.Proof.GetCheckpoint())
	}
	fork := s.client.Fork()
	if fork == nil || slices.ContainsFunc(report.Findings, func(f Finding) bool { return f.Fault == Forked }) {
		return
	}
	c := new(check)
	c.find(Forked, "%v", fork)
	report.add("history", c)
	report.Established = false
}

// isForked is for an audit that could not be finished. Honest replicas stop at a fork, and rolls and rows
// need the word of Q. But any one replica can prove that its log does not extend a receipt's.
func (s *liveSource) isForked(ctx context.Context, receipt *api.Receipt) bool {
	if receipt != nil && s.client.Fork() == nil {
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		s.client.Checkpoint(ctx, receipt.GetProof().GetCheckpoint()) // the client keeps any fork that this shows
	}
	return s.client.Fork() != nil
}

// reportRival is for a receipt of a longer history than the ledger's, which nobody can hold to a proof of consistency.
// It is of another history all the same if its leaf comes after the poll's end, or if the log has another in that place.
func (s *liveSource) reportRival(ctx context.Context, report *Report, receipt *api.Receipt) bool {
	network, rival := s.client.Evidence(), s.proven.Proof
	if _, err := network.Receipt(receipt); err != nil || receipt.GetJob() != s.job.GetId() {
		return false
	}
	if leaf := receipt.Proof.Leaves[0]; leaf.Index <= slices.Max(s.job.Leaves) {
		ctx, cancel := context.WithTimeout(ctx, s.timeout)
		defer cancel()
		page, err := s.client.Leaves(ctx, leaf.Index)
		if err != nil || page.Leaves[0].Index != leaf.Index || bytes.Equal(page.Leaves[0].Data, leaf.Data) {
			return false
		}
		rival = page
	}
	c := new(check)
	c.find(ReceiptNotCounted, "the ledger signed this receipt, and the audited history rules its ballot out; both histories are signed by %s",
		network.SignedBoth(receipt.Proof.Checkpoint, rival.GetCheckpoint()))
	report.add("history", c)
	report.Established = false
	return true
}
