package rules

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// Authors' signatures go into the leaves, for auditors, and stay out of the jobs'
// records, which are written and sent far more often.

// signedPart returns a write as the log keeps it.
func signedPart(w *rulespb.Write) *api.Signed {
	return records.Abridge(w.Signer, w.Write, w.Signed.GetSignature())
}

// logSignature gives a write's signature to the first of the leaves that it has
// caused. Those of dealings and shares wait in the record for a leaf of them all.
func logSignature(w *rulespb.Write, caused []*api.Event) {
	if len(caused) > 0 && caused[0].GetSealed() != nil { // a cancellation's goes with the job's end
		caused = caused[1:]
	}
	waits := w.GetWrite().GetDeal() != nil || w.GetWrite().GetGiveShare() != nil
	// An amendment has the signatures that matter.
	if w != nil && !waits && w.Write.GetAmend() == nil && len(caused) > 0 {
		caused[0].Signed = append(caused[0].Signed, signedPart(w))
	}
}

// takeSignatures empties the waiting signatures of a job that is being edited.
func takeSignatures(record *api.Job) []*api.Signed {
	waiting := record.Signed
	record.Signed = nil
	return waiting
}
