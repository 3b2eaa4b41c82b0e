package store

import (
	"database/sql"
	"encoding/json"
	"errors"
)

// Tables reads and writes a store. Those of the [Store] itself commit each statement, and those that [Store.Transact] lends are one transaction.
// There is one connection, so code within a transaction must use only the tables that it was lent.
type Tables struct {
	Settings   Settings
	Polls      Polls
	Files      Files
	Members    Members
	Voters     Voters
	Turnout    Turnout
	History    History
	Messages   Messages
	Signins    Signins
	Actions    Actions
	Staff      Staff
	Attendance Attendance
	NewLinks   NewLinks
}

// A source is the database or a transaction.
type source interface {
	Exec(query string, args ...any) (sql.Result, error)
	Prepare(query string) (*sql.Stmt, error)
	Query(query string, args ...any) (*sql.Rows, error)
	QueryRow(query string, args ...any) *sql.Row
}

func tablesOf(s source) *Tables {
	return &Tables{Settings{s}, Polls{s}, Files{s}, Members{s}, Voters{s}, Turnout{s}, History{s}, Messages{s}, Signins{s}, Actions{s}, Staff{s}, Attendance{s}, NewLinks{s}}
}

// Transact makes all of some changes, or none.
func (s *Store) Transact(do func(tx *Tables) error) error {
	return s.transact(func(tx *sql.Tx) error { return do(tablesOf(tx)) })
}

func (s *Store) transact(do func(*sql.Tx) error) error {
	tx, err := s.db.Begin()
	if err != nil {
		return err
	}
	defer tx.Rollback()
	if err := do(tx); err != nil {
		return err
	}
	return tx.Commit()
}

func exec(s source, query string, args ...any) error {
	_, err := s.Exec(query, args...)
	return err
}

// one runs a query that has one value. It returns the zero value if that has no row.
func one[T any](s source, query string, args ...any) (value T, err error) {
	if err = s.QueryRow(query, args...).Scan(&value); errors.Is(err, sql.ErrNoRows) {
		err = nil
	}
	return value, err
}

// first returns the zero value for an empty list.
func first[T any](all []T, err error) (value T, _ error) {
	if len(all) > 0 {
		value = all[0]
	}
	return value, err
}

// column is list for a query that has one.
func column[T any](s source, query string, args ...any) ([]T, error) {
	return list(s, func(value *T) []any { return []any{value} }, query, args...)
}

// list runs a query. Fields says where in a T each column goes.
func list[T any](s source, fields func(*T) []any, query string, args ...any) ([]T, error) {
	rows, err := s.Query(query, args...)
	if err != nil {
		return nil, err
	}
	return collect(rows, fields)
}

// collect returns nil only with an error.
func collect[T any](rows *sql.Rows, fields func(*T) []any) ([]T, error) {
	defer rows.Close()
	all := []T{}
	for rows.Next() {
		var item T
		if err := rows.Scan(fields(&item)...); err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	if err := rows.Err(); err != nil {
		return nil, err
	}
	return all, nil
}

// getJSON leaves value as it is if the query has no row.
func getJSON(s source, value any, query string, args ...any) error {
	text, err := one[[]byte](s, query, args...)
	if err != nil || text == nil {
		return err
	}
	return json.Unmarshal(text, value)
}

func putJSON(s source, query string, key, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return exec(s, query, key, string(text))
}

// asJSON is for json_each.
func asJSON[T uint32 | string](values []T) string {
	text, _ := json.Marshal(append([]T{}, values...)) // these cannot fail
	return string(text)
}
