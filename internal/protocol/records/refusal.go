package records

import (
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/question"
)

// reasons is searched in order, since an error of package ballot may wrap one of bfv.
var reasons = []struct {
	err    error
	reason api.Reason
}{
	{ballot.ErrIneligible, api.Reason_REASON_INELIGIBLE},
	{ballot.ErrBadSignature, api.Reason_REASON_BAD_SIGNATURE},
	{ballot.ErrBadProof, api.Reason_REASON_BAD_PROOF},
	{question.ErrInvalid, api.Reason_REASON_INVALID_JOB},
	{ballot.ErrInvalidBatch, api.Reason_REASON_BAD_CERTIFICATE},
	{ballot.ErrBadCertificate, api.Reason_REASON_BAD_CERTIFICATE},
	{bfv.ErrInvalidJob, api.Reason_REASON_INVALID_JOB},
	{bfv.ErrTooLarge, api.Reason_REASON_INVALID_JOB},
	{bfv.ErrBadProof, api.Reason_REASON_BAD_PROOF},
	{bfv.ErrNotMember, api.Reason_REASON_NOT_ALLOWED},
}

// Refusal gives an error of package bfv or ballot its name in the API, which is
// Malformed if none fits better. It leaves nil and refusals as they are.
func Refusal(err error) error {
	if err == nil || api.ReasonOf(err) != api.Reason_REASON_UNSPECIFIED {
		return err
	}
	for _, row := range reasons {
		if errors.Is(err, row.err) {
			return api.Refuse(row.reason, "%v", err)
		}
	}
	return malformed("%v", err)
}

func malformed(format string, args ...any) error {
	return api.Refuse(api.Reason_REASON_MALFORMED, format, args...)
}

func invalid(format string, args ...any) error {
	return api.Refuse(api.Reason_REASON_INVALID_JOB, format, args...)
}

func badCertificate(format string, args ...any) error {
	return api.Refuse(api.Reason_REASON_BAD_CERTIFICATE, "the certificate is not well formed: "+format, args...)
}
