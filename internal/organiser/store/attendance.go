package store

import "time"

// attendanceSchema has who is at a standing roll's meeting and since when, and when each last left. Front is the id of the roll's own row.
// A restore has two accounts of a member, and takes the later. So each change is dated after the one that it undoes, whatever the clock says.
const attendanceSchema = `
	CREATE TABLE IF NOT EXISTS attendance (front TEXT, id INTEGER, since_ms INTEGER NOT NULL, PRIMARY KEY (front, id)) WITHOUT ROWID;
	CREATE TABLE IF NOT EXISTS departures (front TEXT, id INTEGER, time_ms INTEGER NOT NULL, PRIMARY KEY (front, id)) WITHOUT ROWID;`

// everybody is the id of the departure that ends a meeting. It goes for those whom only another copy has checked in, too.
const everybody = "-1"

const (
	keepLaterDeparture = " ON CONFLICT DO UPDATE SET time_ms = max(time_ms, excluded.time_ms);"
	dropDeparted       = `DELETE FROM main.attendance AS a WHERE since_ms <=
		(SELECT max(time_ms) FROM main.departures WHERE front = a.front AND id IN (a.id, ` + everybody + "));"
)

const joinAttendance = `
	INSERT INTO main.attendance SELECT * FROM backup.attendance WHERE true ON CONFLICT DO UPDATE SET since_ms = max(since_ms, excluded.since_ms);
	INSERT INTO main.departures SELECT * FROM backup.departures WHERE true` + keepLaterDeparture + dropDeparted

const dropStrayAttendance = `
	DELETE FROM main.attendance WHERE front NOT IN (SELECT id FROM main.polls);
	DELETE FROM main.departures WHERE front NOT IN (SELECT id FROM main.polls);`

// Attendance is given a standing roll's own row.
type Attendance struct{ s source }

// Set reports whether that is a change. It needs a transaction.
func (t Attendance) Set(front *Poll, member uint32, isPresent bool) (bool, error) {
	since, err := one[int64](t.s, "SELECT since_ms FROM attendance WHERE front = ? AND id = ?", front.ID, member)
	if err != nil || (since > 0) == isPresent {
		return false, err
	}
	now := time.Now().UnixMilli()
	if isPresent {
		return true, exec(t.s, `REPLACE INTO attendance SELECT ?1, ?2, max(?3, ifnull(max(time_ms), 0) + 1)
			FROM departures WHERE front = ?1 AND id IN (?2, `+everybody+")", front.ID, member, now)
	}
	if err := exec(t.s, "REPLACE INTO departures VALUES (?, ?, ?)", front.ID, member, max(now, since)); err != nil {
		return false, err
	}
	return true, exec(t.s, "DELETE FROM attendance WHERE front = ? AND id = ?", front.ID, member)
}

// Clear checks everybody out. It needs a transaction.
func (t Attendance) Clear(front *Poll) error {
	err := exec(t.s, "INSERT INTO departures SELECT ?1, "+everybody+", max(?2, ifnull(max(since_ms), 0)) FROM attendance WHERE front = ?1"+keepLaterDeparture,
		front.ID, time.Now().UnixMilli())
	if err != nil {
		return err
	}
	return exec(t.s, dropDeparted)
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
