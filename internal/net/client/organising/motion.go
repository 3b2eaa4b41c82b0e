package organising

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/count"
)

// checkMotions refuses a motion that the ledger would take, and count the wrong way round.
func checkMotions(spec *api.JobSpec) error {
	for i, q := range spec.GetQuestions() {
		if q.GetKind() != api.Question_KIND_MOTION {
			continue
		}
		if err := count.CheckSides(q.GetOptions()); err != nil {
			return api.Refuse(api.Reason_REASON_MALFORMED, "question %d %v", i+1, err)
		}
	}
	return nil
}
