package auditcmd

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/command"
)

func TestAResultThatCannotBeWrittenIsAnError(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	if (&command.Session{Out: writer}).Print(checkpointView{"text"}) == nil {
		t.Error("the command would exit with 0")
	}
}

// A kill can come at any moment of an export, and the same command must then work.
func TestAnArchiveHasItsNameOnlyWhenItIsWhole(t *testing.T) {
	path := filepath.Join(t.TempDir(), "poll-1.zip")
	write := func(w io.Writer) error {
		_, err := io.WriteString(w, "whole")
		return errors.Join(err, command.CheckAbsent(path))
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

func TestRanges(t *testing.T) {
	if got := ranges([]uint32{0, 1, 2, 5, 7, 8}); got != "0-2, 5, 7-8" {
		t.Errorf("got %q", got)
	}
}
