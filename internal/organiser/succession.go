package organiser

import "database/sql"

// An address can pass to a successor, who then holds its voter number. If that number has voted, the one
// who had it is like a leaver who has voted: under any other number they would count twice.

// successionsSchema has who held a member's place until a revision. Front is the id of the roll's own row.
// Like the history it outlasts a restore, but it has names, and so goes with its roll.
const successionsSchema = `
	CREATE TABLE IF NOT EXISTS successions (
		front TEXT, until INTEGER, id INTEGER, name TEXT NOT NULL, PRIMARY KEY (front, until, id)) WITHOUT ROWID;`

const dropStraySuccessions = "DELETE FROM main.successions WHERE front NOT IN (SELECT id FROM main.polls);"

// noteSuccessions comes once the ledger has the amendment's first write.
func (p *Poll) noteSuccessions(tx *sql.Tx, predecessors []Member) error {
	for _, v := range predecessors {
		if _, err := tx.Exec("INSERT OR IGNORE INTO successions VALUES (?, ?, ?, ?)", p.Standing.Front, int64(p.Ledger.Revision), v.ID, v.Name); err != nil {
			return err
		}
	}
	return nil
}

// predecessors returns those whose place another has taken since a poll's launch.
func (p *Poll) predecessors(s source) ([]Member, error) {
	return list(s, func(v *Member) []any { return []any{&v.ID, &v.Name} },
		"SELECT id, name FROM successions WHERE front = ? AND until > ? ORDER BY until", p.Standing.Front, int64(p.job.Spec().GetRollRevision()))
}
