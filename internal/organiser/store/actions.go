package store

import (
	"encoding/json"
	"iter"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/actions"
)

// actionsSchema is the log, in the order of its rowids. It refers to no other table, so it outlasts a restore and the deletion of a poll.
const actionsSchema = `
	CREATE TABLE IF NOT EXISTS actions (
		place INTEGER PRIMARY KEY, digest TEXT NOT NULL UNIQUE, record TEXT NOT NULL, roll TEXT NOT NULL, salt TEXT NOT NULL, detail TEXT NOT NULL);
	CREATE INDEX IF NOT EXISTS actions_by_roll ON actions (roll, place);`

// joinActions also erases the details of each roll that the backup had deleted.
const joinActions = `INSERT OR IGNORE INTO main.actions (digest, record, roll, salt, detail)
	SELECT digest, record, roll, salt, detail FROM backup.actions ORDER BY place;
	UPDATE main.actions SET salt = '', detail = ''
	WHERE roll NOT IN (SELECT id FROM main.polls) AND roll IN (SELECT roll FROM backup.actions WHERE salt = '' AND instr(record, '"detail_digest"'));`

const eraseDetails = "UPDATE actions SET salt = '', detail = '' WHERE roll = ?"

// Actions is the chained log.
type Actions struct{ s source }

// Append chains a record to the last entry, and to any others that it Follows. It must be called within a transaction.
func (t Actions) Append(r actions.Record, detail string) error {
	last, err := t.Head()
	if err != nil {
		return err
	}
	follows := slices.DeleteFunc(append([]string{last}, r.Follows...), func(digest string) bool { return digest == "" })
	r.Follows, r.TimeMs = slices.Compact(follows), time.Now().UnixMilli()
	e := actions.New(r, detail)
	return exec(t.s, "INSERT INTO actions (digest, record, roll, salt, detail) VALUES (?, ?, ?, ?, ?)", e.Digest, e.Text, e.Roll, e.Salt, e.Detail)
}

// Head returns the last entry's digest, which is empty if there is none.
func (t Actions) Head() (string, error) {
	return one[string](t.s, "SELECT digest FROM actions ORDER BY place DESC LIMIT 1")
}

// All returns the entries in the order of writing. It lets others at the store between batches, since a room may be waiting.
func (t Actions) All() (iter.Seq[actions.Entry], error) {
	const batch = 1000
	var all []actions.Entry
	for last := ""; ; last = all[len(all)-1].Digest {
		some, err := t.where("WHERE place > ifnull((SELECT place FROM actions WHERE digest = ?), 0) ORDER BY place LIMIT ?", last, batch)
		if all = append(all, some...); len(some) < batch {
			return slices.Values(all), err
		}
	}
}

// Latest returns so many entries, the newest first, after skipping some. They are one roll's and the console's own, unless roll is empty.
func (t Actions) Latest(roll string, onlyCounted bool, skip, most int) ([]actions.Entry, error) {
	return t.where("WHERE (?1 = '' OR roll IN (?1, '')) AND (NOT ?2 OR instr(record, '\"counts\":{')) ORDER BY place DESC LIMIT ?3 OFFSET ?4", roll, onlyCounted, most, skip)
}

// LastOf returns a roll's last entry that says this, or the zero entry.
func (t Actions) LastOf(roll, what string) (actions.Entry, error) {
	return first(t.where("WHERE roll = ? AND json_valid(record) AND record ->> 'what' = ? ORDER BY place DESC LIMIT 1", roll, what))
}

func (t Actions) where(clause string, args ...any) ([]actions.Entry, error) {
	all, err := list(t.s, func(e *actions.Entry) []any { return []any{&e.Digest, &e.Text, &e.Salt, &e.Detail} },
		"SELECT digest, record, salt, detail FROM actions "+clause, args...)
	for i := range all {
		json.Unmarshal([]byte(all[i].Text), &all[i].Record) // one that has been spoilt is shown, and fails the check
	}
	return all, err
}
