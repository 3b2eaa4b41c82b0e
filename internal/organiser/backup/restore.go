package backup

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

const errNotABackup = problem.Problem("This file is not a backup of a Quorumglass console, or it is damaged. Nothing was changed.")

// Restore replaces the polls with a backup's, but keeps the voters who were added to them since, the links that were replaced, and the later of each decision.
// What was here is first saved to a file, whose path it returns. Nothing else may change a roll or launch a poll meanwhile.
//
// The log keeps its own entries and the backup's, and the record of the restore joins them.
//
// It also takes such a saved file, and a backup of version 2, which is a bare store. It calls passphrase only if it needs one.
func (c *Console) Restore(backup io.Reader, passphrase func() (string, error), restored actions.Record) (saved string, err error) {
	if err := c.checkNothingUnsettled(); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(filepath.Dir(c.db.Path()), restoreScratch)
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	keys, added, err := c.unpack(file, bufio.NewReader(backup), passphrase)
	defer func() {
		if err != nil {
			for _, path := range added {
				os.Remove(path)
			}
		}
	}()
	if err := cmp.Or(err, file.Close()); err != nil {
		return "", err
	}
	if err := c.convert(file.Name(), keys); err != nil {
		return "", explain(err)
	}
	saved, err = c.db.CopyTo(fmt.Sprintf(beforeRestore, time.Now().Format(time.DateOnly)))
	if err != nil {
		os.Remove(saved)
		return "", err
	}
	return saved, c.db.ReplaceWith(file.Name(), func(tx *store.Tables, replace func() error) error {
		head, err := tx.Actions.Head()
		if err := cmp.Or(err, merge(tx, replace)); err != nil {
			return err
		}
		restored.Follows = []string{head} // and the backup's last entry, which is the last of all if this log lacked it
		return tx.Actions.Append(restored, "")
	})
}

// checkNothingUnsettled keeps a restore from forgetting a write that may yet be made, or a revoked voter's new link.
func (c *Console) checkNothingUnsettled() error {
	polls, _ := c.db.Polls.All() // a store that cannot be read has the more need of its backup
	if slices.ContainsFunc(polls, func(p *store.Poll) bool { return p.Request != nil || p.CheckIdle() != nil }) {
		return problem.Problem("A launch or a change of voters is waiting for the network, so nothing was restored. Let the console run until that is done, or restore into a new folder with --dir.")
	}
	return nil
}

// unpack writes a backup's store to w, and returns the way to its key, and the archives that it has added.
func (c *Console) unpack(w io.Writer, backup *bufio.Reader, ask func() (string, error)) (keys store.Keys, added []string, err error) {
	if !vault.IsEncrypted(backup) {
		_, err := io.Copy(w, backup)
		return c.ownKey, nil, err
	}
	passphrase, err := ask()
	if err != nil {
		return nil, nil, err
	}
	plain, err := vault.Decrypt(backup, passphrase)
	if err != nil {
		return nil, nil, explain(err)
	}
	key := new(vault.Key)
	if _, err := io.ReadFull(plain, key.Secret[:]); err != nil {
		return nil, nil, explain(err)
	}
	if err = store.CopyFile(w, plain); err == nil {
		added, err = c.archives.unpack(plain)
	}
	return func(*vault.Lock) (*vault.Key, error) { return key, nil }, added, explain(err)
}

// convert brings the store at path into the present format, and seals its secrets with this console's key.
func (c *Console) convert(path string, keys store.Keys) error {
	if err := store.CheckInert(path); err != nil {
		return err
	}
	backup, err := store.Open(path, keys)
	if err != nil {
		return err
	}
	defer backup.Close()
	if err := backup.CheckIntegrity(); err != nil {
		return err
	}
	if !c.hasAccount(backup.Tables) {
		return errNotABackup
	}
	return cmp.Or(backup.NoteUndated(), backup.Reseal(c.db.Key()))
}

// explain blames the file for whatever is not the fault of the disk or of the passphrase.
func explain(err error) error {
	_, isNewer := errors.AsType[store.NewerError](err)
	_, isDamaged := errors.AsType[store.DamagedError](err)
	_, isProblem := errors.AsType[problem.Problem](err)
	switch {
	case isNewer:
		return store.NewerError{Path: "This backup"}
	case errors.Is(err, vault.ErrWrongPassphrase):
		return problem.Problem("That is not this backup's passphrase. Nothing was changed.")
	case err == nil, isProblem && !isDamaged, store.IsDiskFault(err):
		return err
	}
	return errNotABackup
}
