package audit

import (
	"bytes"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A rowSearch is a [search] among the rows of a poll of version 3.
type rowSearch struct {
	wanted *api.Row
	// match is the audited history's copy of that row, and last its voter's last.
	match, last evidence.TakenRow
	// digest is that of the rows that were gone through.
	digest []byte
}

func (s *rowSearch) among(rows []evidence.TakenRow) {
	if s.wanted == nil {
		return
	}
	for _, row := range rows {
		s.digest = intake.Chain(s.digest, row.Row)
		if row.Serial != s.wanted.Serial {
			continue
		}
		if s.last = row; sameRow(row.Row, s.wanted) {
			s.match = row
		}
	}
}

func (e *examination) checkRowReceipt(c *check) {
	serial, match, last := e.search.receipt.GetSerial(), e.search.match, e.search.last
	switch {
	case e.record.GetKeyed() != nil && e.report.Counted == nil:
		c.cannot("the poll's rows could not be gone through")
	case last.Row == nil:
		c.find(ReceiptNotCounted, "the ledger signed this receipt, and the audited history has no ballot for voter number %d%s", serial, e.blameForRow())
	case match.Row == nil:
		c.find(ReceiptNotCounted, "the ledger signed this receipt, and the audited history counts another ballot for voter number %d%s", serial, e.blameForRow())
	case !e.complete():
		c.show("%s is in event %d; the poll failed, so it is in no result", ballotOf(match.Row), match.Leaf)
	case e.report.Verdict != OK:
		c.cannot("%s is listed in event %d, but the result is not shown to be the sum of the ballots", ballotOf(match.Row), match.Leaf)
	case match != last:
		c.show("%s is in event %d, and was replaced: it is change %d that is in the result", ballotOf(match.Row), match.Leaf, last.Turn)
	default:
		c.show("%s is in event %d, and so in the result", ballotOf(match.Row), match.Leaf)
	}
}

// blameForRow names the replicas that signed a receipt, and also a log that ends its poll
// without its row. That takes all the rows of that log: one that is merely missing blames nobody.
func (e *examination) blameForRow() string {
	if final := e.logged().GetFinal(); final == nil || !bytes.Equal(e.search.digest, final.GetTurnout().GetRowsDigest()) {
		return ""
	}
	return e.signersOfBoth(e.proof().GetCheckpoint())
}
