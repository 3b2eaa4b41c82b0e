package store

import (
	"cmp"
	"time"
)

// A Waiting is a message that is yet to go.
type Waiting struct {
	ID            int64
	Voter, Serial uint32
	Kind, Detail  string
	Tries         int
	// FailedBefore says that it was refused, and is being tried again.
	FailedBefore bool
}

// A Turn says which waiting messages may go next.
type Turn struct {
	Now time.Time
	// Reminders lets those go too. RetriesFirst puts any that have had a try before those that have not.
	Reminders, RetriesFirst bool
}

// Next returns nil if none is due. It takes a time that is further off than its tries allow for the work of a wrong clock, and so as due.
func (t Messages) Next(poll string, turn Turn) (*Waiting, error) {
	order, now := "time_ms, id", turn.Now.UnixMilli()
	if turn.RetriesFirst {
		order = "tries = 0, " + order
	}
	next, err := list(t.s, func(m *Waiting) []any {
		return []any{&m.ID, &m.Voter, &m.Serial, &m.Kind, &m.Detail, &m.Tries, &m.FailedBefore}
	}, `SELECT id, voter, serial, kind, detail, tries, time_ms = ? FROM messages
		WHERE poll = ? AND state = 'waiting' AND (time_ms <= ? OR time_ms > ? + min(tries, ?) * ?) AND (kind != ? OR ?) ORDER BY `+order+` LIMIT 1`,
		refusedBefore, poll, now, now, MaxTries, postponement.Milliseconds(), KindReminder, turn.Reminders)
	if len(next) == 0 {
		return nil, err
	}
	return &next[0], nil
}

// Postpone lets the others go first.
func (t Messages) Postpone(m Waiting, detail string, now time.Time) error {
	until := now.Add(time.Duration(min(m.Tries, MaxTries-1)) * postponement).UnixMilli()
	if m.Tries == 0 {
		until = triedOnce
	}
	return exec(t.s, "UPDATE messages SET detail = ?, time_ms = ?, tries = tries + 1 WHERE id = ? AND state = 'waiting'", detail, until, m.ID)
}

// Mark notes what came of a try, unless the voter has got another link meanwhile. It needs a transaction.
func (t Messages) Mark(poll string, m Waiting, state, detail string, when time.Time) error {
	err := exec(t.s, "UPDATE messages SET state = ?, detail = ?, time_ms = ?, tries = tries + 1 WHERE id = ? AND poll = ? AND serial = ?",
		state, detail, when.UnixMilli(), m.ID, poll, m.Serial)
	if err != nil || state != "sent" {
		return err
	}
	// The message may be deleted with its poll, and the roll must not then take the link for unsent.
	err = exec(t.s, `UPDATE new_links SET given = made WHERE id = (SELECT voter FROM messages WHERE id = ? AND serial = ?)
		AND front IN (SELECT id FROM polls WHERE roll = (SELECT roll FROM polls WHERE id = ?))`, m.ID, m.Serial, poll)
	return cmp.Or(err, t.NoteSending(m, when))
}

// Day is the span of a provider's limit. It is any 24 hours, and not the calendar's.
const Day = 24 * time.Hour

// NoteSending counts a message toward the day's.
func (t Messages) NoteSending(m Waiting, now time.Time) error {
	if err := exec(t.s, "DELETE FROM sendings WHERE time_ms < ?", now.Add(-Day).UnixMilli()); err != nil {
		return err
	}
	return exec(t.s, "INSERT OR IGNORE INTO sendings VALUES (?, ?)", now.UnixMilli(), m.ID)
}

// SentToday counts the messages of every poll in the last day, and says when the first of them will be a day old.
func (t Messages) SentToday(now time.Time) (sent int, frees time.Time, err error) {
	var first int64
	// One that is dated far ahead went by a wrong clock, and must not hold the mail up until then.
	// What another computer sent is known only from the messages of its backup.
	err = t.s.QueryRow(`SELECT count(*), ifnull(min(time_ms), 0) FROM (
		SELECT time_ms, message FROM sendings WHERE time_ms > ?1 AND time_ms < ?2
		UNION SELECT time_ms, id FROM messages INDEXED BY messages_by_state
		WHERE poll IN (SELECT id FROM polls) AND state = 'sent' AND time_ms > ?1 AND time_ms < ?2)`,
		now.Add(-Day).UnixMilli(), now.Add(Day).UnixMilli()).Scan(&sent, &first)
	return sent, time.UnixMilli(first).Add(Day), err
}
