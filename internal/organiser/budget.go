package organiser

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// day is the span of a provider's limit. It is any 24 hours, and not the calendar's.
const day = 24 * time.Hour

// providersLimits has the messages that an account may send in a day, by mail server.
var providersLimits = map[string]int{"smtp.gmail.com": 2000, "smtp-relay.gmail.com": 10_000, "smtp.office365.com": 10_000}

const personalGmailLimit = 500

// dailyLimit is zero if there is none.
func (m Mail) dailyLimit() int {
	known := providersLimits[strings.ToLower(m.Host)]
	if known > 0 && strings.HasSuffix(strings.ToLower(m.User), "@gmail.com") {
		known = personalGmailLimit
	}
	return cmp.Or(max(m.PerDay, 0), known)
}

// timeFor returns how long some messages take to send, after others that have just gone.
func (m Mail) timeFor(messages, gone int) time.Duration {
	each, limit := time.Minute/time.Duration(max(m.PerMinute, 1)), m.dailyLimit()
	unhindered, later := time.Duration(messages)*each, messages-max(limit-gone, 0)
	if limit == 0 || later <= 0 {
		return unhindered
	}
	const mostDays = 10_000 // a Duration holds no more than 292 years
	days, onTheLast := min((later-1)/limit+1, mostDays), (later-1)%limit+1
	return max(unhindered, time.Duration(days)*day+time.Duration(onTheLast)*each)
}

// Warning says so if some invitations cannot all go before a poll closes, after other messages that have just gone.
func (m Mail) Warning(invitations, gone int, closes time.Time) string {
	last := time.Now().Add(m.timeFor(invitations, gone))
	if invitations == 0 || last.Before(closes) {
		return ""
	}
	rate := fmt.Sprintf("%d messages a minute", m.PerMinute)
	if limit := m.dailyLimit(); limit > 0 {
		rate += fmt.Sprintf(" and %d a day", limit)
	}
	return fmt.Sprintf("At %s, the last of %d invitations would go on %s, after the poll has closed. Close later, raise those limits if your mail provider allows it, or hand the links out in another way.",
		rate, invitations, last.Format(dateFormat))
}

// Addressed counts the voters who can be sent an invitation.
func Addressed(voters roll.Roll) (n int) {
	for _, v := range voters {
		if v.Email != "" {
			n++
		}
	}
	return n
}

// sendingsSchema has the last day's messages, which the provider remembers though their poll is deleted or a backup is restored.
const sendingsSchema = `
	CREATE TABLE IF NOT EXISTS sendings (time_ms INTEGER, message INTEGER, PRIMARY KEY (time_ms, message)) WITHOUT ROWID;`

func noteSending(s source, message int64, now time.Time) error {
	if _, err := s.Exec("DELETE FROM sendings WHERE time_ms < ?", now.Add(-day).UnixMilli()); err != nil {
		return err
	}
	_, err := s.Exec("INSERT OR IGNORE INTO sendings VALUES (?, ?)", now.UnixMilli(), message)
	return err
}

// sentToday counts the messages of every poll in the last day, and says when the first of them will be a day old.
func sentToday(s source, now time.Time) (sent int, frees time.Time, err error) {
	var first int64
	// One that is dated far ahead went by a wrong clock, and must not hold the mail up until then.
	// What another computer sent is known only from the messages of its backup.
	err = s.QueryRow(`SELECT count(*), ifnull(min(time_ms), 0) FROM (
		SELECT time_ms, message FROM sendings WHERE time_ms > ?1 AND time_ms < ?2
		UNION SELECT time_ms, id FROM messages INDEXED BY messages_by_state
		WHERE poll IN (SELECT id FROM polls) AND state = 'sent' AND time_ms > ?1 AND time_ms < ?2)`,
		now.Add(-day).UnixMilli(), now.Add(day).UnixMilli()).Scan(&sent, &first)
	return sent, time.UnixMilli(first).Add(day), err
}

// mailToday returns the settings, and how much of their daily limit is used.
func (d *Desk) mailToday() (Mail, int, error) {
	settings, err := d.mail(d.db)
	if err != nil || settings.dailyLimit() == 0 {
		return settings, 0, err
	}
	sent, _, err := sentToday(d.db, time.Now())
	return settings, sent, err
}

func (d *Desk) forecastMail(s *Status) error {
	settings, gone, err := d.mailToday()
	unsent := s.Progress.ToInvite + s.Progress.Inviting
	s.SendingMs, s.MailWarning = settings.timeFor(unsent, gone).Milliseconds(), settings.Warning(unsent, gone, time.UnixMilli(s.ClosesMs))
	return err
}

// A budget keeps a sender within a daily limit. The store is its record, so a restart gives it nothing back.
type budget struct {
	// room is what was left of limit at the last count, less what has gone since.
	limit, room int
}

// delay says why no message may go now, if none may. It counts again only when its room is used up.
func (b *budget) delay(s source, limit int, now time.Time) (string, error) {
	if limit == 0 || (limit == b.limit && b.room > 0) {
		return "", nil
	}
	sent, frees, err := sentToday(s, now)
	if err != nil {
		return "", err
	}
	if b.limit, b.room = limit, limit-sent; b.room > 0 {
		return "", nil
	}
	return fmt.Sprintf("The limit of %d messages a day is used up until %s.", limit, frees.Format(dateFormat)), nil
}

func (b *budget) spend() { b.room-- }
