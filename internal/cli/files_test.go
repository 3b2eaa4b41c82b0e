package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
)

func TestAResultThatCannotBeWrittenIsAnError(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	if (&session{out: writer}).print(checkpointView{"text"}) == nil {
		t.Error("the command would exit with 0")
	}
}

// A kill can come at any moment of an export, and the same command must then work.
func TestAnArchiveHasItsNameOnlyWhenItIsWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "poll-1.zip")
	write := func(w io.Writer) error {
		_, err := io.WriteString(w, "whole")
		return errors.Join(err, checkAbsent(path))
	}
	if err := streamToNewFile(path, write); err != nil {
		t.Fatal(err)
	}
	if streamToNewFile(path, func(io.Writer) error { return nil }) == nil {
		t.Error("an archive was replaced")
	}
	text, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); string(text) != "whole" || len(files) != 1 {
		t.Errorf("got %q among %v", text, files)
	}
}

// "reset plan floor-*.json" lacks the plan's name.
func TestAPlanIsNotWrittenOverAFloor(t *testing.T) {
	path := filepath.Join(t.TempDir(), "floor-1.json")
	if err := errors.Join(saveIndented(path, reset.Report{}), saveIndented(path, reset.Report{Replica: 1})); err != nil {
		t.Fatal(err)
	}
	if saveIndented(path, reset.Plan{}) == nil {
		t.Error("the floor is gone")
	}
}

func TestCommandsKeepWhatIsThere(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("key new keeper.key")
	s.refused(exitError, "exists already", "settings propose keeper.key --min-stake 5")
	s.run("settings propose change.json --min-stake 5")
	s.run("settings propose change.json --min-stake 6")

	s.refused(exitError, "nothing to back up", "console backup polls.sqlite --dir mistyped")

	s.refused(exitError, "9 replicas", "devnet --replicas 9")
	s.refused(exitError, "delete what it left", "devnet")
	unlock, err := lockDevnet(t.Context(), filepath.Join(s.dir, "devnet"))
	if err != nil {
		t.Fatal(err)
	}
	defer unlock()
	s.refused(exitError, "running already", "devnet")
}

func TestGenesisIsFetchedFromTheNextGateway(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	s.run("genesis fetch --genesis fetched.json --gateway http://127.0.0.1:1," + strings.Join(s.network.GatewayURLs(), ","))
}
