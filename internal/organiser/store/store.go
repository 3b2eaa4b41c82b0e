// Package store keeps an organiser's polls, rolls and messages in one SQLite file. It has all the SQL, and every migration.
// Keys, mail secrets and results are sealed. Names and addresses are not.
package store

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/ncruces/go-sqlite3"

	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

// busyWait is for another process's write.
const busyWait = 15 * time.Second

// Every commit is synced, and what is deleted is overwritten. A rollback journal is gone once its commit
// is done, where a write-ahead log would keep deleted rows, and make a copy of the one file incomplete.
// On macOS, only fullfsync flushes the drive.
const pragmas = `
	PRAGMA busy_timeout = %d; PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; PRAGMA foreign_keys = ON;
	PRAGMA secure_delete = ON; PRAGMA trusted_schema = OFF;`

// Keys returns the key of a lock, or a new key if lock is nil, as [vault.Keeper.Key] does.
type Keys func(lock *vault.Lock) (*vault.Key, error)

// A Store is one SQLite file, in the present format. Several processes may have it open.
type Store struct {
	*Tables
	db   *sql.DB
	path string
	// key is nil in a store that is to hold no secret.
	key    *vault.Key
	counts voterCounts
}

// Open makes the file or migrates it, as need be. Keys may be nil.
func Open(path string, keys Keys) (s *Store, err error) {
	s = &Store{path: path}
	s.db, err = openPrivate(path, s.setUp)
	if err != nil {
		return nil, err
	}
	if err := s.prepare(keys); err != nil {
		s.db.Close()
		if errors.Is(err, sqlite3.BUSY) { // by version 2, which takes no other lock
			err = InUseError{path}
		}
		return nil, s.explain(err)
	}
	s.Tables = tablesOf(s.db)
	return s, nil
}

// Close waits for whatever is being read or written.
func (s *Store) Close() error { return s.db.Close() }

// Path is the file's.
func (s *Store) Path() string { return s.path }

// TestingOnlyDB lets other packages' tests age a store, fail its writes, or make it an earlier version's.
func (s *Store) TestingOnlyDB() *sql.DB { return s.db }

func (s *Store) setUp(conn *sqlite3.Conn) error {
	seal := func(key *vault.Key, plain []byte) ([]byte, error) { return key.Seal(plain), nil }
	return errors.Join(
		conn.Exec(fmt.Sprintf(pragmas, busyWait.Milliseconds())),
		s.counts.attach(conn),
		attachContestsOf(conn),
		conn.CreateFunction("seal", 1, sqlite3.DIRECTONLY, s.withKey(seal)),
		conn.CreateFunction("unseal", 1, sqlite3.DIRECTONLY, s.withKey((*vault.Key).Unseal)))
}

// withKey makes an SQL function, which gives NULL for nothing.
func (s *Store) withKey(apply func(*vault.Key, []byte) ([]byte, error)) sqlite3.ScalarFunction {
	return func(call sqlite3.Context, args ...sqlite3.Value) {
		in := args[0].RawBlob()
		if len(in) == 0 {
			return
		}
		if s.key == nil {
			call.ResultError(errors.New("this store was opened with no key for secrets"))
			return
		}
		out, err := apply(s.key, in)
		if err != nil {
			call.ResultError(sqlite3.CORRUPT)
			return
		}
		call.ResultBlob(out)
	}
}

func (s *Store) readFormat(from source) (found int, err error) {
	err = from.QueryRow("PRAGMA user_version").Scan(&found)
	if found > format {
		err = NewerError{s.path}
	}
	return found, err
}

func (s *Store) prepare(keys Keys) error {
	found, err := s.readFormat(s.db)
	if err != nil {
		return err
	}
	if keys != nil {
		if err := s.unlock(found, keys); err != nil {
			return err
		}
	}
	if err := tidy(s.db, found); err != nil {
		return err
	}
	return s.transact(s.upgrade)
}

func (s *Store) unlock(found int, keys Keys) (err error) {
	var lock *vault.Lock
	if found > 1 {
		if err := getJSON(s.db, &lock, "SELECT lock FROM vault"); err != nil {
			return err
		}
	}
	s.key, err = keys(lock)
	return err
}

// upgrade is one transaction, so a crash leaves the file as it was, or else whole and with its lock.
func (s *Store) upgrade(tx *sql.Tx) error {
	found, err := s.readFormat(tx) // again, since another process may have come first
	switch {
	case err != nil, found == format:
	case found == 1:
		err = migrateFormat1(tx)
	case found == 2:
		_, err = tx.Exec(migrateFormat2)
	case found == 3:
		_, err = tx.Exec(migrateFormat3)
	default:
		err = createTables(tx)
	}
	if err == nil {
		_, err = tx.Exec(sendingsSchema + historySchema + successionsSchema + actionsSchema + staffSchema + attendanceSchema + newLinksSchema + renamedSchema + decisionsSchema + signinsSchema)
	}
	if err == nil {
		err = migrateDepartures(tx)
	}
	if err != nil || s.key == nil {
		return err
	}
	lock, err := json.Marshal(s.key.Lock)
	if err != nil {
		return err
	}
	_, err = tx.Exec("INSERT INTO vault SELECT ? WHERE NOT EXISTS (SELECT 1 FROM vault)", string(lock))
	return err
}
