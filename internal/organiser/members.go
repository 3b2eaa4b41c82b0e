package organiser

import (
	"database/sql"
	"encoding/json"
	"errors"
	"iter"
	"slices"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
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
	// Standing is nil unless the roll serves many polls. If it does, only Ledger is used of what follows.
	Standing *Standing `json:"standing,omitempty"`
	// Issuing is the addition or replacement that is under way.
	Issuing *Issuing   `json:"issuing,omitempty"`
	Ledger  LedgerRoll `json:"ledger,omitzero"`
	// Recalled are members who got their links from a copy that is lost, under numbers that are not known.
	Recalled roll.Roll `json:"recalled,omitempty"`
	// Revocations are the voter numbers that the log is known to have revoked, in order. This store has Replaced some,
	// and has been Told where the new links of others went: to their holders' present addresses, or to one of Reached.
	Revocations []uint32 `json:"revocations,omitempty"`
	Replaced    []uint32 `json:"replaced,omitempty"`
	Told        []uint32 `json:"told,omitempty"`
	Reached     []string `json:"reached,omitempty"`
	// Former says who held each replaced number, where that is known.
	Former map[uint32]roll.Voter `json:"former,omitempty"`
	// Corrected keeps a voter from being added again at the address that they had.
	Corrected FormerKeys `json:"corrected,omitempty"`
	// Revoking has the numbers that the command of version 2.0 may have revoked, and had not replaced.
	Revoking []uint32 `json:"revoking,omitempty"`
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

// numbered gives voters their ids from first on. The first few get the voter numbers in serials, and the others their ids.
func numbered(voters roll.Roll, first uint32, serials []uint32) iter.Seq[Voter] {
	return func(yield func(Voter) bool) {
		for i, v := range voters {
			member := Voter{ID: first + uint32(i), Serial: first + uint32(i), Voter: v}
			if i < len(serials) {
				member.Serial = serials[i]
			}
			if !yield(member) {
				return
			}
		}
	}
}

// enrol adds members one at a time, so a roll need not fit in memory. It passes over any whose id is taken, or whose number is or was.
func (r *Roll) enrol(tx *sql.Tx, members iter.Seq[Voter]) error {
	insert, err := tx.Prepare("INSERT OR IGNORE INTO members VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)")
	if err != nil {
		return err
	}
	defer insert.Close()
	retired := r.retired()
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
func (r *Roll) holders(s source, condition string, args ...any) ([]Voter, error) {
	return list(s, func(v *Voter) []any {
		return []any{&v.ID, &v.Serial, &v.Generation, &v.Name, &v.Email, &v.Weight, &v.Group, &v.Row}
	},
		"SELECT id, serial, generation, name, email, weight, grouping, source_row FROM members WHERE roll = ? "+condition+" ORDER BY id",
		append([]any{r.rollID}, args...)...)
}

// inBatches is holders for a roll that need not fit in memory.
func (r *Roll) inBatches(s source, condition string, take func([]Voter) error) error {
	const batch = 1 << 14
	var end int
	err := s.QueryRow("SELECT ifnull(max(id) + 1, 0) FROM members WHERE roll = ?", r.rollID).Scan(&end)
	for from := 0; from < end && err == nil; from += batch {
		var members []Voter
		if members, err = r.holders(s, "AND id >= ? AND id < ? "+condition, from, from+batch); err == nil {
			err = take(members)
		}
	}
	return err
}

// members returns all who are known to have a link.
func (r *Roll) members(holders []Voter) roll.Roll {
	all := make(roll.Roll, 0, len(holders)+len(r.Recalled))
	for _, v := range holders {
		all = append(all, v.Voter)
	}
	return append(all, r.Recalled...)
}

// retired returns, in order, the revoked numbers whose new links are accounted for.
func (r *Roll) retired() []uint32 { return union(r.Replaced, r.Told) }
