package nodecmd

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"testing"

	"github.com/quorumglass/quorumglass/internal/node/ledger"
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

func TestAReplicaThatIsStoppedAsItEntersAnEraStopsCleanly(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	if err := (node{}).restartAfter(ctx, ledger.ErrNewEra); err != nil {
		t.Error(err)
	}
}
