package rules

import (
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func hasLargeCosts(spec *api.JobSpec) bool {
	return slices.ContainsFunc(records.Questions(spec), question.Question.HasLargeCosts)
}

// refuseLargeCosts lasts, and so is not remembered: to version 3.0 such a request is bad in itself.
func refuseLargeCosts(when string) error {
	return Lasting(api.Refuse(api.Reason_REASON_INVALID_JOB,
		"this network takes a limit on cost, or a cost beside one, above %d only %s; until then give them in a larger unit", question.MaxValue, when))
}

// checkOnceRefused keeps the word of edition 3 for any request that was alive under it.
func (s *State) checkOnceRefused(w *api.Write) error {
	if w.ExpiresMs <= s.fourthEditionMs+records.MaxLifetime.Milliseconds() && hasLargeCosts(w.GetRequest()) {
		return refuseLargeCosts("in a request that is made after " + clock(s.fourthEditionMs+records.MaxLifetime.Milliseconds()))
	}
	return nil
}
