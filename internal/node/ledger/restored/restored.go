// Package restored tells whether a replica's folders were put back from a backup.
//
// An old data folder is shown up by the floor, and an old floor does no harm beside the latest data.
// When both are old they agree, and nothing in their bytes says so. But the file system tells a copy from
// its original, so each folder notes where it came from. One that is a copy stays so until the replica has
// caught up. Once both are, the keys folder is marked. The gate then counts the replica as a lost disk,
// and a reset takes its floor for unknown, until it has caught up and signed.
//
// A snapshot of a whole disk keeps its files' births. The keeper who puts one back makes the mark.
package restored

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/quorumglass/quorumglass/internal/node/ledger/floor"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

const (
	// MarkName is that of a file in the keys folder.
	MarkName   = "restored"
	copiedText = "Both folders are copies.\n"
	// markedForName, in the keys folder, holds the birth of the last data that [Folders.Check] made a mark for.
	markedForName = "MARKED-FOR"
)

// copiedDate is that of the mark which [Folders.Check] makes. A keeper's touch changes nothing but the date.
var copiedDate = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// ErrUnread means that a read error keeps [Folders.Check] from its answer.
var ErrUnread = errors.New("cannot tell whether the folders were restored")

// Folders are one replica's. A caller that writes to them must have locked the keys folder.
type Folders struct{ Keys, Data string }

// Check notes each folder that is a copy, and marks the replica once both are. It must come before any write to them.
// It fails at a read error, since a guess either way would be noted for good.
func (f Folders) Check() error {
	if err := errors.Join(f.data().resume(), f.doubtOpening()); err != nil {
		return err
	}
	markedFor, birth := filepath.Join(f.Keys, markedForName), originOf(string(f.data())).birth
	keys, keysErr := f.keys().isCopy()
	data, dataErr := f.data().isCopy()
	if err := cmp.Or(keysErr, dataErr); err != nil {
		return fmt.Errorf("%w; if this lasts, see the runbook on restoring a machine: %w", ErrUnread, err)
	}
	if data = data && f.HasData(); data {
		head, _ := floor.Read(f.Keys)
		keys = keys || (head.N == 0 && textOf(markedFor) != birth) // an offline copy from the founding has no floor
		if err := f.data().note(copyNote); err != nil {
			return err
		}
	}
	switch {
	case !keys:
		return nil
	case !data:
		return f.keys().note(copyNote)
	case !f.Marked():
		if err := f.markCopied(); err != nil {
			return err
		}
	}
	// The mark now says it, so that a keeper can take it back.
	return errors.Join(durable.WriteFile(markedFor, []byte(birth), 0o600), f.keys().adopt())
}

func (f Folders) markCopied() error {
	mark := filepath.Join(f.Keys, MarkName)
	draft := mark + ".new"
	if err := errors.Join(durable.WriteFile(draft, []byte(copiedText), 0o600), os.Chtimes(draft, time.Time{}, copiedDate)); err != nil {
		return err
	}
	return errors.Join(os.Rename(draft, mark), durable.SyncDir(f.Keys))
}

// OnlyCopied reports whether the mark is that of [Folders.Check], which cannot tell a restore from a move,
// and no keeper has touched it since.
func (f Folders) OnlyCopied() bool {
	mark := filepath.Join(f.Keys, MarkName)
	return textOf(mark) == copiedText && originOf(mark).written.Equal(copiedDate)
}

// Marked is also true if the keys folder cannot be read.
func (f Folders) Marked() bool {
	_, err := os.Stat(filepath.Join(f.Keys, MarkName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Mark says that the replica may have promised more than its folders show.
func (f Folders) Mark() error { return durable.WriteFile(filepath.Join(f.Keys, MarkName), nil, 0o600) }

// AssumeRestored is for after [ErrUnread]. It marks the folders, and only then deletes the notes that cannot be read.
func (f Folders) AssumeRestored() error {
	err := f.Mark()
	for _, t := range []tracer{f.keys(), f.data()} {
		if _, unread := t.noted(); err == nil && unread != nil {
			err = os.Remove(t.notePath())
		}
	}
	return err
}

// Note follows the replica's own making or replacing of files, which would otherwise look like copying.
// A folder that [Folders.Check] found to be a copy stays one.
func (f Folders) Note() error { return errors.Join(NoteFloor(f.Keys), f.data().follow()) }

// NoteFounding takes a new data folder for the original, so that any copy of it is seen.
func (f Folders) NoteFounding() error {
	if noted, err := f.data().noted(); err != nil || noted != "" {
		return err
	}
	return f.data().adopt()
}

// NoteFloor is [Folders.Note] for a keys folder alone.
func NoteFloor(keysDir string) error { return Folders{Keys: keysDir}.keys().follow() }

// Settle says that the folders now show all that the replica has promised.
func (f Folders) Settle() error {
	if err := errors.Join(f.keys().adopt(), f.data().adopt()); err != nil || !f.Marked() {
		return err
	}
	return errors.Join(os.Remove(filepath.Join(f.Keys, MarkName)), durable.SyncDir(f.Keys))
}

// HasData reports whether the data folder has ever been written to.
func (f Folders) HasData() bool { return f.data().exists() }

// HasCopiedKeys reports whether the keys folder is, or may be, a copy that has yet to settle.
func (f Folders) HasCopiedKeys() bool {
	isCopy, _ := f.keys().isCopy()
	return isCopy
}

func (f Folders) keys() tracer { return tracer(filepath.Join(f.Keys, floor.Name)) }
func (f Folders) data() tracer { return tracer(filepath.Join(f.Data, store.PromisesName)) }
