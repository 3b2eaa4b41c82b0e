package audit

import (
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// sumUp says what the checks establish, and whose word stands for the rest.
func (e *examination) sumUp() {
	r, final := e.report, e.record.GetFinal()
	r.Established = e.complete() && e.depth == Full && r.Verdict == OK && !e.lacksPad()
	r.Signers = evidence.Signers(e.record, e.unconfirmed)
	if e.depth == Quick && e.complete() {
		r.Trusted = append(r.Trusted, evidence.TrustedBallots, evidence.TrustedKey)
		r.Signers = evidence.Signers(e.record, final.GetBatchesSigned())
	}
	if word, ok := ledgersWord[final.GetFailure()]; ok {
		if hasRows(e.record) && e.record.Sealed != nil && final.Failure == api.Failure_FAILURE_LEDGER_UNAVAILABLE {
			word = "that the ledger was down, or had no total from the boxes, for most of the window"
		}
		r.Trusted = append(r.Trusted, word+", which is only the ledger's word")
	}
}

// ledgersWord has what no log can show of each failure. It records what the
// ledger took, and not what the ledger was sent.
var ledgersWord = map[api.Failure]string{
	api.Failure_FAILURE_RANDOMNESS_TIMEOUT: "that the beacon did not come in time",
	api.Failure_FAILURE_KEYGEN_TIMEOUT:     "that the absent members sent no dealing in time",
	api.Failure_FAILURE_DECRYPTION_TIMEOUT: "that the absent members sent no share in time",
	api.Failure_FAILURE_LEDGER_UNAVAILABLE: "that the ledger was down for most of the window",
}

// checkOutage checks what the log can show of a failure as LedgerUnavailable. That
// reason only ever replaces a timeout, so it cannot come before one was due.
func (e *examination) checkOutage(c *check) {
	final, timeout := e.record.GetFinal(), api.Failure_FAILURE_DECRYPTION_TIMEOUT
	switch {
	case e.record.GetDrawn() == nil:
		timeout = api.Failure_FAILURE_RANDOMNESS_TIMEOUT
	case e.record.GetKeyed() == nil:
		timeout = api.Failure_FAILURE_KEYGEN_TIMEOUT
	case e.record.GetSealed().GetTurnout() != nil && e.record.Sealed.TimeMs >= e.record.EndsMs():
		// A poll whose ballots went to boxes may lack some just because the ledger was out until its deadline.
	case records.TooFew(final.GetTurnout(), e.record.Spec()):
		c.find(BrokenRule, "the poll failed as LedgerUnavailable, and had too few ballots to need a decryption")
	}
	if early := e.deadline(timeout) - final.GetTimeMs(); early > 0 {
		c.find(BrokenRule, "the poll failed as LedgerUnavailable with %d ms of its window still to run", early)
	}
	if len(final.GetAbsent()) > 0 {
		c.find(BrokenRule, "the poll failed as LedgerUnavailable, and yet blames members %v", final.GetAbsent())
	}
	c.show("the poll failed as LedgerUnavailable, once its window had run out")
}

// heldBy names the keepers that a row's leaf says signed for its ballot.
func heldBy(row evidence.TakenRow) string {
	var keepers []string
	for keeper := range 32 {
		if row.Holders>>keeper&1 == 1 {
			keepers = append(keepers, fmt.Sprint(keeper+1))
		}
	}
	return "signed for by keepers " + strings.Join(keepers, ", ")
}

// signedBy names the members behind a batch, whose certificate has been verified.
func signedBy(batch *api.Batch) string {
	var members []string
	for _, signature := range batch.GetCertificate().GetSignatures() {
		members = append(members, fmt.Sprint(signature.GetMember()))
	}
	return "signed by members " + strings.Join(members, ", ")
}
