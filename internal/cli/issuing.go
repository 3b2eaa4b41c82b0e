package cli

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"os"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An issuing is the giving out of spare voter numbers. It is saved in the register before the
// network hears of it, and stays there until its passes are written, so that any "poll issue" can finish it.
//
// Each spare number goes with either a revocation or a larger roll. So the network's
// count of those shows which numbers are free, and whether the register is out of date.
type issuing struct {
	// Asked is a digest of what the command asked for, by which the same command is known.
	Asked string `json:"asked"`
	// Voters get the numbers from First on, and their passes go to File.
	First  uint32    `json:"first"`
	Voters roll.Roll `json:"voters"`
	File   string    `json:"file"`
	// Either a number is revoked, or the roll grows, or the numbers have been given out before.
	Replaces *uint32             `json:"replaces,omitempty"`
	Grows    *client.Enlargement `json:"grows,omitempty"`
	// Entered says that the network has done so, and that the register lists the voters.
	Entered bool `json:"entered,omitempty"`
}

func (u *issuing) end() uint32 { return u.First + uint32(len(u.Voters)) }

// claim has the network count the numbers as given out. It may be repeated.
func (u *issuing) claim(ctx context.Context, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) (err error) {
	if u.Replaces != nil {
		err = u.revoke(ctx, c, registrar, job, save)
	} else {
		err = u.enlarge(ctx, c, registrar, job, save)
	}
	if errors.Is(err, client.ErrOvertaken) {
		return errOtherRegister
	}
	return err
}

func (u *issuing) enlarge(ctx context.Context, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) error {
	if err := c.Claim(ctx, registrar, u.Grows, save); err != nil {
		return err
	}
	planned := u.end() - (u.Grows.Size - u.Grows.Before)
	first, err := c.FirstOfEnlargement(ctx, job, *u.Grows, planned)
	if first != planned && u.First != planned { // some of its voters have their numbers already, and the rest would not follow on
		return client.ErrOvertaken
	}
	u.First += first - planned
	return err
}

// revoke first moves on to the next free number, if another copy of the register has taken the one that was planned.
func (u *issuing) revoke(ctx context.Context, c *client.Client, registrar ed25519.PrivateKey, job *api.Job, save func() error) (err error) {
	u.First, err = c.NumberForReplacing(ctx, job, *u.Replaces, u.First)
	if err != nil {
		return err
	}
	if u.First >= job.Spec().GetMaxVoters() {
		return errOtherRegister
	}
	if err := save(); err != nil {
		return err
	}
	if err := c.RevokeToReplace(ctx, registrar, job, *u.Replaces); err != nil || !hasRoll(job) {
		return err
	}
	u.First, err = c.NumberOfRevocation(ctx, job, *u.Replaces, u.First)
	return err
}

// isWritten reports whether the issuing's file has its passes, which somebody may then have been sent.
func (u *issuing) isWritten(c *client.Client, registrar ed25519.PrivateKey, job *api.Job) bool {
	text, err := os.ReadFile(u.File)
	if err != nil || len(u.Voters) == 0 {
		return false
	}
	group, _ := u.Voters[0].GroupIn(job.Spec().GetGroups())
	return bytes.Contains(text, []byte(c.DerivePass(registrar, job.GetId(), u.First, u.Voters[0].Weight, group).Text()))
}

var errOtherRegister = withHint(usagef("passes have been issued from another copy of the register meanwhile, so this one cannot tell whose the next number is"),
	"use only that copy from now on, with --register, and while spare numbers are left add there, with no address and a name that it does not list, any of these voters who has no pass that works")

// isHopeless reports whether an issuing can be given up after this error.
// Most refusals are of one try only, as for a wrong clock, and an earlier try may have got through.
func isHopeless(job *api.Job, err error) bool {
	reason := api.ReasonOf(err)
	return reason == api.Reason_REASON_ALREADY_VOTED || reason == api.Reason_REASON_TOO_LATE || err == errOtherRegister || job.GetStage() > api.Stage_STAGE_VOTING
}

// finish does what is left of the register's unfinished issuing, and prints its outcome.
func (l *lateIssue) finish(ctx context.Context, s *session, c *client.Client, job *api.Job, r *register, list rollView) error {
	u := r.Unfinished
	if !u.Entered {
		err := u.claim(ctx, c, l.issuer.registrar, job, r.save)
		if err != nil {
			return r.explainUnclaimed(job, err)
		}
		r.take(u)
	}
	issuer := l.issuer
	issuer.path, list.Voters = nearby(u.File), len(u.Voters)
	issued, err := issuer.issue(ctx, s, c, job.Spec(), r, u.First, list)
	if err != nil {
		return withHint(err, "no pass was written; mend that, or name another file with --credentials, and run the command again")
	}
	if u.Replaces != nil && !s.json {
		s.note("The old pass, of voter number %d, is revoked.", *u.Replaces)
	}
	if err := s.print(issued); err != nil {
		return err
	}
	r.Unfinished = nil
	return withHint(r.save(), "the passes in %s are good all the same, and are not to be asked for again", issued.File)
}

// explainUnclaimed adds what to do next to an error of claim, and drops the issuing if nothing can be done.
func (r *register) explainUnclaimed(job *api.Job, err error) error {
	u := r.Unfinished
	switch {
	case isHopeless(job, err):
		r.Unfinished = nil
	case u.Replaces != nil:
		return withHint(err, "the old pass may be revoked, and there is no new one yet: run this command again")
	default:
		return withHint(err, "no pass was issued; try again, with --first %d or just as before", u.First)
	}
	if api.ReasonOf(err) == api.Reason_REASON_ALREADY_VOTED {
		err = withHint(err, "a vote cannot be taken back, so no new pass was issued")
	}
	return cmp.Or(r.save(), err)
}

// take lists an issuing's voters under their numbers.
func (r *register) take(u *issuing) {
	r.Voters = append(r.Voters, make(roll.Roll, max(0, int(u.end())-len(r.Voters)))...)
	copy(r.Voters[u.First:], u.Voters)
	if u.Replaces != nil {
		r.Revoking = slices.DeleteFunc(r.Revoking, func(serial uint32) bool { return serial == *u.Replaces })
		r.Revoked, r.Renewed = append(r.Revoked, *u.Replaces), append(r.Renewed, u.First)
	}
	u.Entered = true
}
