// Package ballot is what voters and committee members exchange: the registrar's
// credentials, encrypted ballots, and batches of ballots with the certificates
// that let the ledger add them unseen.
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
	// ErrBadProof reports a ballot that does not prove its vote legal.
	ErrBadProof = errors.New("ballot: vote is not proved legal")
	// ErrWrongOpening reports a ballot that does not hold the vote claimed for it.
	ErrWrongOpening = errors.New("ballot: does not hold the claimed vote")
	// ErrInvalidBatch reports entries that cannot form a batch.
	ErrInvalidBatch = errors.New("ballot: invalid batch")
	// ErrBadCertificate reports a batch that a threshold of members did not sign.
	ErrBadCertificate = errors.New("ballot: bad certificate")
)
