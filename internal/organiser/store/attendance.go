package store

import "time"

// attendanceSchema has who is at a standing roll's meeting, and since when. Front is the id of the roll's own row.
// One who has left keeps a row with no time, so that a restore, which only adds rows, cannot bring them back.
const attendanceSchema = `
	CREATE TABLE IF NOT EXISTS attendance (front TEXT, id INTEGER, since_ms INTEGER NOT NULL, PRIMARY KEY (front, id)) WITHOUT ROWID;`

const dropStrayAttendance = "DELETE FROM main.attendance WHERE front NOT IN (SELECT id FROM main.polls);"

// Attendance is given a standing roll's own row.
type Attendance struct{ s source }

// Set reports whether that is a change.
func (t Attendance) Set(front *Poll, member uint32, isPresent bool) (bool, error) {
	was, err := one[bool](t.s, "SELECT since_ms > 0 FROM attendance WHERE front = ? AND id = ?", front.ID, member)
	if err != nil || was == isPresent {
		return false, err
	}
	return true, exec(t.s, "REPLACE INTO attendance VALUES (?, ?, iif(?, ?, 0))", front.ID, member, isPresent, time.Now().UnixMilli())
}

// Clear checks everybody out.
func (t Attendance) Clear(front *Poll) error {
	return exec(t.s, "UPDATE attendance SET since_ms = 0 WHERE front = ?", front.ID)
}

// An Attendee is a member as a meeting sees them.
type Attendee struct {
	ID     uint32
	Weight uint64
	// SinceMs is when they checked in, or 0. IsRepresented says that they have not, and that the holder of their proxy has.
	SinceMs       int64
	IsRepresented bool
}

// attendees is every present member of roll ?2, whose own row is ?1. Each has one row, and so counts once.
const attendees = `
	SELECT m.id, m.weight, ifnull(a.since_ms, 0) AS since_ms, NOT ifnull(a.since_ms, 0) AND ifnull(h.since_ms, 0) AS represented
	FROM members m LEFT JOIN attendance a ON a.front = ?1 AND a.id = m.id LEFT JOIN attendance h ON h.front = ?1 AND h.id = m.holder
	WHERE m.roll = ?2 AND m.weight > 0`

// Attending returns those who are present or represented.
func (t Attendance) Attending(front *Poll) ([]Attendee, error) {
	return list(t.s, func(a *Attendee) []any { return []any{&a.ID, &a.Weight, &a.SinceMs, &a.IsRepresented} },
		"SELECT * FROM ("+attendees+") WHERE since_ms > 0 OR represented", front.ID, front.rollID)
}

// A Presence is how many are of one kind, and what they weigh.
type Presence struct {
	Heads  uint32
	Weight uint64
}

// A Turnup is a roll's members, and those of them who are at its meeting. FirstMs is the earliest check-in.
type Turnup struct {
	Members, Present, Represented Presence
	FirstMs                       int64
}

// Count reads the roll once.
func (t Attendance) Count(front *Poll) (all Turnup, err error) {
	err = t.s.QueryRow(`SELECT count(*), ifnull(sum(weight), 0),
			count(*) FILTER (WHERE since_ms > 0), ifnull(sum(weight) FILTER (WHERE since_ms > 0), 0),
			count(*) FILTER (WHERE represented), ifnull(sum(weight) FILTER (WHERE represented), 0), ifnull(min(nullif(since_ms, 0)), 0)
		FROM (`+attendees+")", front.ID, front.rollID).
		Scan(&all.Members.Heads, &all.Members.Weight, &all.Present.Heads, &all.Present.Weight, &all.Represented.Heads, &all.Represented.Weight, &all.FirstMs)
	return all, err
}

// A MeetingQuorum is who must be present or represented. Written is a weight or a share, as a poll's quorum is.
type MeetingQuorum struct {
	Written string `json:"written,omitempty"`
	ByHeads bool   `json:"by_heads,omitempty"`
}

// Shown has when a poll was put on the room's screen. NewsMs is just after the roll's last news then, which is by the ledger's clock.
type Shown struct {
	AtMs   int64 `json:"at_ms"`
	NewsMs int64 `json:"news_ms"`
}
