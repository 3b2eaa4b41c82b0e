package rules

import (
	"crypto/sha256"
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

type lasting struct{ error }

func (e lasting) Unwrap() error { return e.error }

// Lasting marks a refusal as one that [Lasts].
func Lasting(refusal error) error { return lasting{refusal} }

// Lasts reports whether err refuses a write of which no copy has had any effect, or
// will have at any later entry. So it is true however far behind the state is, and
// whatever stamps are still to come, provided that it was judged at the time of an entry.
func Lasts(err error) bool {
	_, ok := errors.AsType[lasting](err)
	return ok
}

func refuseForGood(reason api.Reason, format string, args ...any) (plan, error) {
	return plan{}, Lasting(api.Refuse(reason, format, args...))
}

// An UnlessLoggedError refuses a write that can no longer be made, but may have been. If
// [Made] gives its Name for a leaf so far, that has the outcome. If for none, the refusal lasts.
type UnlessLoggedError struct {
	Name    [32]byte
	Refusal error
	// Overtaken says that what the write asks has been done, or may have been. Then the refusal does not last: if it
	// made no leaf, it may in its time have been refused, or told that its work was done.
	Overtaken bool
}

func (e *UnlessLoggedError) Error() string { return e.Refusal.Error() }
func (e *UnlessLoggedError) Unwrap() error { return e.Refusal }

// Made returns the name and the outcome of the transfer, request, cancellation, revocation, enlargement,
// amendment, roll, change to a roll, move, electorate, registration, rotation or leave that logged a leaf. For any other leaf the outcome is nil.
func Made(network [32]byte, event *api.Event, leaf uint64) (name [32]byte, outcome *api.Outcome, err error) {
	switch kind := event.Kind.(type) {
	case *api.Event_Transferred:
		copy(name[:], kind.Transferred.WriteId)
		return name, &api.Outcome{Leaf: leaf}, nil
	case *api.Event_Amended:
		return amendmentName(network, kind.Amended), &api.Outcome{Leaf: leaf}, nil
	case *api.Event_Requested:
		name, err = writeBehind(network, event)
		return name, &api.Outcome{Job: event.Job}, err
	case *api.Event_Enlarged:
		name, err = writeBehind(network, event)
		return name, &api.Outcome{Job: event.Job, Leaf: leaf}, err
	case *api.Event_Revoked, *api.Event_Final:
		if event.GetRevoked() != nil || event.GetFinal().GetFailure() == api.Failure_FAILURE_CANCELLED {
			name, err = writeBehind(network, event)
			return name, &api.Outcome{Job: event.Job}, err
		}
	case *api.Event_Operator, *api.Event_Freed:
		if len(event.Signed) == 1 && isOperatorsOwn(event.Signed[0]) {
			name, err = writeBehind(network, event)
			return name, new(api.Outcome), err
		}
	case *api.Event_RollMade, *api.Event_RollChanged, *api.Event_Moved, *api.Event_ElectorateSet:
		name, err = writeBehind(network, event)
		return name, &api.Outcome{Job: max(event.Job, event.GetRollMade().GetRoll().GetId(), event.GetRollChanged().GetRoll()), Leaf: leaf}, err
	}
	return name, nil, nil
}

func isOperatorsOwn(signed *api.Signed) bool {
	w, _ := records.ActionOf(signed) // some kinds have none
	return w.GetRegister() != nil || w.GetRotate() != nil || w.GetLeave() != nil
}

// writeBehind returns the id of the one write that logged a leaf.
func writeBehind(network [32]byte, event *api.Event) ([32]byte, error) {
	signed, err := records.WriteBehind(network, event)
	return records.WriteID(signed), err
}

// amendmentName is the same for all the writes that carry an amendment.
func amendmentName(network [32]byte, amendment *api.Amendment) [32]byte {
	return sha256.Sum256(records.AmendmentMessage(network, amendment))
}

// planExpired answers a write that is no longer remembered. The refusal of a kind that
// is not named here does not last: nothing shows whether it was made in its time.
func (s *State) planExpired(w *rulespb.Write, now int64) (plan, error) {
	expired := api.Refuse(api.Reason_REASON_EXPIRED, "the write expired at %s, and ledger time is %s", clock(w.Write.GetExpiresMs()), clock(now))
	switch action := w.Write.GetAction().(type) {
	case *api.Write_Transfer, *api.Write_Request, *api.Write_MakeRoll, *api.Write_ChangeRoll, *api.Write_Move, *api.Write_SetElectorate:
		return plan{}, &UnlessLoggedError{Name: hash(w.Id), Refusal: expired}
	case *api.Write_Register, *api.Write_Rotate, *api.Write_Leave:
		// One that found its work done has no leaf, and earlier builds indexed none.
		return plan{}, &UnlessLoggedError{Name: hash(w.Id), Refusal: expired, Overtaken: true}
	case *api.Write_Publish:
		_, err := s.find(action.Publish.GetJob())
		if _, hasEnded := errors.AsType[*ArchivedError](err); hasEnded { // so its record answers, as for any late result
			return plan{}, err
		}
	case *api.Write_Amend:
		if action.Amend.GetNumber() > s.amended.GetNumber() {
			return plan{}, expired // anybody may yet carry it, and this write is then answered as done
		}
		return plan{}, &UnlessLoggedError{Name: amendmentName(s.network.ID, action.Amend), Refusal: expired}
	case *api.Write_Cancel, *api.Write_Revoke, *api.Write_Enlarge:
		// What these do is never undone, so if it is not done they were not made.
		p, err := s.planJobAction(w, now)
		if archived, ok := errors.AsType[*ArchivedError](err); ok {
			return plan{}, &ArchivedError{Job: archived.Job, expired: expired}
		}
		if err == nil && p.commit == nil {
			return plan{}, doneByWhom(w)
		}
		return plan{}, Lasting(expired)
	}
	return plan{}, expired
}

// doneByWhom answers an expired write whose work has been done, by itself or by another.
func doneByWhom(w *rulespb.Write) error {
	unknown := api.Refuse(api.Reason_REASON_EXPIRED, "the write has expired, and its answer is no longer known; what it asks for has been done, perhaps by another write")
	return &UnlessLoggedError{Name: hash(w.Id), Refusal: unknown, Overtaken: true}
}
