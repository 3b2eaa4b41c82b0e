package store

import (
	"cmp"
	"crypto/sha256"
)

// Settings are sealed JSON, by name.
type Settings struct{ s source }

// Get leaves value as it is if there is no such setting.
func (t Settings) Get(name string, value any) error {
	return getJSON(t.s, value, "SELECT unseal(value) FROM settings WHERE name = ?", name)
}

// Put replaces a setting whole. It needs a transaction.
func (t Settings) Put(name string, value any) error {
	return cmp.Or(putJSON(t.s, "REPLACE INTO settings VALUES (?, seal(?))", name, value), decisions(t).note(topic{"", name}, 0, ""))
}

// Files are what a poll keeps that is too large for its record.
type Files struct{ s source }

// The names of files.
const (
	// RollFile is the imported list of voters, which is kept as it came.
	RollFile = "roll"
	// StepFile has the change to a standing roll that was signed last. The whole amendment is too large to store again at each step.
	StepFile = "step"
)

// Get returns nil if there is no such file.
func (t Files) Get(poll, name string) ([]byte, error) {
	return one[[]byte](t.s, "SELECT content FROM files WHERE poll = ? AND name = ?", poll, name)
}

// Put stores a file in plain text.
func (t Files) Put(poll, name string, content []byte) error {
	return exec(t.s, "REPLACE INTO files VALUES (?, ?, ?)", poll, name, content)
}

// Delete passes over a file that is not there.
func (t Files) Delete(poll, name string) error {
	return exec(t.s, "DELETE FROM files WHERE poll = ? AND name = ?", poll, name)
}

// Result returns nil if there is no result in that form.
func (t Files) Result(poll, extension string) ([]byte, error) {
	return one[[]byte](t.s, "SELECT unseal(content) FROM results WHERE poll = ? AND extension = ?", poll, extension)
}

// PutResult seals it.
func (t Files) PutResult(poll, extension string, content []byte) error {
	return exec(t.s, "REPLACE INTO results VALUES (?, ?, seal(?))", poll, extension, content)
}

// KnowsRegister reports whether a register file has been noted since the last import.
func (t Files) KnowsRegister(p *Poll, data []byte) (bool, error) {
	digest := sha256.Sum256(data)
	return one[bool](t.s, "SELECT count(*) > 0 FROM register_files WHERE roll = ? AND digest = ?", p.rollID, digest[:])
}

// NoteRegister keeps a register file's digest.
func (t Files) NoteRegister(p *Poll, data []byte) error {
	digest := sha256.Sum256(data)
	return exec(t.s, "INSERT OR IGNORE INTO register_files VALUES (?, ?)", p.rollID, digest[:])
}

// ForgetRegisters comes with an import.
func (t Files) ForgetRegisters(p *Poll) error {
	return exec(t.s, "DELETE FROM register_files WHERE roll = ?", p.rollID)
}
