package command

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

// Whoever stops a command will run it again. So a command forgets its work as late as it can, and not at all after a signal.

// afterReport is how long work stays saved once it has been reported. A report is what sets off many a
// kill, as when a program has read the line that it wanted, and that must not come while the work is being forgotten.
const afterReport = 200 * time.Millisecond

// An ending is in the context of a command that has its process to itself.
type ending struct {
	// signalled has no deadline, which would hide a later signal.
	signalled context.Context
	// saved is the file to remove, if any.
	saved string
	Held  *os.File
}

type endingKey struct{}

func WithEnding(signalled context.Context) (context.Context, *ending) {
	e := &ending{signalled: signalled}
	return context.WithValue(signalled, endingKey{}, e), e
}

// OutlastReport fails after a signal. One that we catch is a kill too, and timeout(1) reports it so whatever our exit code.
func OutlastReport(ctx context.Context) error {
	time.Sleep(afterReport)
	if e, ok := ctx.Value(endingKey{}).(*ending); ok {
		ctx = e.signalled
	}
	return ctx.Err()
}

// RemoveAtExit leaves a file until the command has closed all else.
func RemoveAtExit(ctx context.Context, path string) error {
	e, ok := ctx.Value(endingKey{}).(*ending)
	if !ok {
		return (&ending{signalled: ctx, saved: path}).Finish()
	}
	// The lock beside the file ends before the process does, and this one shows meanwhile that the file is not abandoned.
	// Being open, the file's blocks are also freed after the exit code is fixed, and not before.
	e.saved, e.Held = path, lockfile.Hold(path)
	return nil
}

// Finish must be the last act of the process, so not even a sync follows the removal. If a power cut
// undoes it, the next such command is taken for this one, and says so.
func (e *ending) Finish() error {
	if e.saved == "" {
		return nil
	}
	if err := e.signalled.Err(); err != nil {
		return err
	}
	if err := os.Remove(e.saved); err != nil && !errors.Is(err, fs.ErrNotExist) { // the same command may have been waiting, and reported it too
		return err
	}
	return nil
}
