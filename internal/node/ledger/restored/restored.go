// Package restored tells whether a replica's folders were put back from a backup.
//
// An old data folder is shown up by the floor, and an old floor does no harm beside the latest data.
// When both are old they agree, and nothing in their bytes says so. But a file that is copied is born
// anew, so the data folder notes when the two files that change with every promise were born. If neither
// is the file that was noted, the keys folder is marked. The gate then counts the replica as a lost disk,
// and a reset takes its floor for unknown, until it has caught up and signed.
//
// A snapshot of a whole disk keeps its files' births. The keeper who puts one back makes the mark.
package restored

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const (
	// MarkName is that of a file in the keys folder. It is empty if the folders are known to be old.
	MarkName   = "restored"
	copiedText = "Both folders are copies.\n"
	// noteName is in the data folder.
	noteName = "ORIGINALS"
	// unborn stands for the birth of a file that is not there.
	unborn = "none"
)

// Folders are one replica's. The caller must have locked the keys folder.
type Folders struct{ Keys, Data string }

// Check marks folders that are both copies. It must come before any write to them.
func (f Folders) Check() error {
	noted, found := f.noted(), f.births()
	if len(noted) == len(found) && noted[0] != found[0] && noted[1] != found[1] && !f.Marked() {
		return durable.WriteFile(filepath.Join(f.Keys, MarkName), []byte(copiedText), 0o600)
	}
	return nil
}

// OnlyCopied reports whether the mark is that of [Folders.Check], which cannot tell a restore from a move.
func (f Folders) OnlyCopied() bool {
	text, _ := os.ReadFile(filepath.Join(f.Keys, MarkName))
	return string(text) == copiedText
}

// Marked is also true if the keys folder cannot be read.
func (f Folders) Marked() bool {
	_, err := os.Stat(filepath.Join(f.Keys, MarkName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Mark says that the replica may have promised more than its folders show.
func (f Folders) Mark() error { return durable.WriteFile(filepath.Join(f.Keys, MarkName), nil, 0o600) }

// Unmark takes that back.
func (f Folders) Unmark() error {
	err := os.Remove(filepath.Join(f.Keys, MarkName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDir(f.Keys))
}

// Note takes the present files for the originals. It follows [Folders.Check].
func (f Folders) Note() error {
	found := f.births()
	if !f.HasData() || slices.Equal(found, f.noted()) {
		return nil
	}
	return durable.WriteFile(filepath.Join(f.Data, noteName), []byte(strings.Join(found, " ")+"\n"), 0o600)
}

// HasData reports whether the data folder has ever been written to.
func (f Folders) HasData() bool { return f.births()[1] != unborn }

func (f Folders) noted() []string {
	text, _ := os.ReadFile(filepath.Join(f.Data, noteName)) // a new folder has none
	return strings.Fields(string(text))
}

func (f Folders) births() []string {
	return []string{birth(filepath.Join(f.Keys, floor.Name)), birth(filepath.Join(f.Data, store.PromisesName))}
}
