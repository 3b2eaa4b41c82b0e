package cli

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/roll"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// revoke withdraws the pass with a voter number, unless it has voted, and enters its voter
// under a spare number, which it returns. The register says so before the ledger
// does, so that after a crash the same command finishes the work.
func (l *lateIssue) revoke(ctx context.Context, c *client.Client, job *api.Job, r *register, old uint32) (uint32, error) {
	spec, serial := job.Spec(), r.next(job)
	voter, known := r.voter(spec, old)
	switch {
	case slices.Contains(r.Revoked, old):
		return 0, withHint(usagef("voter number %d has been replaced already", old), "name the voter by their address, or by their new number")
	case !known:
		return 0, withHint(usagef("voter number %d's weight is not known without the poll's register", old), "name that file with --register")
	case serial >= spec.GetMaxVoters():
		return 0, usagef("poll %d has no spare voter number left, so the pass was not revoked; a poll gets more with --spare", r.Poll)
	}
	if !slices.Contains(r.Revoking, old) {
		// Or an old copy of the register would give one voter two live passes.
		revoked, err := c.IsRevoked(ctx, r.Poll, old)
		if err != nil {
			return 0, err
		}
		if revoked {
			return 0, withHint(usagef("voter number %d has been revoked already, and this register does not know who replaced it", old), "name the latest register with --register")
		}
		r.Revoking = append(r.Revoking, old)
		if err := r.save(); err != nil {
			return 0, err
		}
	}
	err := c.Revoke(ctx, l.issuer.registrar, r.Poll, old)
	if api.ReasonOf(err) == api.Reason_REASON_ALREADY_VOTED {
		return 0, withHint(err, "a vote cannot be taken back, so no new pass was issued")
	}
	if err != nil {
		return 0, hintIfUnanswered(err, "the old pass may be revoked, and there is no new one yet: run this command again")
	}
	r.Revoking = slices.DeleteFunc(r.Revoking, func(other uint32) bool { return other == old })
	r.Revoked = append(r.Revoked, old)
	if l.address != "" {
		voter.Email = l.address
	}
	r.Voters = append(append(r.Voters, make(roll.Roll, int(serial)-len(r.Voters))...), voter)
	return serial, nil
}

// voter returns who has a number, if their weight can be known.
func (r *register) voter(spec *api.JobSpec, serial uint32) (v roll.Voter, known bool) {
	if int(serial) < len(r.Voters) && r.Voters[serial].Weight > 0 {
		return r.Voters[serial], true
	}
	return roll.Voter{Weight: 1}, isUniform(spec)
}

// isUniform reports whether it can be known, with no record, that every weight is 1.
func isUniform(spec *api.JobSpec) bool {
	return spec.GetMaxWeight() == uint64(spec.GetMaxVoters()) && len(spec.GetGroups()) == 0
}

// current returns the voters with the revoked numbers left blank.
func (r *register) current() roll.Roll {
	voters := slices.Clone(r.Voters)
	for _, serial := range r.Revoked {
		if int(serial) < len(voters) {
			voters[serial] = roll.Voter{}
		}
	}
	return voters
}
