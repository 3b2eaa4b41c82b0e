package evidence

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// An Acknowledgement is what a receipt shows.
type Acknowledgement struct {
	// PastEra says that it rests on keys which have since been retired, and which could still sign anything.
	PastEra bool
	TimeMs  int64
	// Exactly one of these is set: the batch that holds the ballot, or from edition 3 its row.
	Batch *api.Batch
	Row   *api.Row
}

// Receipt checks that the log counts the receipt's ballot in the receipt's job.
// It is for the voter to compare the receipt's digest with that of their own ballot.
func (n *Network) Receipt(receipt *api.Receipt) (*Acknowledgement, error) {
	events, err := n.Events(receipt.GetProof())
	if err != nil {
		return nil, err
	}
	return ReadReceipt(receipt, events)
}

// ReadReceipt is [Network.Receipt] for the events of a proof that has been checked.
func ReadReceipt(receipt *api.Receipt, events []Event) (*Acknowledgement, error) {
	if len(events) == 1 && receipt.GetRow() != nil {
		return readRowReceipt(receipt, events)
	}
	if len(events) != 1 || events[0].GetBatch() == nil || events[0].GetJob() != receipt.GetJob() {
		return nil, fmt.Errorf("%w: it does not show a batch of poll %d", ErrWrongReceipt, receipt.GetJob())
	}
	batch := events[0].GetBatch()
	for _, entry := range records.Counted(batch) {
		if entry.GetSerial() == receipt.GetSerial() && bytes.Equal(entry.GetBallotDigest(), receipt.GetBallotDigest()) {
			return &Acknowledgement{TimeMs: batch.TimeMs, Batch: batch}, nil
		}
	}
	return nil, fmt.Errorf("%w: batch %d did not count this ballot", ErrWrongReceipt, batch.GetNumber())
}

func readRowReceipt(receipt *api.Receipt, events []Event) (*Acknowledgement, error) {
	leaf, err := ReadRow(receipt.Row, events)
	if err != nil {
		return nil, err
	}
	row := receipt.Row.Row
	if row.Job != receipt.Job || row.Serial != receipt.Serial || !bytes.Equal(row.Digest, receipt.BallotDigest) {
		return nil, fmt.Errorf("%w: its row is that of another ballot", ErrWrongReceipt)
	}
	return &Acknowledgement{TimeMs: leaf.TimeMs, Row: row}, nil
}

// ReadRow returns the one of some proved events that acknowledges a row.
func ReadRow(proof *api.RowProof, events []Event) (*api.Bundled, error) {
	at := slices.IndexFunc(events, func(event Event) bool { return event.Index == proof.GetLeaf() })
	if at < 0 || !intake.Acknowledges(events[at].GetBundled(), proof) {
		return nil, fmt.Errorf("%w: event %d does not have this row", ErrWrongReceipt, proof.GetLeaf())
	}
	return events[at].GetBundled(), nil
}
