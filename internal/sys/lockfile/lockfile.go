// Package lockfile lets commands take turns at a file, on Windows too.
// A lock ends with its process, so a crash leaves none to clear away.
package lockfile

import (
	"context"
	"errors"
	"time"

	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// retry is how often a taken lock is tried again.
const retry = 50 * time.Millisecond

var errTaken = errors.New("the lock is taken")

// Lock waits for its turn at path, which need not exist. The lock is a file beside it, which unlock removes.
func Lock(ctx context.Context, path string) (unlock func(), err error) {
	for {
		file, err := take(path + ".lock")
		if err == nil {
			return func() { release(file) }, nil
		}
		if err != errTaken {
			return nil, err
		}
		if err := sleep.For(ctx, retry); err != nil {
			return nil, err
		}
	}
}

// IsHeld reports whether somebody has the lock on path just now, or the file from [Hold].
func IsHeld(path string) bool {
	file, err := take(path + ".lock")
	if err == nil {
		release(file)
	}
	return err == errTaken || isKeptOpen(path)
}
