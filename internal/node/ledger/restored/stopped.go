package restored

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/store"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// A change of owner or mode leaves a tracer just as a copy over it does. After an orderly stop the two can be told
// apart: each run replaces some of the database's files, so a backup of an earlier stop has them born anew.
// After a crash they cannot, since a backup from the same run may have the very same files.

// stoppedName, in the data folder, holds its fingerprint at the last stop.
const stoppedName = "STOPPED"

// NoteStop records the data folder as the replica leaves it. The database must be closed.
func (f Folders) NoteStop() error {
	return durable.WriteFile(f.data().beside(stoppedName), []byte(f.data().fingerprint()), 0o600)
}

// resume takes a data folder for what it was at the last stop, if nothing has been written to it since.
func (t tracer) resume() error {
	if left := textOf(t.beside(stoppedName)); left == "" || left != t.fingerprint() {
		return nil
	}
	return t.follow()
}

// fingerprint covers when the tracer and the database's files were born and written. It is empty if that is not known.
func (t tracer) fingerprint() string {
	database := t.beside(store.DatabaseName)
	files, err := os.ReadDir(database)
	if err != nil {
		return ""
	}
	paths := []string{string(t)}
	for _, file := range files {
		paths = append(paths, filepath.Join(database, file.Name()))
	}
	hash := sha256.New()
	for _, path := range paths {
		found := originOf(path)
		if !found.unique {
			return ""
		}
		fmt.Fprintln(hash, filepath.Base(path), found.birth, found.written.UnixNano())
	}
	return fmt.Sprintf("%x\n", hash.Sum(nil))
}
