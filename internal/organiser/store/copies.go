package store

import (
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// Key returns the key that seals the secrets, or nil if the store was opened with none.
func (s *Store) Key() *vault.Key { return s.key }

// CopyTo copies the store to a new file beside it, whose name is made as by [os.CreateTemp].
func (s *Store) CopyTo(pattern string) (path string, err error) {
	file, err := os.CreateTemp(filepath.Dir(s.path), pattern)
	if err != nil {
		return "", err
	}
	defer file.Close()
	return file.Name(), s.explain(errors.Join(exec(s.db, "VACUUM INTO ?", file.Name()), file.Sync()))
}

// CopyFile copies one store's file from a stream, and reads no further. Its header has the size and the number of its pages.
func CopyFile(w io.Writer, r io.Reader) error {
	var header [100]byte
	if _, err := io.ReadFull(io.TeeReader(r, w), header[:]); err != nil {
		return err
	}
	size := int64(binary.BigEndian.Uint16(header[16:])) * int64(binary.BigEndian.Uint32(header[28:]))
	_, err := io.CopyN(w, r, size-int64(len(header)))
	return err
}

// CheckInert comes before a file from elsewhere is opened as a store. One that computes its rows could fill the disk.
func CheckInert(path string) error {
	db, err := openPrivate(path, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	// A restore does not read a backup's view of voters.
	computes, err := one[bool](db, `SELECT EXISTS (SELECT 1 FROM sqlite_schema s WHERE CASE s.type
		WHEN 'index' THEN false WHEN 'view' THEN s.name != 'voters'
		WHEN 'table' THEN s.rootpage = 0 OR EXISTS (SELECT 1 FROM pragma_table_xinfo(s.name) WHERE hidden) ELSE true END)`)
	if computes {
		return DamagedError{path}
	}
	return err
}

// CheckIntegrity reads the whole file.
func (s *Store) CheckIntegrity() error {
	health, err := one[string](s.db, "PRAGMA integrity_check")
	if err == nil && health != "ok" {
		return DamagedError{s.path}
	}
	return s.explain(err)
}

// Reseal seals the secrets with another key. The store is then good only for that key's [Store.ReplaceWith].
func (s *Store) Reseal(key *vault.Key) error {
	type secret struct {
		row   int64
		plain []byte
	}
	return s.transact(func(tx *sql.Tx) error {
		for table, column := range sealedColumns {
			secrets, err := list(tx, func(s *secret) []any { return []any{&s.row, &s.plain} },
				fmt.Sprintf("SELECT rowid, unseal(%[2]s) FROM %[1]s WHERE %[2]s IS NOT NULL", table, column))
			if err != nil {
				return err
			}
			for _, s := range secrets {
				if err := exec(tx, fmt.Sprintf("UPDATE %s SET %s = ? WHERE rowid = ?", table, column), key.Seal(s.plain), s.row); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// ReplaceWith takes the tables of the store at path in place of its own. It does so when merge calls replace,
// all in one transaction, so that merge can read what was here before and keep some of it.
func (s *Store) ReplaceWith(path string, merge func(tx *Tables, replace func() error) error) error {
	if err := exec(s.db, "ATTACH ? AS backup", path); err != nil {
		return err
	}
	defer s.db.Exec("DETACH backup")
	return s.transact(func(tx *sql.Tx) error {
		return merge(tablesOf(tx), func() error {
			if err := (Signins{tx}).join(); err != nil {
				return err
			}
			var script strings.Builder
			for _, table := range slices.Backward(replacedTables) {
				fmt.Fprintf(&script, "DELETE FROM main.%s;", table)
			}
			for _, table := range replacedTables {
				fmt.Fprintf(&script, "INSERT INTO main.%[1]s SELECT * FROM backup.%[1]s;", table)
			}
			return decisions{tx}.holdThrough(func() error { return exec(tx, script.String()+joinTables+dropStraySuccessions) })
		})
	})
}
