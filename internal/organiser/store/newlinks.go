package store

// newLinksSchema has the members of a standing roll whose link has changed, so that none is left with a dead one unnoticed.
// Made is the roll's revision at their last change, and given is what that was when a link last went out for them. Both only rise, so a restore takes the greater.
const newLinksSchema = `
	CREATE TABLE IF NOT EXISTS new_links (front TEXT, id INTEGER, made INTEGER NOT NULL, given INTEGER NOT NULL, PRIMARY KEY (id, front)) WITHOUT ROWID;`

const joinNewLinks = `INSERT INTO main.new_links SELECT * FROM backup.new_links WHERE true
	ON CONFLICT DO UPDATE SET made = max(made, excluded.made), given = max(given, excluded.given);`

const dropStrayNewLinks = "DELETE FROM main.new_links WHERE front NOT IN (SELECT id FROM main.polls);"

// awaitsLink is SQL about a member v. A giver has no link to wait for.
const awaitsLink = `(v.holder IS NULL AND EXISTS (SELECT 1 FROM new_links n CROSS JOIN polls p ON p.id = n.front WHERE n.id = v.id AND made > given AND p.roll = v.roll)
	AND NOT EXISTS (SELECT 1 FROM polls p CROSS JOIN messages o INDEXED BY messages_by_voter ON o.poll = p.id AND o.voter = v.id
		WHERE p.roll = v.roll AND o.serial = v.serial AND o.state = 'waiting'))`

// NewLinks is given a standing roll, or any of its polls.
type NewLinks struct{ s source }

// Made notes that these members need a new link.
func (t NewLinks) Made(p *Poll, members []uint32) error {
	return exec(t.s, "INSERT INTO new_links SELECT ?1, value, ?2, 0 FROM json_each(?3) WHERE true ON CONFLICT DO UPDATE SET made = ?2",
		p.Standing.Front, int64(p.Ledger.Revision), asJSON(members))
}

// Given notes that these have had their present links. It does nothing for a poll with a roll of its own.
func (t NewLinks) Given(p *Poll, members ...uint32) error {
	if p.Standing == nil {
		return nil
	}
	return exec(t.s, "UPDATE new_links SET given = made WHERE front = ? AND given < made AND id IN (SELECT value FROM json_each(?))", p.Standing.Front, asJSON(members))
}

// CountAwaited is how many members [Voter.AwaitsLink] is true of.
func (t NewLinks) CountAwaited(p *Poll) (int, error) {
	return one[int](t.s, `SELECT count(*) FROM new_links CROSS JOIN members v USING (id)
		WHERE front = ? AND made > given AND v.roll = ? AND v.weight > 0 AND `+awaitsLink, p.Standing.Front, p.rollID)
}
