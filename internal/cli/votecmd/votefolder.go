package votecmd

// What the folder keeps of a ballot, so that a later run can send the same one.

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// These files lie beside a ballot until it has its receipt.
const (
	ticketsExtension = ".tickets"
	// provisionalExtension marks a ballot whose poll's key may be false.
	provisionalExtension = ".provisional"
	// beganExtension has when the voter asked for a change.
	beganExtension = ".began"
	// guessedExtension marks a ballot that was never uploaded, since it may be meant for another poll. It has the time of the first try.
	guessedExtension = ".guessed"
)

func (b *booth) path(extension string) string { return b.pathOf(b.turn, extension) }

func (b *booth) pathOf(turn uint8, extension string) string {
	name := ballotName(b.id, b.pass.Serial)
	if b.pass.Generation > 0 { // the ballot of the pass that it replaced may be in the same folder
		name += fmt.Sprint("-replacement-", b.pass.Generation)
	}
	if turn > 0 {
		name += fmt.Sprint("-change-", turn)
	}
	return filepath.Join(b.dir, name+extension)
}

func ballotName(id uint64, serial uint32) string { return fmt.Sprintf("poll-%d-serial-%d", id, serial) }

// A keptBallot is in the folder, or on its way there.
type keptBallot struct {
	data    []byte
	tickets []string
	// isProvisional is that of the poll which made it.
	isProvisional bool
	// isGuessed says that it has a file of [guessedExtension].
	isGuessed bool
	// answers is nil for the ballot of an earlier run.
	answers []answerView
}

// keptBallot returns the ballot from an earlier run, or else makes and keeps one.
func (b *booth) keptBallot(ctx context.Context) (kept keptBallot, err error) {
	path := b.path(".ballot")
	kept.data, err = os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b.keepNewBallot(ctx)
	} else if err != nil {
		return kept, err
	}
	if credential, err := ballot.Peek(kept.data); err != nil || credential != b.pass.Credential {
		return kept, command.WithHint(fmt.Errorf("%s was made with another pass", path), "name another folder with --save-in")
	}
	_, err = os.Stat(b.path(provisionalExtension))
	kept.isProvisional = !errors.Is(err, fs.ErrNotExist)
	if kept.isGuessed, err = b.recallGuess(ctx); err != nil {
		return kept, err
	}
	kept.tickets, err = b.keptTickets()
	return kept, err
}

func (b *booth) keepNewBallot(ctx context.Context) (keptBallot, error) {
	made, err := b.make(ctx)
	if err != nil {
		return keptBallot{}, err
	}
	kept := keptBallot{data: made.Data, isProvisional: b.poll.IsProvisional, answers: made.views()}
	// Any are of a ballot that was moved away. Its tickets would keep this one from getting its own.
	b.remove(b.path(ticketsExtension), b.path(beganExtension), b.path(guessedExtension))
	if b.change != nil && b.notice.Tickets != nil {
		kept.tickets = b.notice.Tickets
		b.keepTickets(kept.tickets)
	}
	if kept.isProvisional {
		b.save(b.path(provisionalExtension), nil)
	}
	if kept.isGuessed = b.confirmation() != nil; kept.isGuessed {
		b.saveTime(b.path(guessedExtension), b.firstTried)
	}
	if b.turn > 0 && !b.mayBeRepeat {
		b.saveTime(b.path(beganExtension), b.began)
	}
	b.save(b.marksPath(made.Data), b.marksOf(made))
	path := b.path(".ballot")
	b.disk.do(func() error { return durable.CreateFile(path, made.Data, 0o600) })
	return kept, nil
}

// save must succeed before the ballot is uploaded.
func (b *booth) save(path string, data []byte) {
	b.disk.do(func() error { return durable.WriteFile(path, data, 0o600) })
}

func (b *booth) saveTime(path string, t time.Time) {
	b.save(path, t.AppendFormat(nil, time.RFC3339Nano))
}

// readTime returns zero if there is no such file.
func readTime(path string) (t time.Time, err error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	} else if err == nil {
		err = t.UnmarshalText(text)
	}
	return t, err
}

// saveTickets only says so if it fails.
func (b *booth) saveTickets(path string, data []byte) {
	b.disk.do(func() error {
		if err := durable.WriteFile(path, data, 0o600); err != nil {
			b.Note("The ticket could not be saved, so let this command run to its end: %v", err)
		}
		return nil
	})
}

// remove is for files that do no harm if they stay.
func (b *booth) remove(paths ...string) {
	b.disk.do(func() error {
		for _, path := range paths {
			os.Remove(path)
		}
		return nil
	})
}

// discard removes a ballot that can never be counted. If it stays, a later run only says to move it away.
func (b *booth) discard(data []byte) {
	b.remove(b.path(".ballot"), b.marksPath(data), b.codePath(data))
	b.forgetSending()
}

// forgetSending removes what a ballot needs only until it has its verdict.
func (b *booth) forgetSending() {
	b.remove(b.path(ticketsExtension), b.path(provisionalExtension), b.path(beganExtension), b.path(guessedExtension))
	b.disk.mark().wait()
}

// keptTickets returns those of an earlier run, which show that the ballot came in time.
func (b *booth) keptTickets() ([]string, error) {
	text, err := os.ReadFile(b.path(ticketsExtension))
	if command.IsMisread(err) {
		return nil, command.WithHint(err, "run the same command again; if that file stays unreadable, move it away")
	}
	return strings.FieldsFunc(string(text), func(r rune) bool { return r == '\n' }), nil // a liar's may have spaces
}

func (b *booth) keepTickets(tickets []string) {
	b.saveTickets(b.path(ticketsExtension), []byte(strings.Join(tickets, "\n")+"\n"))
}
