// Package backup saves a console to one file, and restores it from one.
//
// A backup is an age file. It holds the secret of the store's key, a copy of the store, and the archives.
// So the secrets stay sealed in every file that making or restoring one puts on the disk.
package backup

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"regexp"

	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// A Console is the files that a backup holds.
type Console struct {
	db       *store.Store
	archives *Archives
	// hasAccount refuses a store that would only wipe the console, such as the one beside a register.
	hasAccount func(*store.Tables) bool
}

// New is given the way to tell a console's store from any other.
func New(db *store.Store, archives *Archives, hasAccount func(*store.Tables) bool) *Console {
	return &Console{db, archives, hasAccount}
}

// The names of the store's copies in its own folder.
const (
	backupScratch  = "backup-*.tmp"
	restoreScratch = "restore-*.tmp"
	beforeRestore  = "before-restore-%s-*.sqlite"
)

// These match only what os.CreateTemp made, and so no file of the organiser's own.
var (
	scratchName = regexp.MustCompile(`^(backup|restore)-\d+\.tmp(-journal)?$`)
	savedName   = regexp.MustCompile(`^before-restore-\d{4}-\d\d-\d\d-\d+\.sqlite$`)
)

// Save writes everything, encrypted.
func (c *Console) Save(w io.Writer, passphrase string) error {
	if passphrase == "" {
		return problem.Problem("A backup needs a passphrase.")
	}
	path, err := c.db.CopyTo(backupScratch)
	defer os.Remove(path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	polls, err := c.db.Polls.All()
	if err != nil {
		return err
	}
	archives, packing := io.Pipe()
	defer archives.Close()
	go func() { packing.CloseWithError(c.archives.pack(packing, polls)) }()
	return vault.Encrypt(w, io.MultiReader(bytes.NewReader(c.db.Key().Secret[:]), file, archives), passphrase)
}

// SealOldCopies sees to the other files in the store's folder in which an earlier version left plain secrets or results:
// what it saved before a restore, and the scratch files of a backup or a restore that was killed.
func (c *Console) SealOldCopies() error {
	if c.db.Key() == nil {
		return nil
	}
	dir := filepath.Dir(c.db.Path())
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		path := filepath.Join(dir, entry.Name())
		switch {
		case scratchName.MatchString(entry.Name()):
			err = errors.Join(err, os.Remove(path))
		case savedName.MatchString(entry.Name()):
			// One that cannot be opened may be all that is left of a poll. It stays, and is tried again at the next start.
			if saved, err := store.Open(path, c.ownKey); err == nil {
				saved.Close()
			}
		}
	}
	return err
}

// ownKey is the [store.Keys] of this store's copies, and of those that have no key yet.
func (c *Console) ownKey(lock *vault.Lock) (*vault.Key, error) {
	if lock != nil && !reflect.DeepEqual(*lock, c.db.Key().Lock) {
		return nil, problem.Problem("This file is not a backup, and only the console that made it can open it. Save a backup there, and restore that.")
	}
	return c.db.Key(), nil
}
