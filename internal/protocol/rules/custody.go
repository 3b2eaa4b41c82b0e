package rules

import (
	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A final job is no longer in memory, so the rules know only for how long each
// operator may have ballots to keep. They log who entrusts what to whom, and the
// ledger works out each job's keepers from those leaves: see records.Keepers.

// CustodyOf returns the leaf that an Entrust or a Keep would log, or nil for any other write.
func CustodyOf(w *rulespb.Write) *api.Custody {
	switch action := w.GetWrite().GetAction().(type) {
	case *api.Write_Entrust:
		return &api.Custody{Job: action.Entrust.GetJob(), From: w.Signer, Keeper: action.Entrust.GetKeeper()}
	case *api.Write_Keep:
		return &api.Custody{Job: action.Keep.GetJob(), Keeper: w.Signer}
	}
	return nil
}

func (s *State) planCustody(custody *api.Custody) (plan, error) {
	keeper, entrusting := s.Operator(custody.Keeper), len(custody.From) > 0
	switch {
	case custody.Job == 0 || custody.Job > s.jobCount || s.checkNotLost(custody.Job) != nil || s.open[custody.Job] != nil:
		return refuse(api.Reason_REASON_NOT_ALLOWED, "job %d has not ended", custody.Job)
	case entrusting && !s.Operator(custody.From).GetLeaving():
		return refuse(api.Reason_REASON_NOT_ALLOWED, "only an operator that is leaving hands ballots over")
	case !isRegistered(keeper) || (entrusting && keeper.Leaving):
		return refuse(api.Reason_REASON_NOT_ALLOWED, "a keeper must be an operator that is staying")
	}
	p := will(0, func() {
		s.log(&api.Event{Kind: &api.Event_Custody{Custody: custody}})
		if entrusting {
			op := copyOperator(keeper)
			op.Entrusted++
			op.KeepsUntilMs = s.step.now + s.genesis.RetentionMs
			s.putOperator(op)
		}
	})
	if entrusting {
		return s.charging(p, custody.From, 0, "handing over")
	}
	return p, nil
}

// planHandedOver takes a leaver's word, as the network takes its word that it has
// not wiped its disk. The time tells a word that was given before a later job ended.
func (s *State) planHandedOver(identity []byte, handed *api.HandedOver) (plan, error) {
	old := s.Operator(identity)
	if !old.GetLeaving() || old.OpenJobs > 0 || old.KeepsUntilMs == 0 || old.KeepsUntilMs != handed.GetKeepsUntilMs() {
		return refuse(api.Reason_REASON_NOT_ALLOWED, "the signer is not leaving, or has other ballots to hand over")
	}
	return will(0, func() {
		s.log(&api.Event{Kind: &api.Event_Relieved{Relieved: &api.Relieved{Operator: identity, KeepsUntilMs: old.KeepsUntilMs}}})
		op := copyOperator(old)
		op.KeepsUntilMs = 0
		s.putOperator(op)
		s.step.mayDepart = true
	}), nil
}
