package rules

import (
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// planWrite sees to it that a write takes effect once, however often it comes.
func (s *State) planWrite(w *rulespb.Write, former *api.Operator, now int64) (plan, error) {
	if !isHash(w.GetId()) || !isKey(w.GetSigner()) {
		return refuse(api.Reason_REASON_MALFORMED, "the write lacks an id or a signer")
	}
	if err := checkExpiry(w.Write, now); err != nil {
		return plan{}, err
	}
	if answer, ok := s.answers.byID[hash(w.Id)]; ok {
		if answer.Refusal != nil {
			return plan{}, answer.Refusal
		}
		return plan{outcome: answer.Outcome}, nil
	}

	switch action := w.Write.GetAction().(type) {
	// A repeat of these shows in the job's own record, or does no harm.
	case *api.Write_Deal:
		return s.planDeal(w, action.Deal)
	case *api.Write_SetAnchor:
		return s.planAnchor(w.Signer, action.SetAnchor)
	case *api.Write_ReportLoss:
		return s.planLoss(w.Signer, action.ReportLoss)
	case *api.Write_GiveShare:
		return s.planShare(w, action.GiveShare)
	case *api.Write_Revoke:
		return s.planRevoke(w.Signer, action.Revoke, now)
	case *api.Write_Heartbeat:
		return s.planHeartbeat(w.Signer, now)
	case *api.Write_Amend:
		return s.planAmend(action.Amend)
	case *api.Write_Enlarge:
		return s.planEnlarge(w.Signer, action.Enlarge, now)

	// A job accepts only one of these, so they need no bound of their own.
	case *api.Write_Publish:
		p, err := s.planPublish(w.Signer, action.Publish)
		return s.remembering(w, p), err
	case *api.Write_CountLine:
		p, err := s.planCountLine(w.Signer, action.CountLine)
		return s.remembering(w, p), err
	case *api.Write_Cancel:
		p, err := s.planCancel(w.Signer, action.Cancel)
		return s.remembering(w, p), err
	}
	return s.planAccountWrite(w, former, now)
}

func checkExpiry(w *api.Write, now int64) error {
	lifetime := records.MaxLifetime
	if w.GetHeartbeat() != nil {
		lifetime = records.MaxHeartbeatLifetime
	}
	switch expires := w.GetExpiresMs(); {
	case expires <= now:
		return api.Refuse(api.Reason_REASON_EXPIRED, "the write expired at %s, and ledger time is %s", clock(expires), clock(now))
	case expires > now+lifetime.Milliseconds():
		return api.Refuse(api.Reason_REASON_MALFORMED,
			"the write expires at %s, over %v after ledger time, %s; check your clock", clock(expires), lifetime, clock(now))
	}
	return nil
}

// planAccountWrite plans the writes that belong to no job yet. Whether they are
// admissible can change from no to yes, so a refusal is remembered too.
func (s *State) planAccountWrite(w *rulespb.Write, former *api.Operator, now int64) (plan, error) {
	p, err := s.planAction(w, former, now)
	holds := s.Balance(w.Signer) + s.Operator(w.Signer).GetStake()
	switch {
	case err == nil:
		holds -= p.charge + w.Write.GetRequest().GetFee() + w.Write.GetTransfer().GetAmount()
	case mayChange(api.ReasonOf(err)):
		p = plan{commit: func() error { return err }}
	default:
		return plan{}, err
	}
	if !s.answers.haveRoom(key(w.Signer), holds) {
		return refuse(api.Reason_REASON_OVERLOADED,
			"the ledger remembers too many writes, and for now takes more only from accounts that hold more; try again after %s",
			clock(s.answers.queue[0].ExpiresMs))
	}
	if err != nil && s.Balance(w.Signer) == 0 {
		return s.remembering(w, p), &EmptyAccountError{Account: w.Signer, Refusal: err}
	}
	return s.remembering(w, p), nil
}

// An EmptyAccountError is how [State.Check] refuses a signer who has no money.
// If the stored accounts show that it once had some, the write should be logged
// all the same, so that its refusal is remembered. Otherwise it should not: any
// stranger could then fill the log.
type EmptyAccountError struct {
	Account []byte
	Refusal error
}

func (e *EmptyAccountError) Error() string { return e.Refusal.Error() }
func (e *EmptyAccountError) Unwrap() error { return e.Refusal }

// mayChange reports whether a refusal is meant as final, yet rests on state that may change.
func mayChange(reason api.Reason) bool {
	return reason == api.Reason_REASON_INSUFFICIENT_FUNDS ||
		reason == api.Reason_REASON_NOT_ALLOWED ||
		reason == api.Reason_REASON_DUPLICATE ||
		reason == api.Reason_REASON_UNDERPAID ||
		reason == api.Reason_REASON_NETWORK_FULL
}

func (s *State) planAction(w *rulespb.Write, former *api.Operator, now int64) (plan, error) {
	signer := w.Signer
	switch action := w.Write.GetAction().(type) {
	case *api.Write_Transfer:
		return s.planTransfer(w, action.Transfer)
	case *api.Write_Register:
		return s.planRegister(w, former, action.Register)
	case *api.Write_Rotate:
		return s.planRotate(w, action.Rotate, now)
	case *api.Write_Leave:
		return s.planLeave(signer, former)
	case *api.Write_Entrust, *api.Write_Keep:
		return s.planCustody(CustodyOf(w))
	case *api.Write_HandedOver:
		return s.planHandedOver(signer, action.HandedOver)
	case *api.Write_Request:
		return s.planRequest(signer, action.Request, now)
	}
	return refuse(api.Reason_REASON_MALFORMED, "the write has no action that this ledger knows")
}

// remembering makes a plan keep its answer until the write expires.
func (s *State) remembering(w *rulespb.Write, p plan) plan {
	commit := p.commit
	if commit == nil {
		return p
	}
	p.commit = func() error {
		err := commit()
		answer := &rulespb.Answer{Id: w.Id, Signer: w.Signer, ExpiresMs: w.Write.ExpiresMs}
		if !errors.As(err, &answer.Refusal) {
			answer.Outcome = p.outcome
		}
		s.answers.add(answer)
		s.changed.answers = append(s.changed.answers, answer)
		return err
	}
	return p
}
