package outbox

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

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
	return max(unhindered, time.Duration(days)*store.Day+time.Duration(onTheLast)*each)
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
		rate, invitations, last.Format(DateFormat))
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

// Forecast says how long some invitations would take to go, and gives a warning if a poll will have closed by then.
func (o *Outbox) Forecast(invitations int, closes time.Time) (takes time.Duration, warning string, err error) {
	settings, err := o.mail(o.db.Tables)
	var gone int
	if err == nil && settings.dailyLimit() > 0 {
		gone, _, err = o.db.Messages.SentToday(time.Now())
	}
	return settings.timeFor(invitations, gone), settings.Warning(invitations, gone, closes), err
}

// A budget keeps a sender within a daily limit. The store is its record, so a restart gives it nothing back.
type budget struct {
	// room is what was left of limit at the last count, less what has gone since.
	limit, room int
}

// delay says why no message may go now, if none may. It counts again only when its room is used up.
func (b *budget) delay(messages store.Messages, limit int, now time.Time) (string, error) {
	if limit == 0 || (limit == b.limit && b.room > 0) {
		return "", nil
	}
	sent, frees, err := messages.SentToday(now)
	if err != nil {
		return "", err
	}
	if b.limit, b.room = limit, limit-sent; b.room > 0 {
		return "", nil
	}
	return fmt.Sprintf("The limit of %d messages a day is used up until %s.", limit, frees.Format(DateFormat)), nil
}

func (b *budget) spend() { b.room-- }
