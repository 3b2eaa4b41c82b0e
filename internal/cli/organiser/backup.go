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

	"github.com/quorumglass/quorumglass/internal/cli/roll"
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
	return file.Name(), errors.Join(err, file.Sync())
}

// Restore replaces everything with a backup, but keeps the voters who were added to its polls since. What was here is first saved to a file, whose path it returns.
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
	var found int
	var health string
	err = errors.Join(d.db.QueryRow("PRAGMA backup.user_version").Scan(&found), d.db.QueryRow("PRAGMA backup.integrity_check").Scan(&health))
	if err != nil || found != edition || health != "ok" {
		return "", errNotABackup
	}
	saved, err = d.copyTo("before-restore-" + time.Now().Format(time.DateOnly) + "-*.sqlite")
	if err != nil {
		return "", err
	}
	return saved, d.transact(takeBackup)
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
	additions, err := addedVoters(tx)
	if err != nil {
		return err
	}
	for _, table := range tables {
		_, err := tx.Exec(fmt.Sprintf("DELETE FROM main.%[1]s; INSERT INTO main.%[1]s SELECT * FROM backup.%[1]s", table))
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
		err = errors.Join(err, keepAdded(tx, p, additions[p.passKey()]), putPoll(tx, p))
	}
	return err
}

// passKey is the same for two records of a poll if they make the same links.
func (p *Poll) passKey() string { return fmt.Sprint(p.ID, p.Number, p.Registrar) }

// addedVoters returns those who were added after their poll's launch, by its passKey. A restore
// keeps them: the network can tell whose link was replaced since a backup, but not who was added.
func addedVoters(s source) (map[string][]Voter, error) {
	polls, err := queryPolls(s, "")
	added := map[string][]Voter{}
	for _, p := range polls {
		if err == nil && p.job.Spec() != nil {
			added[p.passKey()], err = queryVoters(s, p.ID, "AND v.id >= ?", p.job.Spec().GetRollSize())
		}
	}
	return added, err
}

func keepAdded(tx *sql.Tx, p *Poll, added []Voter) error {
	if len(p.Recalled) > 0 { // they may be the same people, who would then count twice
		return nil
	}
	for _, v := range added {
		if err := insertVoters(tx, p.ID, v.ID, roll.Roll{v.Voter}, []uint32{v.Serial}); err != nil {
			return err
		}
		p.Batches = 0 // who of them has voted is read again
		if p.Adding != nil && p.Adding.Serial == v.ID {
			p.Adding = nil
		}
	}
	return nil
}
