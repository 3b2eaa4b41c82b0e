package restored

import (
	"errors"
	"os"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// The replicas of a network that was moved drop their marks one by one, as each signs. If all were killed just then, the
// rest would look like restores beside an original. So each first notes that its copy has been through the gate, before
// a peer hears of its vote. Nobody signs until a majority has voted, and so those that still count as blank are too few to matter.

// openedName, in the data folder, names the mark and the data that have been through the gate.
const openedName = "OPENED"

// NoteOpening records that copied folders now hold all that the replica has promised its peers. The floor may still be old.
func (f Folders) NoteOpening() error {
	return durable.WriteFile(f.data().beside(openedName), []byte(f.opening()), 0o600)
}

// Forgetful reports whether the gate must count the replica as a lost disk.
func (f Folders) Forgetful() bool {
	return f.Marked() && !(f.OnlyCopied() && textOf(f.data().beside(openedName)) == f.opening())
}

func (f Folders) opening() string {
	return originOf(f.keys().beside(MarkName)).note() + originOf(string(f.data())).birth
}

// doubtOpening withdraws the note if a backup may have gone over the very files that it names.
func (f Folders) doubtOpening() error {
	note := f.data().beside(openedName)
	if originOf(note) == (origin{}) {
		return nil
	}
	if found, err := f.data().origin(); err != nil || !found.datedBack() {
		return err
	}
	return errors.Join(os.Remove(note), durable.SyncDir(f.Data))
}
