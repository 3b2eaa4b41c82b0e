// Package ballot is what voters send: the registrar's credentials, and signed,
// encrypted ballots. For version 2 it also has batches of ballots, with the
// certificates that let the ledger add them unseen.
//
// A ballot has three encodings, which all give the same [Row]:
//
//	whole  header ‖ ciphertext ‖ proof ‖ parent ‖ signature
//	stub   header ‖ the ciphertext's digest ‖ the proof's hash ‖ parent ‖ signature
//	bare   stub ‖ ciphertext
//
// Only a change has a parent: the stub of the ballot that it replaces, less that
// one's own parent. Each encoding says its version, so only checking it takes a job.
package ballot

import "errors"

// Every error of this package matches one of these, or comes from making a vote, under [errors.Is].
var (
	// ErrIneligible reports a credential that gives no right to vote in this poll.
	ErrIneligible = errors.New("ballot: ineligible credential")
	// ErrMalformed reports bytes or text that are not the encoding of any value.
	ErrMalformed = errors.New("ballot: malformed")
	// ErrBadSignature reports a ballot that the credential's holder did not sign.
	ErrBadSignature = errors.New("ballot: not signed by the credential's holder")
	// ErrBadChange reports a turn or a change key that the poll does not allow, or a change that does not follow its parent.
	ErrBadChange = errors.New("ballot: the vote cannot be changed that way")
	// ErrBadProof reports a ballot that does not prove its vote legal.
	ErrBadProof = errors.New("ballot: vote is not proved legal")
	// ErrWrongOpening reports a ballot that does not hold the vote claimed for it.
	ErrWrongOpening = errors.New("ballot: does not hold the claimed vote")
	// ErrInvalidBatch reports entries that cannot form a batch.
	ErrInvalidBatch = errors.New("ballot: invalid batch")
	// ErrBadCertificate reports a batch that a threshold of members did not sign.
	ErrBadCertificate = errors.New("ballot: bad certificate")
)
