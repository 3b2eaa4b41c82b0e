package nodecmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// restWhenFull spaces the starts of a replica whose write could not wait for room, as a sync cannot.
const restWhenFull = 2 * time.Second

var errNoRoom = errors.New("its disk is full, so it waits to start; make room, and it goes on by itself")

// lackRoom tells the keeper why the replica has yet to start.
func (n node) lackRoom(why error) {
	n.log.Error("the replica cannot start yet", "why", why)
	n.ready(func() error { return why })
}

// restartAfter starts afresh if a replica has ended for a reason that a new process recovers from. Otherwise it returns what to exit with.
func (n node) restartAfter(ctx context.Context, ended error) error {
	level := slog.LevelError
	switch {
	case replica.IsFull(ended):
		if ctx.Err() == nil {
			n.lackRoom(fmt.Errorf("%w (%w)", errNoRoom, ended))
		}
		if sleep.For(ctx, restWhenFull) != nil {
			return nil // all that it confirmed is durable
		}
	case errors.Is(ended, ledger.ErrNewEra):
		level = slog.LevelInfo
	case ctx.Err() != nil || !errors.Is(ended, replica.ErrDamaged):
		return ended
	}
	signal.Reset(os.Interrupt, syscall.SIGTERM) // one that was caught from now on would be lost with this process
	if ctx.Err() != nil {
		return nil
	}
	n.log.Log(ctx, level, "starting afresh", "why", ended)
	if err := handOn(ledger.TokenOf(ended)); err != nil {
		n.log.Warn("the next process will wait for every other replica", "error", err)
	}
	return errors.Join(ended, startAfresh())
}
