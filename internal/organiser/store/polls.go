package store

import (
	"database/sql"
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
)

// Polls has each poll with its roll, and each standing roll's own row.
type Polls struct{ s source }

// Get returns a [problem.Problem] if there is no such poll.
func (t Polls) Get(id string) (*Poll, error) {
	polls, err := t.where("WHERE id = ?", id)
	if err != nil {
		return nil, err
	}
	if len(polls) == 0 {
		return nil, problem.Problem("There is no such poll here. It may have been deleted.")
	}
	return polls[0], nil
}

// Has reports whether there is such a poll.
func (t Polls) Has(id string) (bool, error) {
	return one[bool](t.s, "SELECT count(*) > 0 FROM polls WHERE id = ?", id)
}

// All has the newest first.
func (t Polls) All() ([]*Poll, error) { return t.where("ORDER BY rowid DESC") }

// OnRoll returns those that share a poll's roll, the newest first. So a standing roll's own row comes last.
func (t Polls) OnRoll(p *Poll) ([]*Poll, error) {
	return t.where("WHERE roll = ? ORDER BY rowid DESC", p.rollID)
}

// WithMail returns those that have a message waiting, in the order of their turns, unless one's next message has been hurried or put off.
// If only is not empty, it returns no other poll than that.
func (t Polls) WithMail(only string) ([]*Poll, error) {
	const earliest = "(SELECT min(time_ms) FROM messages WHERE poll = polls.id AND state = 'waiting')"
	const lastTurn = "(SELECT max(time_ms) FROM messages WHERE poll = polls.id AND state = 'sent')"
	return t.where("WHERE ? IN ('', polls.id) AND "+earliest+" IS NOT NULL ORDER BY "+earliest+", "+lastTurn+", rowid", only)
}

// where reads each poll and its roll in one statement, so that no deletion or change can come between them.
func (t Polls) where(condition string, args ...any) (polls []*Poll, err error) {
	type row struct {
		record, roll, registrar []byte
		rollID                  int64
	}
	const ofRoll = " FROM rolls WHERE rolls.id = polls.roll)"
	rows, err := list(t.s, func(r *row) []any { return []any{&r.record, &r.rollID, &r.roll, &r.registrar} },
		"SELECT record, roll, (SELECT record"+ofRoll+", (SELECT unseal(registrar)"+ofRoll+" FROM polls "+condition, args...)
	for _, row := range rows {
		p := &Poll{Job: new(api.Job), Roll: Roll{rollID: row.rollID, Registrar: row.registrar}}
		if err := errors.Join(json.Unmarshal(row.record, p), json.Unmarshal(row.roll, &p.Roll)); err != nil {
			return nil, err
		}
		if err := proto.Unmarshal(p.Record, p.Job); err != nil {
			return nil, err
		}
		p.dropFalseLoss()
		p.asStored = p.decidedValues()
		polls = append(polls, p)
	}
	return polls, err
}

// Put stores a poll and its roll. It needs a transaction.
func (t Polls) Put(p *Poll) error {
	if err := errors.Join(t.putRoll(&p.Roll), decisions(t).noteFields(p)); err != nil {
		return err
	}
	record, err := json.Marshal(p)
	if err != nil {
		return err
	}
	// SQLite writes nothing if the row is the same.
	return exec(t.s, "INSERT INTO polls VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET record = excluded.record", p.ID, p.rollID, string(record))
}

// putRoll gives a new roll its id.
func (t Polls) putRoll(r *Roll) error {
	record, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if r.rollID == 0 {
		return t.s.QueryRow("INSERT INTO rolls (record, registrar) VALUES (?, seal(?)) RETURNING id", string(record), r.Registrar).Scan(&r.rollID)
	}
	// Sealing gives other bytes each time, and a store at rest should write nothing.
	return exec(t.s, "UPDATE rolls SET record = ?1, registrar = iif(unseal(registrar) IS ?2, registrar, seal(?2)) WHERE id = ?3", string(record), r.Registrar, r.rollID)
}

// SetAdmitted changes only that field, by polls' ids. It passes over those that this store lacks.
func (t Polls) SetAdmitted(sizes map[string]organising.Size) error {
	for id, size := range sizes {
		if err := putJSON(t.s, "UPDATE polls SET record = json_set(record, '$.admitted', json(?2)) WHERE id = ?1", id, size); err != nil {
			return err
		}
	}
	return nil
}

// Change edits a poll and its rows in other tables, all or nothing.
func (s *Store) Change(id string, edit func(*Tables, *Poll) error) error {
	return s.Transact(func(tx *Tables) error {
		p, err := tx.Polls.Get(id)
		if err != nil {
			return err
		}
		if err := edit(tx, p); err != nil {
			return err
		}
		return tx.Polls.Put(p)
	})
}

// ChangeIn is [Store.Change] for a poll that must be in one stage.
func (s *Store) ChangeIn(stage Stage, id string, edit func(*Tables, *Poll) error) error {
	return s.Change(id, func(tx *Tables, p *Poll) error {
		if err := p.Need(stage); err != nil {
			return err
		}
		return edit(tx, p)
	})
}

// Set is [Store.Change] for an edit that cannot fail.
func (s *Store) Set(id string, edit func(*Poll)) error {
	return s.Change(id, func(_ *Tables, p *Poll) error {
		edit(p)
		return nil
	})
}

// Delete forgets a poll with its own roll, an election with its contests, or a standing roll with all its polls, unless check refuses those polls.
func (s *Store) Delete(id string, check func(*Tables, []*Poll) error) error {
	err := s.transact(func(tx *sql.Tx) error {
		p, err := Polls{tx}.Get(id)
		if err != nil {
			return err
		}
		const which = "WHERE ?1 IN (id, record ->> 'part_of') OR (?2 AND roll = ?3)"
		polls, err := Polls{tx}.where(which, id, p.IsRoll, p.rollID)
		if err != nil {
			return err
		}
		if err := check(tablesOf(tx), polls); err != nil {
			return err
		}
		if err := exec(tx, "DELETE FROM polls "+which, id, p.IsRoll, p.rollID); err != nil {
			return err
		}
		if p.IsRoll {
			if err := (History{tx}).Forget(p); err != nil {
				return err
			}
		}
		if err := exec(tx, eraseDetails, id); err != nil {
			return err
		}
		return exec(tx, dropStrays+"DELETE FROM rolls WHERE id NOT IN (SELECT roll FROM polls)")
	})
	if err != nil {
		return err
	}
	// secure_delete misses the copies that rows left behind when they moved between pages.
	return exec(s.db, "VACUUM")
}

// IsEmpty reports whether the store has nothing that the network could not tell it again.
func (s *Store) IsEmpty() (bool, error) {
	return one[bool](s.db, `SELECT NOT EXISTS (SELECT 1 FROM members) AND NOT EXISTS (SELECT 1 FROM rolls WHERE record -> 'issuing' IS NOT NULL)
		AND NOT EXISTS (SELECT 1 FROM polls WHERE record -> 'callback_url' IS NOT NULL)`)
}
