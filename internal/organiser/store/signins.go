package store

import (
	"fmt"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// Signins ties each link to the account that first signed in for it.
type Signins struct{ s source }

// An Account is known only by keyed digests: of its provider, which is the Scope, and of itself there.
type Account struct{ Scope, ID []byte }

// bareAddress is the same for spellings that differ only in dots, or in the case of ASCII letters.
const bareAddress = "replace(lower(email), '.', '')"

// Index makes what [Signins.Named] and [Signins.AddressedLike] need. It slows every launch, so only a store that has a sign-in site has it.
func (t Signins) Index() error {
	return exec(t.s, `
		CREATE INDEX IF NOT EXISTS members_by_bare_address ON members (roll, `+bareAddress+`, id);
		CREATE INDEX IF NOT EXISTS members_by_folded_name ON members (roll, name COLLATE NOCASE, id);
		DROP INDEX IF EXISTS members_by_email; DROP INDEX IF EXISTS members_by_name`)
}

// Named ignores the case of ASCII letters only. Unicode's rules would let the Kelvin sign pass for somebody's k.
func (t Signins) Named(p *Poll, name string) ([]Voter, error) {
	return Voters(t).where(p.ID, "AND v.id IN (SELECT id FROM members WHERE roll = ? AND name = ? COLLATE NOCASE)", p.rollID, name)
}

// AddressedLike returns the voters whose address may be another spelling of this one. Before any + or @,
// theirs differs only in dots, or in the case of ASCII letters.
func (t Signins) AddressedLike(p *Poll, address string) ([]Voter, error) {
	if end := strings.IndexAny(address, "+@"); end >= 0 {
		address = address[:end]
	}
	const stem = "replace(lower(?3), '.', '')"
	followedBy := func(sign rune) string {
		return fmt.Sprintf("SELECT id FROM members WHERE roll = ?2 AND %[1]s >= %[2]s || '%[3]c' AND %[1]s < %[2]s || '%[4]c'", bareAddress, stem, sign, sign+1)
	}
	return Voters(t).where(p.ID, "AND v.id IN ("+followedBy('+')+" UNION "+followedBy('@')+")", p.rollID, address)
}

// VoterOf returns the voter whose present link an account has, or nil.
func (t Signins) VoterOf(p *Poll, a Account) (*Voter, error) {
	found, err := Voters(t).where(p.ID, `AND v.serial = (SELECT serial FROM signins WHERE account = ?2)
		AND v.generation <= (SELECT generation FROM signins WHERE account = ?2)`, a.ID)
	if len(found) != 1 {
		return nil, err
	}
	return &found[0], nil
}

// IsTaken reports whether any account of this one's provider has a member's present link.
func (t Signins) IsTaken(p *Poll, a Account, v Member) (bool, error) {
	return one[bool](t.s, "SELECT EXISTS (SELECT 1 FROM signins WHERE roll_number = ? AND serial = ? AND scope = ? AND generation >= ?)",
		p.Job.RollID(), v.Serial, a.Scope, v.Generation)
}

// LastSerial returns the voter number that an account last had on a poll's roll, or nil.
func (t Signins) LastSerial(p *Poll, a Account) (*uint32, error) {
	return one[*uint32](t.s, "SELECT serial FROM signins WHERE account = ? AND roll_number = ?", a.ID, p.Job.RollID())
}

// Bind gives an account a member's present link.
func (t Signins) Bind(p *Poll, a Account, v Member) error {
	return t.bind(signin{Account: a, roll: p.Job.RollID(), serial: v.Serial, generation: v.Generation})
}

func (t Signins) bind(s signin) error {
	// The account that had this number before keeps its row, under a scope of its own, since it may have voted.
	if err := exec(t.s, "UPDATE signins SET scope = account WHERE roll_number = ? AND serial = ? AND scope = ?", s.roll, s.serial, s.Scope); err != nil {
		return err
	}
	return exec(t.s, "REPLACE INTO signins VALUES (?, ?, ?, ?, ?)", s.roll, s.serial, s.Scope, s.generation, s.ID)
}

// renamedSchema has the members of a standing roll who have been given another name. Front is the id of the roll's own row.
// Where sign-in goes by names, that gives their link to another account.
const renamedSchema = `
	CREATE TABLE IF NOT EXISTS renamed (front TEXT, id INTEGER, PRIMARY KEY (front, id)) WITHOUT ROWID;`

// NoteRenamed is for a standing roll.
func (t Signins) NoteRenamed(p *Poll, member uint32) error {
	return exec(t.s, "INSERT OR IGNORE INTO renamed VALUES (?, ?)", p.Standing.Front, member)
}

// IsRenamed is false on a poll's own roll, where names do not change.
func (t Signins) IsRenamed(p *Poll, member uint32) (bool, error) {
	if p.Standing == nil {
		return false, nil
	}
	return one[bool](t.s, "SELECT EXISTS (SELECT 1 FROM renamed WHERE front = ? AND id = ?)", p.Standing.Front, member)
}

// Keep comes before an amendment gives some of its members new links. Their accounts keep those that are only for a new
// weight or group, or for a proxy's coming and going.
func (t Signins) Keep(p *Poll, a *rollchange.Amendment, members []Member) error {
	for _, v := range members {
		last, err := one[uint32](t.s, "SELECT generation FROM members WHERE roll = ? AND serial = ?", p.rollID, v.Serial)
		if err != nil {
			return err
		}
		if next := records.NextGeneration(last, false); v.Generation != next && v.Generation != records.AsProxy(next) {
			continue // another copy has made a link in between, perhaps to shut that account out
		}
		isReplaced := a.Remakes || (a.Replaces != nil && *a.Replaces == v.ID)
		err = exec(t.s, `UPDATE signins SET generation = ?1 WHERE roll_number = ?2 AND serial = ?3 AND generation < ?1 AND generation = (
				SELECT generation FROM members WHERE roll = ?4 AND serial = ?3 AND (name, email) = (?5, ?6) AND ?7 > 0
					AND ((weight, grouping) != (?7, ?8) OR (NOT ?9 AND (?10 OR holder IS NOT NULL))))`,
			v.Generation, p.Standing.Number, v.Serial, p.rollID, v.Name, v.Email, int64(v.Weight), v.Group, isReplaced, v.Proxy.Given)
		if err != nil {
			return err
		}
	}
	return nil
}
