package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// A register can be behind the network in two ways: by voters who were added, and by passes that were replaced,
// perhaps for another address. Either way somebody has a pass at an address that it does not know.

// findUntold asks the network which numbers it has revoked, unless the register has them all.
func (r *register) findUntold(ctx context.Context, c *client.Client, job *api.Job, public client.Roll) error {
	if !hasRoll(job) || public.Revoked == 0 {
		return nil
	}
	standing, err := c.RevokedAmong(ctx, r.Poll, r.Revoked, 0) // a reset may have lost some
	standing = slices.DeleteFunc(standing, func(serial uint32) bool { return !slices.Contains(r.Revoked, serial) })
	if err != nil || len(standing) >= int(public.Revoked) {
		return err
	}
	all := make([]uint32, job.Spec().GetMaxVoters())
	for i := range all {
		all[i] = uint32(i)
	}
	revoked, err := c.RevokedAmong(ctx, r.Poll, all, public.Revoked)
	r.untold = slices.DeleteFunc(revoked, func(serial uint32) bool { return slices.Contains(r.Revoked, serial) })
	return err
}

// askWhereItWent is the refusal for the first of the untold numbers.
func (r *register) askWhereItWent() error {
	serial := r.untold[0]
	whose := fmt.Sprint("voter number ", serial)
	if label := r.voter(serial).Label(); label != "" {
		whose += " (" + plain(label) + ")"
	}
	err := usagef("%s is out of date: the pass of %s has been revoked, and it does not say where a new one went, so it cannot tell who has a pass already", r.path, whose)
	if slices.Contains(r.Revoking, serial) {
		return withHint(err, `a replacement was cut short: finish it with --replace "#%d"`, serial)
	}
	return withHint(err, `name the latest register with --register; if that is lost, give --recall --replace "#%d", with the new pass's --address if that was another`, serial)
}

// recallReplacement takes the organiser's word for where a new pass went. Like recall, it makes none.
func (l *lateIssue) recallReplacement(s *session, job *api.Job, public client.Roll, r *register) error {
	if r.lacksFirstRoll(job) {
		return r.missing("nobody can be recalled")
	}
	old, err := r.find(l.replace)
	if err != nil {
		return err
	}
	if !slices.Contains(r.untold, old) {
		return usagef("%s lacks no replacement of voter number %d's pass, so there is none to recall", r.path, old)
	}
	voter := r.voter(old)
	if l.address != "" {
		checked, err := roll.Voter{Email: l.address, Weight: 1}.Checked()
		if err != nil {
			return usagef("--address: %s", err.(roll.Problems)[0].What)
		}
		voter.Email = checked.Email
	}
	switch {
	case voter.Weight > 0:
		r.Recalled = append(r.Recalled, voter)
	case voter.Email != "":
		r.Reached = append(r.Reached, voter.Email)
	}
	isOld := func(serial uint32) bool { return serial == old }
	r.Revoked, r.Revoking, r.untold = append(r.Revoked, old), slices.DeleteFunc(r.Revoking, isOld), slices.DeleteFunc(r.untold, isOld)
	if err := r.save(); err != nil {
		return err
	}
	return s.print(recalledView{Recalled: 1, Unlisted: r.unlisted(job, public), Untold: len(r.untold)})
}

// recall takes the organiser's word for who the voters are that a register does not know of.
// It makes no pass for them, since it cannot tell which was whose.
func recall(s *session, job *api.Job, public client.Roll, r *register, list rollView) error {
	unlisted := r.unlisted(job, public)
	if len(r.Voters) == 0 {
		return r.missing("nobody can be recalled")
	}
	if len(r.untold) > 0 { // or a voter with a new address could be taken for one who was added
		return r.askWhereItWent()
	}
	if len(list.Roll) > unlisted {
		return usagef("%s lacks %s, and not %d", r.path, count(unlisted, "voter"), len(list.Roll))
	}
	if err := r.checkNotListed(uint32(len(r.Voters)), list, nil); err != nil {
		return err
	}
	r.Recalled = append(r.Recalled, list.Roll...)
	if err := r.save(); err != nil {
		return err
	}
	return s.print(recalledView{Recalled: len(list.Roll), Unlisted: unlisted - len(list.Roll)})
}

type recalledView struct {
	Recalled int `json:"recalled"`
	Unlisted int `json:"still_unlisted"`
	Untold   int `json:"replacements_still_unlisted,omitempty"`
}

func (v recalledView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Noted %s, who keep the passes that they have. The register now lacks %d.\n", count(v.Recalled, "voter"), v.Unlisted)
	if v.Untold > 0 {
		fmt.Fprintf(w, "It also lacks %s.\n", count(v.Untold, "replacement"))
	}
}
