package store

import (
	"cmp"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// staffSchema goes by the later decision on each colleague in a restore, so an old backup lets no leaver back in.
// A session is known by the digest of its secret. NOCASE is for ASCII only, so the Kelvin sign cannot pass for somebody's k.
const staffSchema = `
	CREATE TABLE IF NOT EXISTS staff (
		name TEXT PRIMARY KEY COLLATE NOCASE, role TEXT NOT NULL, provider TEXT NOT NULL DEFAULT '', subject TEXT NOT NULL DEFAULT '');
	CREATE TABLE IF NOT EXISTS sessions (
		digest BLOB PRIMARY KEY, name TEXT NOT NULL COLLATE NOCASE REFERENCES staff ON DELETE CASCADE, until_ms INTEGER NOT NULL);`

// Staff are those who may sign in to a shared console.
type Staff struct{ s source }

// A Colleague has a role. Provider and Subject are of the account that first signed in under their name, if one has.
type Colleague struct {
	staff.Person
	Provider, Subject string `json:"-"`
}

// All returns them by name.
func (t Staff) All() ([]Colleague, error) { return t.where("ORDER BY name") }

// Named returns the zero Colleague if there is none.
func (t Staff) Named(name string) (Colleague, error) { return first(t.where("WHERE name = ?", name)) }

// InSession returns the zero Colleague if there is no such session, or it has ended.
func (t Staff) InSession(digest []byte) (Colleague, error) {
	return first(t.where("WHERE name = (SELECT name FROM sessions WHERE digest = ? AND until_ms > ?)", digest, time.Now().UnixMilli()))
}

func (t Staff) where(clause string, args ...any) ([]Colleague, error) {
	return list(t.s, func(c *Colleague) []any { return []any{&c.Name, &c.Role, &c.Provider, &c.Subject} },
		"SELECT name, role, provider, subject FROM staff "+clause, args...)
}

// Put adds or changes a colleague, whose sessions go on.
func (t Staff) Put(c Colleague) error {
	return cmp.Or(decisions(t).noteColleague(c.Name, c), t.write(c))
}

func (t Staff) write(c Colleague) error {
	return exec(t.s, "INSERT INTO staff VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET role = ?2, provider = ?3, subject = ?4",
		c.Name, string(c.Role), c.Provider, c.Subject)
}

// Remove ends their sessions too.
func (t Staff) Remove(name string) error {
	return cmp.Or(decisions(t).noteColleague(name, Colleague{}), t.erase(name))
}

func (t Staff) erase(name string) error { return exec(t.s, "DELETE FROM staff WHERE name = ?", name) }

// BeginSession ends all of theirs but the latest few.
func (t Staff) BeginSession(name string, digest []byte, until time.Time) error {
	const mostSessions = 20
	if err := exec(t.s, "INSERT INTO sessions VALUES (?, ?, ?)", digest, name, until.UnixMilli()); err != nil {
		return err
	}
	return exec(t.s, "DELETE FROM sessions WHERE rowid IN (SELECT rowid FROM sessions WHERE name = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)", name, mostSessions)
}

// EndSession passes over one that has ended.
func (t Staff) EndSession(digest []byte) error {
	return exec(t.s, "DELETE FROM sessions WHERE digest = ?", digest)
}
