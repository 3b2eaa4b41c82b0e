package store

import (
	"database/sql"
	"fmt"
)

// format is the file's user_version. Raise it, and add a migration, when the schema or a record changes in a way that an earlier program would misread.
const format = 4

// A roll stands by itself, and any number of polls may name it. What is true of a member in every poll is in
// members. What is true in one poll is in turnout and messages. The view voters puts the two together,
// and leaves out those who have left a standing roll.
//
// The columns in sealedColumns are written with seal() and read with unseal().
const schema = `
	CREATE TABLE vault (lock TEXT NOT NULL);
	CREATE TABLE settings (name TEXT PRIMARY KEY, value BLOB NOT NULL);
	CREATE TABLE rolls (id INTEGER PRIMARY KEY, record TEXT NOT NULL, registrar BLOB);
	CREATE TABLE members (
		roll INTEGER REFERENCES rolls ON DELETE CASCADE, id INTEGER, serial INTEGER NOT NULL, generation INTEGER NOT NULL,
		name TEXT NOT NULL, email TEXT NOT NULL, weight INTEGER NOT NULL, grouping TEXT NOT NULL, source_row INTEGER NOT NULL,
		PRIMARY KEY (roll, id), UNIQUE (roll, serial)) WITHOUT ROWID;
	CREATE TABLE register_files (roll INTEGER REFERENCES rolls ON DELETE CASCADE, digest BLOB, PRIMARY KEY (roll, digest)) WITHOUT ROWID;
	CREATE TABLE polls (id TEXT PRIMARY KEY, roll INTEGER NOT NULL REFERENCES rolls, record TEXT NOT NULL);
	CREATE TABLE turnout (poll TEXT REFERENCES polls ON DELETE CASCADE, serial INTEGER, PRIMARY KEY (poll, serial)) WITHOUT ROWID;
	CREATE TABLE messages (
		id INTEGER PRIMARY KEY AUTOINCREMENT, poll TEXT NOT NULL REFERENCES polls ON DELETE CASCADE, voter INTEGER NOT NULL, serial INTEGER NOT NULL,
		kind TEXT NOT NULL, state TEXT NOT NULL DEFAULT 'waiting', detail TEXT NOT NULL DEFAULT '',
		tries INTEGER NOT NULL DEFAULT 0, time_ms INTEGER NOT NULL DEFAULT 0);
	CREATE INDEX messages_by_voter ON messages (poll, voter);
	CREATE INDEX messages_by_state ON messages (poll, state, time_ms);
	CREATE VIEW voters AS
		SELECT p.id AS poll, m.*, EXISTS (SELECT 1 FROM turnout t WHERE t.poll = p.id AND t.serial = m.serial) AS voted
		FROM polls p JOIN members m USING (roll) WHERE m.weight > 0;` + filesSchema + profilesSchema

// profilesSchema is all that format 4 added. Holder is the id of the member who has this one's proxy.
const profilesSchema = `
	ALTER TABLE members ADD member_no TEXT NOT NULL DEFAULT ''; ALTER TABLE members ADD language TEXT NOT NULL DEFAULT '';
	ALTER TABLE members ADD postal TEXT NOT NULL DEFAULT ''; ALTER TABLE members ADD other TEXT NOT NULL DEFAULT '';
	ALTER TABLE members ADD holder INTEGER;
	CREATE INDEX members_by_holder ON members (roll, holder) WHERE holder IS NOT NULL;`

// Results are sealed, since a locked one is for the organiser alone.
const filesSchema = `
	CREATE TABLE files (poll TEXT REFERENCES polls ON DELETE CASCADE, name TEXT, content BLOB, PRIMARY KEY (poll, name));
	CREATE TABLE results (poll TEXT REFERENCES polls ON DELETE CASCADE, extension TEXT, content BLOB, PRIMARY KEY (poll, extension));`

// sendingsSchema has the last day's messages, which the provider remembers though their poll is deleted or a backup is restored.
const sendingsSchema = `
	CREATE TABLE IF NOT EXISTS sendings (time_ms INTEGER, message INTEGER, PRIMARY KEY (time_ms, message)) WITHOUT ROWID;`

// historySchema has a member's weight and group from one revision until another. The weight is 0 while they are no member.
// Like the sign-ins, its rows name nobody and refer to no other table, so they outlast a restore and take no new format.
const historySchema = `
	CREATE TABLE IF NOT EXISTS history (
		registrar BLOB, id INTEGER, since INTEGER NOT NULL, until INTEGER, weight INTEGER NOT NULL, grouping TEXT NOT NULL,
		PRIMARY KEY (registrar, id, until)) WITHOUT ROWID;
	CREATE INDEX IF NOT EXISTS history_by_end ON history (registrar, until);`

// successionsSchema has who held a member's place until a revision. Front is the id of the roll's own row.
// Like the history it outlasts a restore, but it has names, and so goes with its roll.
const successionsSchema = `
	CREATE TABLE IF NOT EXISTS successions (
		front TEXT, until INTEGER, id INTEGER, name TEXT NOT NULL, PRIMARY KEY (front, until, id)) WITHOUT ROWID;`

// dropStraySuccessions is all that a restore drops with a roll. The other rows name nobody, and the next backup may have the roll again.
const dropStraySuccessions = "DELETE FROM main.successions WHERE front NOT IN (SELECT id FROM main.polls);"

// dropStrays is for the rows that go with a standing roll, once that is deleted.
const dropStrays = dropStraySuccessions + `
	DELETE FROM main.renamed WHERE front NOT IN (SELECT id FROM main.polls);` + dropStrayAttendance + dropStrayNewLinks

// signinsSchema ties each link to the account that first signed in for it. Its rows are keyed digests that refer to no
// other table, so they outlast a restore or the import of a register, and tell nothing once the roll's key is gone.
// Earlier programs pass the table over, so it takes no new format.
const signinsSchema = `
	CREATE TABLE IF NOT EXISTS signins (
		roll_number INTEGER, serial INTEGER, scope BLOB, generation INTEGER NOT NULL, account BLOB NOT NULL UNIQUE,
		PRIMARY KEY (roll_number, serial, scope)) WITHOUT ROWID`

// replacedTables are those that a backup restores. Each comes before those that refer to it.
var replacedTables = []string{"rolls", "members", "register_files", "polls", "files", "results", "turnout", "messages"}

// joinTables is for those that keep their own rows too, in a restore, as the sign-ins do. The store may be older than the backup or newer,
// so neither has the last word. Of two accounts of one period, the longer is by a copy that had missed a change.
const joinTables = `
	INSERT INTO main.history SELECT * FROM backup.history WHERE true
		ON CONFLICT DO UPDATE SET (since, weight, grouping) = (excluded.since, excluded.weight, excluded.grouping) WHERE excluded.since > since;
	INSERT OR IGNORE INTO main.renamed SELECT * FROM backup.renamed;
	INSERT OR IGNORE INTO main.successions SELECT * FROM backup.successions;` + joinAttendance + joinNewLinks + joinActions

// sealedColumns is by table.
var sealedColumns = map[string]string{"settings": "value", "rolls": "registrar", "results": "content"}

func createTables(tx *sql.Tx) error {
	_, err := tx.Exec(fmt.Sprint(schema, "PRAGMA user_version = ", format))
	return err
}
