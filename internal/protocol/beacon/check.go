package beacon

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// ErrWrongDraw reports a job whose committee is not what the public data gives.
var ErrWrongDraw = errors.New("beacon: wrong draw")

// CheckDraw repeats a job's draw, as an auditor does: it checks the request's
// digest, the beacon, and the committee seat by seat. The registry is the blob
// that the request names. For a job with no committee, it checks that one which
// failed as NotEnoughOperators did lack them.
//
// It takes the record as given: that its milestones are in the log is for the
// caller to check.
func (s *Source) CheckDraw(job *api.Job, registry []byte) error {
	requested := job.GetRequested()
	if digest := s.network.RequestDigest(job.GetId(), requested); !bytes.Equal(digest[:], requested.GetDigest()) {
		return fmt.Errorf("%w: the request does not match its digest", ErrWrongDraw)
	}
	operators, err := records.ParseRegistry(requested.RegistryHash, registry)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrWrongDraw, err)
	}
	if job.Drawn == nil {
		enough := uint64(operators.Eligible()) >= uint64(job.Spec().GetCommittee())
		if enough && job.GetFinal().GetFailure() == api.Failure_FAILURE_NOT_ENOUGH_OPERATORS {
			return fmt.Errorf("%w: the job failed for want of operators, yet %d were eligible", ErrWrongDraw, operators.Eligible())
		}
		return nil
	}
	if err := s.Verify(requested, job.Drawn.Beacon); err != nil {
		return err
	}
	identities, ok := operators.Draw(requested, job.Drawn.Beacon)
	if !ok || len(identities) != len(job.Drawn.Committee) {
		return fmt.Errorf("%w: the committee has %d members, and the draw gives %d", ErrWrongDraw, len(job.Drawn.Committee), len(identities))
	}
	for i, member := range job.Drawn.Committee {
		if !bytes.Equal(member.GetOperator(), identities[i]) {
			return fmt.Errorf("%w: member %d is %x, and the draw gives %x", ErrWrongDraw, i+1, member.GetOperator(), identities[i])
		}
	}
	return nil
}
