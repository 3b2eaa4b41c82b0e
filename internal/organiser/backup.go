package organiser

import (
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

const errNotABackup = Problem("This file is not a backup of a Quorumglass console, or it is damaged. Nothing was changed.")

// Backup writes all but the archives as one SQLite file. Whoever has it can spend the account and vote for anybody.
func (d *Desk) Backup(w io.Writer) error {
	path, err := d.copyTo("backup-*.tmp")
	defer os.Remove(path)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}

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
func (d *Desk) Restore(backup io.Reader) (saved string, err error) {
	file, err := os.CreateTemp(filepath.Dir(d.config.Path), "restore-*.tmp")
	if err != nil {
		return "", err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, backup)
	if err := errors.Join(err, file.Close()); err != nil {
		return "", err
	}
	d.acting.Lock()
	defer d.acting.Unlock()
	if err := d.checkNothingUnsettled(); err != nil {
		return "", err
	}
	defer d.disconnect()
	if _, err := d.db.Exec("ATTACH ? AS backup", file.Name()); err != nil {
		return "", errNotABackup
	}
	defer d.db.Exec("DETACH backup")
	if !isBackup(d.db) {
		return "", errNotABackup
	}
	saved, err = d.copyTo("before-restore-" + time.Now().Format(time.DateOnly) + "-*.sqlite")
	if err != nil {
		os.Remove(saved)
		return "", err
	}
	return saved, d.transact(takeBackup)
}

// isBackup examines the attached file. One with no account, such as the file beside a register, would only wipe the desk.
func isBackup(s source) bool {
	var found, accounts int
	var health string
	err := errors.Join(
		s.QueryRow("PRAGMA backup.user_version").Scan(&found),
		s.QueryRow("PRAGMA backup.integrity_check").Scan(&health),
		s.QueryRow("SELECT count(*) FROM backup.settings WHERE name = 'network'").Scan(&accounts))
	return err == nil && found == edition && health == "ok" && accounts > 0
}

// checkNothingUnsettled keeps a restore from forgetting a write that may yet be made, or a revoked voter's new link.
func (d *Desk) checkNothingUnsettled() error {
	polls, _ := d.polls() // a desk that cannot be read has the more need of its backup
	if slices.ContainsFunc(polls, func(p *Poll) bool { return p.Request != nil || p.Adding != nil || p.Replacing != nil }) {
		return Problem("A launch or a change of voters is waiting for the network, so nothing was restored. Let the console run until that is done, or restore into a new folder with --dir.")
	}
	return nil
}

func takeBackup(tx *sql.Tx) error {
	holders, err := spareHolders(tx)
	if err != nil {
		return err
	}
	for _, table := range tables {
		_, err := tx.Exec(fmt.Sprintf("DELETE FROM main.%[1]s; INSERT INTO main.%[1]s SELECT * FROM backup.%[1]s", table))
		if errors.Is(err, sqlite3.FULL) || errors.Is(err, sqlite3.IOERR) {
			return err
		}
		if err != nil {
			return errNotABackup
		}
	}
	polls, err := queryPolls(tx, "")
	for _, p := range polls {
		if _, err := os.Stat(p.Archive.Path); err != nil {
			p.Archive = Archive{}
		}
		if p.Stage() == Voting {
			p.Paused = true
			p.MailTrouble = "This poll comes from a backup, which does not know what was sent or replaced after it was made. Going on may repeat some messages."
		}
		err = errors.Join(err, keepHolders(tx, p, holders[p.passKey()]), putPoll(tx, p))
		if p.Stage() == Voting { // the backup has no message for those holders
			err = errors.Join(err, queueInvitations(tx, p))
		}
	}
	return err
}

// passKey is the same for two records of a poll if they make the same links.
func (p *Poll) passKey() string { return fmt.Sprint(p.ID, p.Number, p.Registrar) }

// holders are the voters who were added or given a new link after their poll's launch, and those whom that desk had recalled.
type holders struct {
	voters   []Voter
	recalled roll.Roll
	replaced []uint32
}

// spareHolders returns them by their poll's passKey.
// A restore keeps them, since the network cannot tell who has those numbers, or at what address.
func spareHolders(s source) (map[string]holders, error) {
	polls, err := queryPolls(s, "")
	all := map[string]holders{}
	for _, p := range polls {
		if err == nil && p.job.Spec() != nil {
			h := holders{recalled: p.Recalled, replaced: p.Replaced}
			h.voters, err = queryVoters(s, p.ID, "AND v.serial >= ?", p.job.Spec().GetRollSize())
			all[p.passKey()] = h
		}
	}
	return all, err
}

func keepHolders(tx *sql.Tx, p *Poll, h holders) error {
	// A voter whom only the backup has recalled may be one of the holders, under another name, and would then count twice.
	mayBeRecalled := slices.ContainsFunc(p.Recalled, func(v roll.Voter) bool { return !slices.Contains(h.recalled, v) })
	if !mayBeRecalled {
		p.Replaced = union(p.Replaced, h.replaced)
	}
	for _, v := range h.voters {
		if !mayBeRecalled {
			if err := insertVoters(tx, p.ID, v.ID, roll.Roll{v.Voter}, []uint32{v.Serial}); err != nil {
				return err
			}
		}
		// A voter's later link has the higher number.
		_, err := tx.Exec("UPDATE OR IGNORE voters SET serial = ?1, email = ?2 WHERE poll = ?3 AND id = ?4 AND serial < ?1", v.Serial, v.Email, p.ID, v.ID)
		if err != nil {
			return err
		}
		p.Batches = 0 // who of them has voted is read again
		if p.Adding != nil && p.Adding.Serial == v.ID {
			p.Adding = nil
		}
		if p.Replacing != nil && p.Replacing.Voter == v.ID && p.Replacing.From < v.Serial {
			p.Replacing = nil
		}
	}
	return nil
}
