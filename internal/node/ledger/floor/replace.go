package floor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// Contents is all that a floor says.
type Contents struct {
	Head tlog.Tree
	// Entry is the largest that was given to WriteWithEntry, or zero.
	Entry uint64
	// Refusals covers all that were given to NoteRefusals and then written.
	Refusals Refusals
}

// ReadAll returns the zero Contents if a keys folder has no floor.
func ReadAll(keysDir string) (Contents, error) {
	found, err := readIfAny(keysDir)
	return Contents{found.head, found.entry, found.refusals}, err
}

// Replace writes a stopped replica's floor afresh, in one step.
func Replace(keysDir string, c Contents) error { return c.write(filepath.Join(keysDir, Name)) }

// Stage writes the floor that a replica is to have once it is in an era.
func Stage(keysDir string, era [32]byte, c Contents) error { return c.write(stagedPath(keysDir, era)) }

// TakeStaged makes what was staged for an era the floor, unless that has been done.
func TakeStaged(keysDir string, era [32]byte) error {
	err := os.Rename(stagedPath(keysDir, era), filepath.Join(keysDir, Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDir(keysDir))
}

func stagedPath(keysDir string, era [32]byte) string {
	return filepath.Join(keysDir, fmt.Sprintf("%s.%x", Name, era))
}

func (c Contents) write(path string) error {
	noted := encodeWithNotes(c.Head, max(c.Entry, c.Refusals.Entry), c.Refusals)
	return durable.WriteFile(path, []byte(strings.Repeat(encode(c.Head), 2)+strings.Repeat(noted, 2)), 0o600)
}
