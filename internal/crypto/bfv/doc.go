// Package bfv is threshold BFV in which every message proves itself.
//
// A committee builds one key per job, voters encrypt to it, the ledger adds,
// and any t members decrypt the sum once:
//
//	step          made by                  checked by
//	operator key  GenerateOperatorSecret   ParseOperatorKeyFor
//	dealing       Job.Deal                 Job.VerifyDealing
//	job key       SumKey, Params.SumSlices
//	vote          Job.EncryptVote          Job.VerifyVote
//	opening       Job.Open                 Job.ResumeShare
//	total         Params.NewTotal          Params.ParseTotal
//	share         ShareProver.Answer       ShareVerifier.VerifyAnswer
//	release       Job.Release              Job.VerifyRelease
//	result        Params.Tally, Params.ReadRankings
//
// Names follow docs/cryptography.md, so that the two can be read together.
// The job's [Version] selects the scheme. What only version 2 has, such as
// anchors, is in the files v2_*.go, and never changes.
// Members are numbered from 1. Every message is a byte string with one valid
// encoding, whose layout follows from the job and never from the message.
// Unless a type says otherwise it is immutable and safe for concurrent use,
// and byte slices that it takes or returns are shared, not copied.
package bfv

import "errors"

// A Digest names a message or a job.
type Digest = [32]byte

// Every error of this package matches one of these, or one of package question, under [errors.Is].
var (
	// ErrInvalidJob reports a profile, committee or size that no job may have.
	ErrInvalidJob = errors.New("bfv: invalid job")
	// ErrTooLarge reports a job that does not fit a ballot. [CheckFit] says what would.
	ErrTooLarge = errors.New("the poll asks more than one ballot can hold")
	// ErrMalformed reports bytes that are not the encoding of any value.
	ErrMalformed = errors.New("bfv: malformed message")
	// ErrBadProof reports a message whose proof does not hold.
	ErrBadProof = errors.New("bfv: proof does not hold")
	// ErrNotMember reports a member number outside 1…n.
	ErrNotMember = errors.New("bfv: no such member")
	// ErrWrongKey reports an operator key other than the one that the job pins.
	ErrWrongKey = errors.New("bfv: wrong operator key")
	// ErrIllegalVote reports a weight, a group or counts that the job does not have.
	ErrIllegalVote = errors.New("bfv: illegal vote")
	// ErrFalseSum reports a total that no legal ballots add up to.
	ErrFalseSum = errors.New("bfv: not a sum of legal ballots")
	// ErrThreshold reports dealings or shares that are not those of exactly t members.
	ErrThreshold = errors.New("bfv: not a threshold of members")
	// ErrLocked reports a tally of a locked job without the pad of its release.
	ErrLocked = errors.New("bfv: the result is locked")
	// ErrShareSpent reports a second use of a [ShareProver].
	ErrShareSpent = errors.New("bfv: share was already made")
)
