package ledger

import (
	"bytes"
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

func (n *node) SubmitBatch(ctx context.Context, request *api.SubmitBatchRequest) (response *api.SubmitBatchResponse, err error) {
	began := time.Now()
	defer func() { n.metrics.observe("batch", began, err) }()
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()

	if len(request.Certificate.GetEntries()) == 0 {
		return nil, api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "the certificate names no ballot")
	}
	if digest := bfv.CiphertextDigest(request.Sum); !bytes.Equal(digest[:], request.Certificate.SumDigest) {
		return nil, api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "the sum is not the one that the certificate names")
	}
	batch := &rulespb.Batch{Job: request.Job, Certificate: request.Certificate, Sum: request.Sum}
	leaf, err := n.acknowledge(ctx, batch)
	if reason := api.ReasonOf(err); reason != api.Reason_REASON_UNSPECIFIED && !reason.Retryable() {
		leaf, err = n.acknowledgedBefore(batch, err)
	}
	if err != nil {
		return nil, err
	}
	proof, err := n.prove(ctx, leaf)
	return &api.SubmitBatchResponse{Proof: proof}, err
}

// acknowledge has a batch counted, and returns its leaf.
func (n *node) acknowledge(ctx context.Context, batch *rulespb.Batch) (leaf uint64, err error) {
	command := &rulespb.Command{Kind: &rulespb.Command_Batch{Batch: batch}}
	_, err = lookUp(ctx, n, func() (*api.Outcome, bool, error) {
		outcome, err := n.state.Check(ctx, command, n.replica.Now())
		return outcome, err == nil, err
	})
	if err != nil {
		return 0, err
	}
	record, err := n.state.Job(batch.Job)
	if err != nil {
		return 0, err
	}
	certificate, err := n.verifier.Certificate(ctx, record, batch.Certificate)
	if err != nil {
		return 0, err
	}
	batch.Certificate = certificate
	result, err := n.propose(ctx, command)
	if err != nil {
		return 0, err
	}
	return result.FirstLeaf + uint64(len(result.Events)) - 1, result.Err
}

// acknowledgedBefore overturns the refusal of a batch that has been counted: to
// the rules, which keep no batches, a retry looks like a second vote or a late one.
func (n *node) acknowledgedBefore(batch *rulespb.Batch, refusal error) (leaf uint64, err error) {
	counted, err := n.state.BatchOf(batch.Job, batch.Certificate.Entries[0].GetSerial())
	switch {
	case err != nil:
		return 0, err
	case counted == nil || !rules.SameBatch(counted.Certificate, batch.Certificate):
		return 0, refusal
	default:
		return counted.Leaf, nil
	}
}
