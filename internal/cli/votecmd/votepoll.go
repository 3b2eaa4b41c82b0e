package votecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A standing roll's pass serves many polls. By the time that a command is run again, the next may be the open one,
// and the same answers would be cast there. So a file names the poll until its ballot has a verdict.
// Before the poll is known, another file has the time of the first try.

func (b *booth) pendingPath() string {
	return filepath.Join(b.dir, fmt.Sprintf("roll-%d-serial-%d.pending", b.pass.RollID(), b.pass.Serial))
}

// notePending keeps an earlier poll's note. A vote that names its poll must not have that one's answers cast in another.
func (b *booth) notePending() error {
	if _, err := os.Stat(b.pendingPath()); err == nil || b.id == b.pass.RollID() || b.contest != nil {
		return nil
	} else if command.IsMisread(err) {
		return err
	}
	return durable.WriteFile(b.pendingPath(), fmt.Append(nil, b.id), 0o600)
}

// noteChosen must succeed before a ballot is uploaded.
func (b *booth) noteChosen() error {
	if err := os.Remove(b.path(guessedExtension)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return b.notePending()
}

// confirmation is nil unless the poll is a guess. One whose questions the voter has answered at the terminal is not.
func (b *booth) confirmation() func(context.Context) error {
	if b.contest != nil && b.contest.confirm != nil {
		return b.contest.confirm
	}
	if b.isAsked {
		return nil
	}
	return b.client.Confirmation(b.poll)
}

// recallGuess reports whether an earlier run only guessed the kept ballot's poll. That must
// still be confirmed, unless this run gives both poll and answers (journal/bugs/later-run-sent-a-wrong-guess.md).
func (b *booth) recallGuess(ctx context.Context) (isGuessed bool, err error) {
	firstTried, err := readTime(b.path(guessedExtension))
	if err != nil || firstTried.IsZero() || (b.isNamed && b.isCasting()) {
		return false, command.WithHint(err, "%s cannot be read; name another folder with --save-in", b.path(guessedExtension))
	}
	if firstTried.Equal(b.firstTried) { // so choosePoll has just held it to that time
		return true, nil
	}
	ctx, cancel := b.LimitStall(ctx)
	defer cancel()
	poll, err := b.open(ctx)
	if err != nil {
		return true, err
	}
	return true, b.client.CheckMeant(ctx, poll, firstTried)
}

func (b *booth) triedPath() string { return strings.TrimSuffix(b.pendingPath(), ".pending") + ".tried" }

func (b *booth) isCasting() bool { return len(b.args) > 0 && !b.challenge }

// noteTry keeps the time of a first try in a file, and returns it if that was an earlier run.
func (b *booth) noteTry(path string, since time.Time) (first time.Time, err error) {
	if !b.isCasting() {
		return first, nil
	}
	if first, err = readTime(path); err == nil && first.IsZero() {
		b.saveTime(path, since)
	}
	return first, err
}

// settleTry is given how a run ended. It keeps the times only if the command is to be run again.
func (b *booth) settleTry(ctx context.Context, err error) {
	isCutShort := err != nil && (ctx.Err() != nil || api.ReasonOf(err).Retryable() || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrFalseAnswer))
	if b.disk.mark().wait(); b.isCasting() && !isCutShort && b.contest == nil {
		os.Remove(b.triedPath()) // if it stays, a later run only asks for --poll
		if b.isChanging() {
			os.Remove(b.beginningPath())
		}
	}
}

// settlePending is given how casting ended.
func (b *booth) settlePending(err error) {
	reason := api.ReasonOf(err)
	if err != nil && (reason.Retryable() || reason == api.Reason_REASON_UNSPECIFIED) {
		return
	}
	if text, _ := os.ReadFile(b.pendingPath()); string(text) == fmt.Sprint(b.id) {
		os.Remove(b.pendingPath()) // if it stays, the next run only repeats this one
	}
}

// choosePoll needs no network if there is a ballot to send again, so that nothing delays that.
func (b *booth) choosePoll(ctx context.Context) error {
	if b.id != 0 {
		return nil
	}
	if err := b.recallElection(); err != nil {
		return err
	}
	text, err := os.ReadFile(b.pendingPath())
	if err == nil {
		if b.id, err = command.ParsePoll(string(text)); err != nil {
			return fmt.Errorf("%s: %w", b.pendingPath(), err)
		}
		if !b.JSON {
			b.Note("Carrying on with poll %d, whose ballot has no receipt yet. For another, give --poll.", b.id)
		}
		b.carriesOn = true
		return nil
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if b.id = b.pass.RollID(); b.hasBallot() {
		return nil
	}
	firstTried, err := b.noteTry(b.triedPath(), b.firstTried)
	if err != nil {
		return command.WithHint(err, "%s cannot be read; name the poll with --poll", b.triedPath())
	}
	b.firstTried = cmp.Or(firstTried, b.firstTried)
	ctx, cancel := b.LimitStall(ctx)
	defer cancel()
	b.poll, err = b.client.OpenFor(ctx, b.pass)
	if err == nil && !firstTried.IsZero() {
		err = b.client.CheckMeant(ctx, b.poll, firstTried)
	}
	if movedOn, ok := errors.AsType[*voting.MovedOnError](err); ok {
		return explainMovedOn(movedOn)
	}
	if err != nil {
		return explainChoice(err)
	}
	if b.id = b.poll.Job.Id; b.id != b.pass.RollID() && len(b.args) > 0 && !b.JSON {
		b.Note("Voting in poll %d: %s", b.id, display.Plain(b.poll.Job.Spec().GetTitle()))
	}
	return nil
}

// explainChoice leaves any other error as it is.
func explainChoice(err error) error {
	choice, ok := errors.AsType[*voting.ChoiceError](err)
	switch {
	case !ok:
		return err
	case slices.ContainsFunc(choice.Open, election.MayBePart):
		return command.WithHint(command.UsageError{Err: err}, "nothing was cast; name a poll with --poll, or any poll of an election with --election")
	}
	return command.WithHint(command.UsageError{Err: err}, "nothing was cast; name a poll with --poll")
}

func explainMovedOn(err *voting.MovedOnError) error {
	return command.WithHint(command.UsageError{Err: err}, "if these answers are for that poll, give --poll %d", err.Open.GetId())
}

// movedOn is for a ballot that is counted. If an earlier run chose its poll, this run's answers may be meant for a later one.
func (b *booth) movedOn(ctx context.Context) (*voting.MovedOnError, error) {
	if !b.carriesOn || !b.isCasting() {
		return nil, nil
	}
	ctx, cancel := b.Limit(ctx)
	defer cancel()
	err := b.client.CheckNoneSince(ctx, b.pass, b.id, func(poll uint64) bool {
		return (&booth{dir: b.dir, pass: b.pass, id: poll}).hasBallot()
	})
	if movedOn, ok := errors.AsType[*voting.MovedOnError](err); ok {
		return movedOn, nil
	}
	return nil, command.WithHint(err, "the ballot is counted in poll %d, but a later poll may be open; run the same command again", b.id)
}

func (b *booth) hasBallot() bool {
	_, err := os.Stat(b.path(".ballot"))
	return err == nil
}

// open fetches the chosen poll, once.
func (b *booth) open(ctx context.Context) (_ *voting.Poll, err error) {
	if b.poll == nil {
		b.poll, err = b.client.OpenToVote(ctx, b.id)
	}
	return b.poll, err
}
