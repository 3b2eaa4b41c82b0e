package evidence

import (
	"bytes"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Receipt checks that the log counts the receipt's ballot in the receipt's job,
// and returns the batch that holds it. It is for the voter to compare the
// receipt's digest with that of their own ballot.
func (n *Network) Receipt(receipt *api.Receipt) (*api.Batch, error) {
	events, err := n.Events(receipt.GetProof())
	if err != nil {
		return nil, err
	}
	return ReadReceipt(receipt, events)
}

// ReadReceipt is [Network.Receipt] for the events of a proof that has been checked.
func ReadReceipt(receipt *api.Receipt, events []Event) (*api.Batch, error) {
	if len(events) != 1 || events[0].GetBatch() == nil || events[0].GetJob() != receipt.GetJob() {
		return nil, fmt.Errorf("%w: it does not show a batch of poll %d", ErrWrongReceipt, receipt.GetJob())
	}
	batch := events[0].GetBatch()
	for _, entry := range records.Counted(batch) {
		if entry.GetSerial() == receipt.GetSerial() && bytes.Equal(entry.GetBallotDigest(), receipt.GetBallotDigest()) {
			return batch, nil
		}
	}
	return nil, fmt.Errorf("%w: batch %d did not count this ballot", ErrWrongReceipt, batch.GetNumber())
}
