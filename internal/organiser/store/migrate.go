package store

import (
	"cmp"
	"database/sql"
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// Versions 2.0 and 2.1 wrote format 1: a write-ahead log, voters that belonged to a poll, and secrets in plain text.

// Versions 3.0 and 3.1 wrote format 2, which had results in plain text among the files.

// tidy folds format 1's log into the file, and drops the stale copies of secrets and results in its unused space.
// It comes before the migration, which overwrites the live ones, so no crash can leave any behind in the present format.
func tidy(db *sql.DB, found int) (err error) {
	isNeeded := found == 1
	if found == 2 { // a register has no result, and may be large and in use
		err = db.QueryRow("SELECT EXISTS (SELECT 1 FROM files WHERE name GLOB 'result.*')").Scan(&isNeeded)
	}
	if isNeeded {
		_, err = db.Exec("PRAGMA journal_mode = DELETE; VACUUM")
	}
	return err
}

// copyFiles leaves the old table to be dropped whole, since deleting rows can leave copies of them in its pages.
const copyFiles = `
	INSERT INTO files SELECT * FROM old_files WHERE name NOT GLOB 'result.*';
	INSERT INTO results SELECT poll, substr(name, length('result.') + 1), seal(content) FROM old_files WHERE name GLOB 'result.*';`

const migrateFormat2 = "ALTER TABLE files RENAME TO old_files;" + filesSchema + copyFiles + "DROP TABLE old_files;" + migrateFormat3

const migrateFormat3 = profilesSchema + "PRAGMA user_version = 4"

// dateDepartures is for those who left a meeting under version 4.0, which kept them in the attendance with no time.
// The log has when each roll's meeting last ended, and when anybody last left it, by when they had all gone.
// It takes no new format, since that version reads what is left rightly.
const dateDepartures = `
	WITH logged AS MATERIALIZED (
		SELECT roll, max(record ->> 'time_ms') AS left_ms, max(record ->> 'time_ms') FILTER (WHERE record ->> 'what' GLOB 'ended*') AS ended_ms
		FROM actions WHERE roll IN (SELECT front FROM attendance WHERE since_ms = 0) AND json_valid(record)
			AND (record ->> 'what' = 'checked a member out' OR record ->> 'what' GLOB 'ended the meeting*') GROUP BY roll)
	INSERT INTO departures SELECT * FROM (
		SELECT front, id, left_ms FROM attendance JOIN logged ON roll = front WHERE since_ms = 0
		UNION ALL SELECT roll, ` + everybody + `, min(ended_ms, ifnull((SELECT min(since_ms) - 1 FROM attendance WHERE front = roll AND since_ms > 0), ended_ms))
		FROM logged WHERE ended_ms IS NOT NULL) WHERE true` + keepLaterDeparture + `
	DELETE FROM attendance WHERE since_ms = 0;`

// migrateDepartures writes nothing unless it must, since another process may be using the store.
func migrateDepartures(tx *sql.Tx) error {
	if isNeeded, err := one[bool](tx, "SELECT EXISTS (SELECT 1 FROM attendance WHERE since_ms = 0)"); !isNeeded {
		return err
	}
	return exec(tx, dateDepartures)
}

const setFormat1Aside = `
	DROP INDEX messages_by_voter; DROP INDEX messages_by_state;
	ALTER TABLE settings RENAME TO old_settings; ALTER TABLE polls RENAME TO old_polls; ALTER TABLE files RENAME TO old_files;
	ALTER TABLE voters RENAME TO old_voters; ALTER TABLE messages RENAME TO old_messages;`

const copyFormat1 = copyFiles + `
	INSERT INTO settings SELECT name, seal(value) FROM old_settings;
	INSERT INTO turnout SELECT poll, serial FROM old_voters WHERE voted;
	INSERT INTO messages (id, poll, voter, serial, kind, state, detail, tries, time_ms) SELECT * FROM old_messages;
	DROP TABLE old_messages; DROP TABLE old_voters; DROP TABLE old_files; DROP TABLE old_polls; DROP TABLE old_settings;`

func migrateFormat1(tx *sql.Tx) error {
	if _, err := tx.Exec(setFormat1Aside); err != nil {
		return err
	}
	if err := createTables(tx); err != nil {
		return err
	}
	records, err := column[[]byte](tx, "SELECT record FROM old_polls ORDER BY rowid")
	if err != nil {
		return err
	}
	for _, record := range records {
		if err := migratePoll(tx, record); err != nil {
			return err
		}
	}
	_, err = tx.Exec(copyFormat1)
	return err
}

// An oldPoll has the fields of a poll's record in format 1 that neither [Poll] nor [Roll] reads.
type oldPoll struct {
	Registrar []byte
	Adding    *struct {
		Voter  roll.Voter
		Serial uint32
		Claim  organising.Enlargement
	}
	Replacing *struct {
		Voter, From, To uint32
		Email           string
	}
}

func migratePoll(tx *sql.Tx, record []byte) error {
	p, old := &Poll{Job: new(api.Job)}, new(oldPoll)
	if err := errors.Join(json.Unmarshal(record, p), json.Unmarshal(record, &p.Roll), json.Unmarshal(record, old)); err != nil {
		return err
	}
	p.Registrar = old.Registrar
	if err := errors.Join(proto.Unmarshal(p.Record, p.Job), Polls{tx}.Put(p)); err != nil {
		return err
	}
	// Format 1 did not count a voter's replacements, so one who has had any is of generation 1.
	// Nobody has, in a poll whose record was never read.
	_, err := tx.Exec(`INSERT INTO members (roll, id, serial, generation, name, email, weight, grouping, source_row)
		SELECT ?, id, serial, ? AND serial != id AND serial >= ?, name, email, weight, grouping, 0
		FROM old_voters WHERE poll = ?`, p.rollID, p.Job.Spec() != nil, p.Job.Spec().GetRollSize(), p.ID)
	if err != nil {
		return err
	}
	if a := old.Adding; a != nil {
		p.Issuing = &rollchange.Issuing{First: a.Serial, Voters: roll.Roll{a.Voter}, Grows: &a.Claim}
	}
	if r := old.Replacing; r != nil {
		moved, err := first(Members{tx}.List(p, WithID(r.Voter)))
		if err != nil || moved.Weight == 0 {
			return cmp.Or[error](err, ErrNoSuchVoter)
		}
		moved.Email = r.Email
		p.Issuing = &rollchange.Issuing{First: r.To, Voters: roll.Roll{moved.Voter}, Replaces: &r.From}
	}
	return Polls{tx}.Put(p)
}
