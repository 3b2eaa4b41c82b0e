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
func (r Reason) Name() string { return camelCase(r.String()) }

// Name returns the stage as documents and people write it: "KeyGen".
func (s Stage) Name() string { return camelCase(s.String()) }

// Name returns the failure as documents and people write it: "TooFewBallots".
func (f Failure) Name() string { return camelCase(f.String()) }

// camelCase drops an enum constant's first word, which names its type.
func camelCase(constant string) string {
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

// RollSize returns how many voters the job's roll has, which turnout is a part of.
func (j *Job) RollSize() uint32 {
	return cmp.Or(j.GetFinal().GetRoll().GetSize(), j.GetRoll().GetSize(), j.Spec().GetRollSize(), j.Spec().GetMaxVoters())
}

// LastIDAfter returns the part's last id if it is of the revision after this one, and otherwise 0.
func (p *WatchPart) LastIDAfter(revision uint64) uint64 {
	if revision == 0 || p.GetRevision() != revision+1 {
		return 0
	}
	return p.GetLastId()
}
