package audit

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
)

// ErrBadReceipt reports an [Options.Receipt] that the network did not sign for
// the audited poll. It says nothing of the poll.
var ErrBadReceipt = errors.New("not a receipt of this poll")

// A search looks for a receipt's ballot among the audited batches. A receipt is
// checked against a checkpoint of its own, so a ledger that keeps two histories
// could sign it in one and tally the other. Only this search shows that.
type search struct {
	receipt *api.Receipt
	era     *era.Era
	found   *api.Batch
	// number is that of the receipt's batch, and rival the checkpoint under which the audited history has that number.
	number uint32
	rival  string

	rowSearch
}

func (e *examination) startSearch(receipt *api.Receipt) error {
	switch {
	case receipt == nil:
		return nil
	case e.depth != Full:
		return errors.New("only a full audit can look for a receipt's ballot")
	case receipt.GetJob() != e.record.GetId():
		return fmt.Errorf("%w: it is for poll %d, and this is poll %d", ErrBadReceipt, receipt.GetJob(), e.record.GetId())
	}
	then, err := e.network.Then(receipt.GetProof().GetCheckpoint(), receipt.GetEras()...)
	if err != nil {
		return e.badReceipt(err)
	}
	e.search.era = then.Era()
	shown, err := then.Receipt(receipt)
	if err != nil {
		return e.badReceipt(err)
	}
	e.search.receipt, e.search.number, e.search.wanted = receipt, shown.Batch.GetNumber(), shown.Row
	return nil
}

// badReceipt is nil for one whose own checkpoint shows that the log has forked, which checkLog reports.
func (e *examination) badReceipt(err error) error {
	if e.network.Fork() != nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrBadReceipt, err)
}

// pass takes one batch that is proved to be in the log.
func (s *search) pass(number uint32, checkpoint string) {
	if number == s.number {
		s.rival = checkpoint
	}
}

// see takes one counted entry of a batch.
func (s *search) see(batch *api.Batch, entry *api.Certificate_Entry) {
	if s.receipt != nil && entry.GetSerial() == s.receipt.GetSerial() && bytes.Equal(entry.GetBallotDigest(), s.receipt.GetBallotDigest()) {
		s.found = batch
	}
}

func (e *examination) checkReceipt(c *check) {
	serial, batch := e.search.receipt.GetSerial(), e.search.found
	switch {
	case e.record.GetKeyed() != nil && e.report.Counted == nil:
		c.cannot("the poll's batches could not be gone through")
	case batch == nil && slices.Contains(e.report.Counted, serial):
		c.find(ReceiptNotCounted, "the ledger signed this receipt, and the audited history counts another ballot for voter number %d%s", serial, e.blame())
	case batch == nil:
		c.find(ReceiptNotCounted, "the ledger signed this receipt, and the audited history has no ballot for voter number %d%s", serial, e.blame())
	case !e.complete():
		c.show("voter number %d's ballot is in batch %d; the poll failed, so it is in no result", serial, batch.GetNumber())
	case e.report.Verdict != OK:
		c.cannot("voter number %d's ballot is listed in batch %d, but the result is not shown to be the sum of the batches", serial, batch.GetNumber())
	default:
		c.show("voter number %d's ballot is in batch %d, and so in the result", serial, batch.GetNumber())
	}
}

// blame names the replicas that signed a receipt whose ballot was not counted, and also a log
// that rules its batch out: by another of that number, or by ending the poll with fewer. No honest
// log has both, so the checkpoints' sizes do not matter. A batch that is merely missing blames nobody.
func (e *examination) blame() string {
	rival := e.search.rival
	if final := e.logged().GetFinal(); rival == "" && final != nil && e.search.number >= final.GetTurnout().GetBatches() {
		rival = e.proof().GetCheckpoint()
	}
	return e.signersOfBoth(rival)
}

// signersOfBoth ends a finding with those that signed both the receipt's checkpoint and its rival.
func (e *examination) signersOfBoth(rival string) string {
	both := e.network.SignedBoth(e.search.receipt.GetProof().GetCheckpoint(), rival)
	if len(both) == 0 {
		return ""
	}
	return "; both histories are signed by " + both.String()
}
