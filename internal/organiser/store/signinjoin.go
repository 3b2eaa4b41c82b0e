package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// A signin is one row of that table, with what its own store knew: the roll's revision, and whether the row's link still stood.
type signin struct {
	Account
	roll, revision     uint64
	serial, generation uint32
	isPresent          bool
}

// signinsOf takes the name of a database.
const signinsOf = `
	WITH known AS MATERIALIZED (
		SELECT p.record ->> 'number' AS number, r.id AS roll, r.record ->> '$.ledger.revision' AS revision
		FROM %[1]s.polls p JOIN %[1]s.rolls r ON r.id = p.roll)
	SELECT scope, account, roll_number, ifnull(revision, 0), s.serial, s.generation, ifnull(m.generation <= s.generation, false)
	FROM %[1]s.signins s LEFT JOIN known ON number = roll_number LEFT JOIN %[1]s.members m ON m.roll = known.roll AND m.serial = s.serial`

// isAfter orders two rows of one account, which moves to another number only once its link has ended.
func (a signin) isAfter(b signin) bool {
	if a.serial == b.serial {
		return a.generation > b.generation
	}
	return a.revision > b.revision || (a.revision == b.revision && a.isPresent && !b.isPresent)
}

// join takes in the sign-ins of an attached backup, before any other table of it. Each account is left with its later link, and each link with its later account.
func (t Signins) join() error {
	latest, isTaken := map[string]signin{}, map[string]bool{}
	for _, database := range []string{"main", "backup"} {
		rows, err := list(t.s, func(s *signin) []any {
			return []any{&s.Scope, &s.ID, &s.roll, &s.revision, &s.serial, &s.generation, &s.isPresent}
		}, fmt.Sprintf(signinsOf, database))
		if err != nil {
			return err
		}
		for _, row := range rows {
			link := fmt.Sprint(row.roll, row.serial, row.generation, row.Scope) // which two copies that both ran may have given to two accounts
			if other, isKnown := latest[string(row.ID)]; !isTaken[link] && (!isKnown || row.isAfter(other)) {
				latest[string(row.ID)], isTaken[link] = row, true
			}
		}
	}
	if err := exec(t.s, "DELETE FROM main.signins"); err != nil {
		return err
	}
	for _, row := range slices.SortedFunc(maps.Values(latest), func(a, b signin) int { return cmp.Compare(a.generation, b.generation) }) {
		if err := t.bind(row); err != nil {
			return err
		}
	}
	return nil
}
