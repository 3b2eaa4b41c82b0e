// Package api holds the messages of Quorumglass's network protocol, generated
// from proto/quorumglass/v1, and the few methods that make them pleasant in Go.
// The services are in package apiconnect. This package does no networking.
package api

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Refuse returns the named error that crosses the network as a Refusal.
func Refuse(reason Reason, format string, args ...any) *Refusal {
	return &Refusal{Reason: reason, Message: fmt.Sprintf(format, args...)}
}

func (r *Refusal) Error() string {
	return r.GetReason().Name() + ": " + r.GetMessage()
}

// ReasonOf returns the reason of the Refusal in err's chain, or
// Reason_REASON_UNSPECIFIED if there is none.
func ReasonOf(err error) Reason {
	refusal, _ := errors.AsType[*Refusal](err)
	return refusal.GetReason()
}

// Retryable reports whether the same request may yet succeed.
func (r Reason) Retryable() bool {
	return r == Reason_REASON_UNAVAILABLE || r == Reason_REASON_OVERLOADED
}

// Final reports whether a job in this stage will never change again.
func (s Stage) Final() bool {
	return s == Stage_STAGE_COMPLETE || s == Stage_STAGE_FAILED
}

// LackedBallots reports whether a job failed at its seal for having too few.
func (f Failure) LackedBallots() bool {
	return f == Failure_FAILURE_TOO_FEW_BALLOTS || f == Failure_FAILURE_COMMITTEE_UNREACHABLE
}

// Name returns the reason as documents and people write it: "AlreadyVoted".
func (r Reason) Name() string { return ShortName(r.String()) }

// Name returns the stage as documents and people write it: "KeyGen".
func (s Stage) Name() string { return ShortName(s.String()) }

// Name returns the failure as documents and people write it: "TooFewBallots".
func (f Failure) Name() string { return ShortName(f.String()) }

// ShortName drops an enum constant's first word, which names its type.
func ShortName(constant string) string {
	words := strings.Split(strings.ReplaceAll(constant, "KEYGEN", "KEY_GEN"), "_")
	if len(words) == 1 {
		return constant // a number from a newer version
	}
	var name strings.Builder
	for _, word := range words[1:] {
		name.WriteString(word[:1] + strings.ToLower(word[1:]))
	}
	return name.String()
}

// MemberNumber returns the operator's place on the job's committee, counted
// from 1, or 0 if it has none.
func (j *Job) MemberNumber(operator []byte) int {
	for i, member := range j.GetDrawn().GetCommittee() {
		if string(member.GetOperator()) == string(operator) {
			return i + 1
		}
	}
	return 0
}

// AnchorOf returns the hash of a member's anchor, or nil if it has set none.
func (j *Job) AnchorOf(member int) []byte {
	for _, anchor := range j.GetAnchors() {
		if int(anchor.GetMember()) == member {
			return anchor.GetHash()
		}
	}
	return nil
}

// HasLost reports whether a member has said that it can no longer decrypt.
func (j *Job) HasLost(member int) bool { return slices.Contains(j.GetLost(), uint32(member)) }

// CanDecrypt returns how many members have not said that they no longer can.
func (j *Job) CanDecrypt() int { return len(j.GetDrawn().GetCommittee()) - len(j.GetLost()) }

// Spec returns what the job's requester asked for.
func (j *Job) Spec() *JobSpec { return j.GetRequested().GetSpec() }

// ClosesMs returns the job's close, as its moves have left it.
func (j *Job) ClosesMs() int64 {
	if moves := j.GetMoves(); len(moves) > 0 {
		return moves[len(moves)-1].GetClosesMs()
	}
	return j.Spec().GetClosesMs()
}

// EndsMs returns when the job is final at the latest, unless its close is moved.
func (j *Job) EndsMs() int64 { return j.ClosesMs() + j.Spec().GetDecryptWindowMs() }

// CloseRange returns the earliest and the latest close that a request allows.
func (s *JobSpec) CloseRange() (earliestMs, latestMs int64) {
	return cmp.Or(s.GetEarliestCloseMs(), s.GetClosesMs()), cmp.Or(s.GetLatestCloseMs(), s.GetClosesMs())
}

// fifthEdition is the first whose jobs say which they were requested under.
const fifthEdition = 5

// EarliestMs returns the earliest that a job's close may now be moved to, until everybody has voted.
func (j *Job) EarliestMs() int64 { return j.EarliestFrom(j.ClosesMs()) }

// EarliestFrom is [Job.EarliestMs] for a time at which the job had another close. From edition 5,
// one that names no earliest close keeps to any later close that it has announced.
func (j *Job) EarliestFrom(closesMs int64) int64 {
	if j.GetEdition() < fifthEdition {
		closesMs = j.Spec().GetClosesMs()
	}
	return cmp.Or(j.Spec().GetEarliestCloseMs(), closesMs)
}

// NeedsCurrentPass reports whether a job refuses this turn of a pass that has been replaced or withdrawn.
// Before edition 5 such a pass could still change the vote that it had cast.
func (j *Job) NeedsCurrentPass(turn uint32) bool { return turn == 0 || j.GetEdition() >= fifthEdition }

// WasSetAside reports whether a job's requester cancelled it after it had counted ballots.
func (j *Job) WasSetAside() bool {
	return j.Spec().GetMaySetAside() && j.GetSealed() != nil && j.GetFinal().GetFailure() == Failure_FAILURE_CANCELLED
}

// GroupNames returns the groups by which a job gives results, in the order of its turnout and counts.
func (s *JobSpec) GroupNames() []string {
	names := slices.Clip(s.GetGroups())
	for _, used := range s.GetUsedBreakdowns() {
		if uint64(used) < uint64(len(s.Breakdowns)) {
			names = append(names, s.Breakdowns[used].GetGroups()...)
		}
	}
	return names
}

// Boxed reports whether the job's ballots go to boxes, as all do from edition 3 on.
func (j *Job) Boxed() bool { return j.Spec().GetVersion() != 0 || j.GetCarried() != nil }

// Locked reports whether the result needs its organiser's release. It says nothing of whether that has come.
func (s *JobSpec) Locked() bool { return len(s.GetLockKey()) > 0 }

// RollID returns the roll that the job's passes name.
func (j *Job) RollID() uint64 { return cmp.Or(j.Spec().GetRoll(), j.GetId()) }

// Warns reports whether voters who came in time may have been shut out.
func (s *Sealed) Warns() bool { return s.GetCutShort() || len(s.GetTroubles()) > 0 }

// Voters returns how many could vote in the job, which turnout is a part of.
func (j *Job) Voters() uint32 {
	size, vacant := j.RollSize(), cmp.Or(j.GetFinal().GetRoll(), j.GetRoll()).GetVacant()
	ballots := max(j.GetTurnout().GetBallots(), j.GetFinal().GetTurnout().GetBallots())
	if j.Spec().GetElectorate() != nil {
		return max(j.ElectorateLeft().Size, ballots)
	}
	return size - min(vacant, size-min(ballots, size))
}

// ElectorateNow returns the registrar's last word on how many a contest admits, which may be that in its request.
func (j *Job) ElectorateNow() *ElectorateSet {
	requested := &ElectorateSet{TimeMs: j.GetRequested().GetTimeMs(), RollRevision: j.Spec().GetRollRevision(), Size: j.Spec().GetElectorate().GetSize()}
	return cmp.Or(cmp.Or(j.GetFinal().GetRoll(), j.GetRoll()).GetElectorate(), requested)
}

// ElectorateLeft is [Job.ElectorateNow] without those who were moved out.
func (j *Job) ElectorateLeft() *ElectorateSet {
	now, left := j.ElectorateNow(), j.GetVotersLeft()
	if j.GetFinal() == nil {
		left = cmp.Or(left, j.GetRoll().GetVotersLeft())
	}
	return &ElectorateSet{TimeMs: now.TimeMs, RollRevision: now.RollRevision, Size: cmp.Or(left, now.Size)}
}

// RollSize returns how many voters the job's roll has had, with those who have left it.
func (j *Job) RollSize() uint32 {
	size := cmp.Or(j.GetFinal().GetRoll().GetSize(), j.GetRoll().GetSize())
	if spec := j.Spec(); spec.GetRoll() == 0 && !spec.GetRollBeginsEmpty() {
		return cmp.Or(size, spec.GetRollSize(), spec.GetMaxVoters())
	}
	return size
}

// LastIDAfter returns the part's last id if it is of the revision after this one, and otherwise 0.
func (p *WatchPart) LastIDAfter(revision uint64) uint64 {
	if revision == 0 || p.GetRevision() != revision+1 {
		return 0
	}
	return p.GetLastId()
}
