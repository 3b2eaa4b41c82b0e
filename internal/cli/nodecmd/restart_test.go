package nodecmd

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"
)

func TestAReplicaThatLacksRoomSaysSoAndStopsCleanly(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var said error
	n := node{log: slog.New(slog.DiscardHandler), ready: func(check func() error) {
		said = check()
		stop()
	}}
	if err := n.restartAfter(ctx, &fs.PathError{Op: "sync", Path: "keys/floor", Err: syscall.ENOSPC}); err != nil || !errors.Is(said, errNoRoom) {
		t.Errorf("it said %v, and ended with %v", said, err)
	}
}
