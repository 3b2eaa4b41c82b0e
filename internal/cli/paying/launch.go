package paying

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/payment"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

const launchSuffix = ".launch"

// A Launch is a [Payment] for an election. All its writes are in one file, so that they are forgotten together.
type Launch struct {
	*election.Journal
	file *Payment
}

// BeginLaunch is [Begin] for an election.
func BeginLaunch(ctx context.Context, s *command.Session, c *client.Client, key ed25519.PrivateKey, flags Flags, asked ...any) (*Launch, error) {
	file, err := begin(ctx, s, c, key, flags, launchSuffix, append([]any{"election"}, asked...))
	if err != nil {
		return nil, err
	}
	journal, err := openJournal(file.path)
	if err != nil {
		file.Unlock()
		return nil, err
	}
	return &Launch{journal, file}, nil
}

func openJournal(path string) (*election.Journal, error) {
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	journal, err := election.OpenJournal(data, func(data []byte) error { return durable.WriteFile(path, data, 0o600) })
	return journal, command.WithHint(err, `"quorumglass poll list --mine" shows what was; to pay anew, delete %s`, path)
}

// Unlock lets the next run of the same command begin.
func (l *Launch) Unlock() { l.file.Unlock() }

// PayForRoll is [Payment.Pay] for a roll that is made for the election.
func (l *Launch) PayForRoll(ctx context.Context, s *command.Session, c *client.Client, sign func(client.Nonce) ([]byte, error)) (roll uint64, isNew bool, _ error) {
	var signed []byte
	roll, err := payment.Once(ctx, l.Roll(), Settle(s, c), func() (_ []byte, err error) {
		signed, err = sign(l.file.Nonce())
		return signed, err
	})
	return roll, bytes.Equal(l.Roll().Saved(), signed), l.file.explainPaidBefore(c, err)
}

// Conclude is [Payment.Conclude].
func (l *Launch) Conclude(ctx context.Context) error { return l.file.Conclude(ctx) }

// CheckNotOver forgets an earlier run's election whose close has passed: the same command may now be meant for the next one.
func (l *Launch) CheckNotOver() error {
	if !l.IsOver() {
		return nil
	}
	again := "run this command again"
	if l.file.Kept {
		again = "give another --reference"
	} else if err := l.file.Forget(); err != nil {
		return err
	}
	return command.WithHint(election.ErrOver, `"quorumglass poll list --mine" shows what an earlier run made; to pay for a new election, %s`, again)
}

// CheckNoOther refuses while an election is partly paid for. This may be its command again, with a mended file.
func (l *Launch) CheckNoOther() error {
	paths, err := l.file.files(l.file.prefix, launchSuffix)
	if err != nil {
		return err
	}
	for _, path := range paths {
		if path == l.file.path || lockfile.IsHeld(path) {
			continue
		}
		other, err := openJournal(path)
		if err != nil {
			return err
		}
		if !other.IsEmpty() && !other.IsOver() {
			return command.WithHint(command.Usagef(`an earlier "election create" began to pay and did not finish, so this one has paid nothing`),
				`run that one again with its flags and files as they were; or "quorumglass election cancel" any of its polls, and delete %s`, path)
		}
	}
	return nil
}

func checkNeverLaunched(path, reference string) error {
	journal, err := openJournal(path)
	if err != nil || journal.IsEmpty() {
		return err
	}
	return command.WithHint(command.UsageError{Err: fmt.Errorf("the reference %q has been used for an election, and this command or its files ask for another, so it has paid nothing", reference)},
		"to finish that, run the command with its flags and files as they were; to pay for this too, give another --reference")
}
