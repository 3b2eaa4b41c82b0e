package organiser

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"iter"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
)

// A Roll is one row of the table of rolls: all that is known of a list of members but the members themselves.
type Roll struct {
	rollID int64
	// Registrar is the seed of the key that signs the passes. The command line stores none.
	Registrar []byte `json:"-"`
	// Nonce is that of the request for which the command line made the roll, in hex. Version 2.0 kept none.
	Nonce string `json:"nonce,omitempty"`
	// Columns is how the command line read the latest file of the whole roll, or nil if that is not known.
	Columns *roll.Columns `json:"columns,omitempty"`
	rollchange.State
}

// getRoll leaves r empty if the roll has just been deleted.
func getRoll(s source, id int64, r *Roll) error {
	var record []byte
	err := s.QueryRow("SELECT id, record, unseal(registrar) FROM rolls WHERE id = ?", id).Scan(&r.rollID, &record, &r.Registrar)
	if errors.Is(err, sql.ErrNoRows) {
		return nil
	}
	if err != nil {
		return err
	}
	return json.Unmarshal(record, r)
}

// putRoll gives a new roll its id.
func putRoll(s source, r *Roll) error {
	record, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if r.rollID == 0 {
		return s.QueryRow("INSERT INTO rolls (record, registrar) VALUES (?, seal(?)) RETURNING id", string(record), r.Registrar).Scan(&r.rollID)
	}
	// Sealing gives other bytes each time, and a desk at rest should write nothing.
	_, err = s.Exec("UPDATE rolls SET record = ?1, registrar = iif(unseal(registrar) IS ?2, registrar, seal(?2)) WHERE id = ?3", string(record), r.Registrar, r.rollID)
	return err
}

// enrol adds members one at a time, so a roll need not fit in memory. It passes over any whose id is taken, or whose number is or was.
func (r *Roll) enrol(tx *sql.Tx, members iter.Seq[Member]) error {
	insert, err := tx.Prepare("INSERT OR IGNORE INTO members VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")
	if err != nil {
		return err
	}
	defer insert.Close()
	retired := r.Retired()
	for v := range members {
		if _, isRetired := slices.BinarySearch(retired, v.Serial); isRetired {
			continue
		}
		if _, err := insert.Exec(r.rollID, v.ID, v.Serial, v.Generation, v.Name, v.Email, int64(v.Weight), v.Group, v.Row); err != nil {
			return err
		}
	}
	return nil
}

// holders returns the members whose numbers are known, in the roll's order, with nothing that is a poll's.
func (r *Roll) holders(s source, condition string, args ...any) ([]Member, error) {
	return list(s, func(v *Member) []any {
		return []any{&v.ID, &v.Serial, &v.Generation, &v.Name, &v.Email, &v.Weight, &v.Group, &v.Row}
	},
		"SELECT id, serial, generation, name, email, weight, grouping, source_row FROM members WHERE roll = ? "+condition+" ORDER BY id",
		append([]any{r.rollID}, args...)...)
}

// inBatches is holders for a roll that need not fit in memory.
func (r *Roll) inBatches(s source, condition string, take func([]Member) error) error {
	const batch = 1 << 14
	var end int
	err := s.QueryRow("SELECT ifnull(max(id) + 1, 0) FROM members WHERE roll = ?", r.rollID).Scan(&end)
	for from := 0; from < end && err == nil; from += batch {
		var members []Member
		if members, err = r.holders(s, "AND id >= ? AND id < ? "+condition, from, from+batch); err == nil {
			err = take(members)
		}
	}
	return err
}

// each is inBatches for a loop. It leaves any error in failed.
func (r *Roll) each(s source, failed *error) iter.Seq[Member] {
	return func(yield func(Member) bool) {
		*failed = r.inBatches(s, "", func(members []Member) error {
			for _, v := range members {
				if !yield(v) {
					return context.Canceled
				}
			}
			return nil
		})
	}
}
