package organiser

import (
	"bufio"
	"bytes"
	"cmp"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

const errNotABackup = Problem("This file is not a backup of a Quorumglass console, or it is damaged. Nothing was changed.")

// A backup is an age file. It holds the secret of the store's key, a copy of the store, and the archives.
// So the secrets stay sealed in every file that making or restoring one puts on the disk.

// Backup writes everything, encrypted. Whoever has it and its passphrase can spend the account and vote for anybody.
func (d *Desk) Backup(w io.Writer, passphrase string) error {
	if passphrase == "" {
		return Problem("A backup needs a passphrase.")
	}
	path, err := d.copyTo(backupScratch)
	defer os.Remove(path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	polls, err := d.polls()
	if err != nil {
		return err
	}
	archives, packing := io.Pipe()
	defer archives.Close()
	go func() { packing.CloseWithError(d.packArchives(packing, polls)) }()
	return vault.Encrypt(w, io.MultiReader(bytes.NewReader(d.key.Secret[:]), file, archives), passphrase)
}

// The names of the store's copies in its own folder.
const (
	backupScratch  = "backup-*.tmp"
	restoreScratch = "restore-*.tmp"
	beforeRestore  = "before-restore-%s-*.sqlite"
)

// copyTo copies the database to a new file beside it.
func (d *Desk) copyTo(pattern string) (string, error) {
	file, err := os.CreateTemp(filepath.Dir(d.config.Path), pattern)
	if err != nil {
		return "", err
	}
	defer file.Close()
	_, err = d.db.Exec("VACUUM INTO ?", file.Name())
	d.newDrafts.Clear()
	return file.Name(), d.explainDamage(errors.Join(err, file.Sync()))
}

// Restore replaces everything with a backup, but keeps the voters who were added to its polls since, and the links that were replaced. What was here is first saved to a file, whose path it returns.
//
// It also takes such a saved file, and a backup of version 2, which is a bare store. It calls passphrase only if it needs one.
func (d *Desk) Restore(backup io.Reader, passphrase func() (string, error)) (saved string, err error) {
	d.acting.Lock()
	defer d.acting.Unlock()
	if err := d.checkNothingUnsettled(); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(filepath.Dir(d.config.Path), restoreScratch)
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	keys, added, err := d.unpack(file, bufio.NewReader(backup), passphrase)
	defer func() {
		if err != nil {
			for _, path := range added {
				os.Remove(path)
			}
		}
		d.findArchivesAgain()
	}()
	if err := cmp.Or(err, file.Close()); err != nil {
		return "", err
	}
	if err := d.convert(file.Name(), keys); err != nil {
		return "", explainBackup(err)
	}
	defer d.disconnect()
	if _, err := d.db.Exec("ATTACH ? AS backup", file.Name()); err != nil {
		return "", explainBackup(err)
	}
	defer d.db.Exec("DETACH backup")
	saved, err = d.copyTo(fmt.Sprintf(beforeRestore, time.Now().Format(time.DateOnly)))
	if err != nil {
		os.Remove(saved)
		return "", err
	}
	return saved, d.transact(takeBackup)
}

// unpack writes a backup's store to w, and returns the way to its key, and the archives that it has added.
func (d *Desk) unpack(w io.Writer, backup *bufio.Reader, ask func() (string, error)) (keys Keys, added []string, err error) {
	if !vault.IsEncrypted(backup) {
		_, err := io.Copy(w, backup)
		return d.ownKey, nil, err
	}
	passphrase, err := ask()
	if err != nil {
		return nil, nil, err
	}
	plain, err := vault.Decrypt(backup, passphrase)
	if err != nil {
		return nil, nil, explainBackup(err)
	}
	key := new(vault.Key)
	if _, err := io.ReadFull(plain, key.Secret[:]); err != nil {
		return nil, nil, explainBackup(err)
	}
	if err = copyStore(w, plain); err == nil {
		added, err = d.unpackArchives(plain)
	}
	return func(*vault.Lock) (*vault.Key, error) { return key, nil }, added, explainBackup(err)
}

// ownKey is the [Keys] of this store's copies, and of those that have no key yet.
func (s *store) ownKey(lock *vault.Lock) (*vault.Key, error) {
	if lock != nil && !reflect.DeepEqual(*lock, s.key.Lock) {
		return nil, Problem("This file is not a backup, and only the console that made it can open it. Save a backup there, and restore that.")
	}
	return s.key, nil
}

// convert brings the store at path into the present format, and seals its secrets with this desk's key.
func (d *Desk) convert(path string, keys Keys) error {
	backup, err := openStore(path, keys)
	if err != nil {
		return err
	}
	defer backup.db.Close()
	var health string
	var m membership
	if err := errors.Join(backup.db.QueryRow("PRAGMA integrity_check").Scan(&health), getSetting(backup.db, "network", &m)); err != nil {
		return err
	}
	if health != "ok" || m.Seed == nil { // one with no account, such as the store beside a register, would only wipe the desk
		return errNotABackup
	}
	return backup.transact(func(tx *sql.Tx) error { return reseal(tx, d.key) })
}

func reseal(tx *sql.Tx, key *vault.Key) error {
	type secret struct {
		row   int64
		plain []byte
	}
	for table, column := range sealedColumns {
		secrets, err := list(tx, func(s *secret) []any { return []any{&s.row, &s.plain} },
			fmt.Sprintf("SELECT rowid, unseal(%[2]s) FROM %[1]s WHERE %[2]s IS NOT NULL", table, column))
		if err != nil {
			return err
		}
		for _, s := range secrets {
			if _, err := tx.Exec(fmt.Sprintf("UPDATE %s SET %s = ? WHERE rowid = ?", table, column), key.Seal(s.plain), s.row); err != nil {
				return err
			}
		}
	}
	return nil
}

// explainBackup blames the file for whatever is not the fault of the disk or of the passphrase.
func explainBackup(err error) error {
	_, isNewer := errors.AsType[NewerError](err)
	_, isProblem := errors.AsType[Problem](err)
	_, isDisk := errors.AsType[*fs.PathError](err)
	switch {
	case isNewer:
		return NewerError{"This backup"}
	case errors.Is(err, vault.ErrWrongPassphrase):
		return Problem("That is not this backup's passphrase. Nothing was changed.")
	case err == nil, isProblem, isDisk, errors.Is(err, sqlite3.FULL), errors.Is(err, sqlite3.IOERR):
		return err
	}
	return errNotABackup
}

// checkNothingUnsettled keeps a restore from forgetting a write that may yet be made, or a revoked voter's new link.
func (d *Desk) checkNothingUnsettled() error {
	polls, _ := d.polls() // a desk that cannot be read has the more need of its backup
	if slices.ContainsFunc(polls, func(p *Poll) bool { return p.Request != nil || p.Issuing != nil || p.IsBeingAmended() }) {
		return Problem("A launch or a change of voters is waiting for the network, so nothing was restored. Let the console run until that is done, or restore into a new folder with --dir.")
	}
	return nil
}
