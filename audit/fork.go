package audit

import (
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
