package pollcmd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// An issuing stays in the register until its passes are written, so any "poll issue" can finish one that was cut short.

// errHeld is [organiser.ErrHeld] in the command's words.
var errHeld = errors.New("another copy of the register has issued passes meanwhile, perhaps to the same address, so no pass is issued yet")

// finish does what is left of the register's unfinished issuing, and prints its outcome. List is what this command asked for, if it was this one.
func (l *lateIssue) finish(ctx context.Context, s *command.Session, list rollView) error {
	before, err := l.register.Unfinished()
	if err != nil {
		return err
	}
	refusal, err := l.register.Settle(ctx, context.WithCancel)
	if api.ReasonOf(refusal) == api.Reason_REASON_ALREADY_VOTED {
		refusal = command.WithHint(refusal, "a vote cannot be taken back, so no new pass was issued")
	}
	u, readErr := l.register.Unfinished()
	switch {
	case u == nil:
		return cmp.Or(readErr, err, refusal)
	case errors.Is(err, organiser.ErrHeld):
		return command.WithHint(command.UsageError{Err: errHeld}, "tell this register of them with --recall; then run the unfinished command again")
	case err != nil && u.Replaces != nil:
		return command.WithHint(err, "the old pass may be revoked, and there is no new one yet: run this command again")
	case err != nil:
		return command.WithHint(err, "no pass was issued; try again, with --first %d or just as before", u.First)
	}
	if u.Unwritten {
		if err := l.register.SetUnwritten(false); err != nil {
			return err
		}
	}
	issuer := l.issuer
	issuer.path = nearby(u.File)
	issued, err := issuer.issue(ctx, s, l.client, l.job.GetId(), l.register, u, list)
	if err != nil && (before.MayBeOut() || l.isWritten(u) || l.register.SetUnwritten(true) != nil) {
		return command.WithHint(err, "mend that, and run the same command again: it writes the same passes")
	}
	if err != nil {
		return command.WithHint(err, "no pass was written; mend that, or name another file with --credentials, and run the command again")
	}
	if u.Replaces != nil && !s.JSON {
		s.Note("The old pass, of voter number %d, is revoked.", *u.Replaces)
	}
	if err := s.Print(issued); err != nil {
		return err
	}
	if err := command.OutlastReport(ctx); err != nil {
		return command.WithHint(err, "the passes in %s are good; the same command, run again, gives those and no more", issued.File)
	}
	return command.WithHint(l.register.Done(), "the passes in %s are good all the same, and are not to be asked for again", issued.File)
}

// finishAnother completes what a different command left unfinished, since that has the next numbers.
func (l *lateIssue) finishAnother(ctx context.Context, s *command.Session) error {
	s.Warn(`an earlier "poll issue" was cut short, so it is finished first`)
	failure := l.finish(ctx, s.Aside(), rollView{})
	switch u, err := l.register.Unfinished(); {
	case failure == nil, err != nil:
		return err
	case u == nil:
		s.Warn("it issued no pass: %v", l.explainObstacle(failure))
		return nil
	case errors.Is(failure, errHeld) && l.recall: // which is what it waits for
		return nil
	case errors.Is(failure, errHeld):
		return failure
	case u.Entered:
		return command.WithHint(failure, "make way for %s, and run this command again", u.File)
	}
	return command.WithHint(failure, "run this command again")
}

// resumes reports whether this is the command that began an issuing. It may name another file only
// if the first never had the passes: "--voters 1" for the next voter looks just the same.
func (l *lateIssue) resumes(u *rollchange.Issuing) bool {
	if u.Asked != l.digest() || (l.first != nil && *l.first != u.First && u.Generation() == 0) {
		return false
	}
	if l.issuer.path == "" || absolute(l.issuer.path) == u.File {
		return true
	}
	return !l.isWritten(u) && (l.namesVoters() || !u.MayBeOut())
}

// namesVoters reports whether the command says whose the passes are, so that it cannot be meant for anybody else.
func (l *lateIssue) namesVoters() bool {
	isNameless := func(v roll.Voter) bool { return v.Name == "" && v.Email == "" }
	return l.replace != "" || l.first != nil || (l.source.Roll != "" && !slices.ContainsFunc(l.list.Roll, isNameless))
}

// isWritten reports whether an issuing's file has its passes, which somebody may then have been sent.
func (l *lateIssue) isWritten(u *rollchange.Issuing) bool {
	text, err := os.ReadFile(u.File)
	if err != nil {
		return command.IsMisread(err)
	}
	first := rollchange.Member{Serial: u.First, Generation: u.Generation(), Voter: u.Voters[0]}
	if len(u.Serials) > 0 {
		first.Serial = u.Serials[0]
	}
	return bytes.Contains(text, []byte(l.register.Pass(first).Text()))
}

func (l *lateIssue) digest() string {
	asked, _ := json.Marshal([]any{strings.ToLower(l.replace), l.address, l.recall, l.list.Roll}) // it cannot fail
	return fmt.Sprintf("%.16x", sha256.Sum256(asked))
}

// destination is the [organiser.Destination] of this command's passes.
func (l *lateIssue) destination(planned rollchange.Plan, _ uint64) error {
	u := planned.Issuing
	name := fmt.Sprintf("poll-%d-credentials-from-%d", l.job.GetId(), u.First)
	if u.Generation() > 0 {
		name += fmt.Sprint("-replacement-", u.Generation())
	}
	l.issuer.path = cmp.Or(l.issuer.path, name+".csv")
	u.Asked, u.File = l.digest(), absolute(l.issuer.path)
	return l.issuer.checkFile()
}

// absolute leaves an empty path empty.
func absolute(path string) string {
	full, err := filepath.Abs(path)
	if err != nil || path == "" {
		return path
	}
	return full
}

// nearby returns a path as a person in the working folder would write it.
func nearby(path string) string {
	short, err := filepath.Rel(absolute("."), path)
	if err != nil || !filepath.IsLocal(short) {
		return path
	}
	return short
}
