package organiser

import (
	"context"
	"database/sql"
	"errors"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/post"
)

const (
	// perConnection is within what mail servers take on one connection.
	perConnection = 50
	// A message that is put off waits longer each time, up to maxTries.
	maxTries = 8
	// maxDeferrals of one message take over a day, and so outlast any daily limit. It then fails.
	maxDeferrals = 56
	// throttledAfter so many deferrals in a row, it is more likely the server that is busy than the mailboxes.
	throttledAfter = 5
	// maxRefusals in a row are more likely a daily limit than bad addresses.
	maxRefusals = 20
	// refusedBefore is the time_ms of a message that failed and is tried again. It then goes after the others. Its refusal does not
	// count towards maxRefusals, since dead addresses that were spread over a roll are now all in a row.
	// One that still stands as failed with this time_ms was among those that paused the sending, and is tried again when that goes on.
	refusedBefore = 2
	// A reminder says "you have not voted", so it goes only this soon after that was last checked.
	freshFor = 30 * time.Second
)

// A sender works through the waiting messages. It marks one as sent only after the mail server
// has taken it, so a crash can repeat that one message, with the same link, and can lose none.
type sender struct {
	*Desk
	connection *post.Connection
	server     post.Server
	carried    int
	// refusals has the ids of the messages that have been refused in a row.
	refusals []int64
	// deferrals counts the messages that have been put off since one was last taken.
	deferrals int
	outage    time.Duration
	budget    budget
	// unmarked is the ID of a message that the server has taken, and that the disk would not let us mark.
	unmarked string
	// only is the one poll whose messages are sent, or is empty for all.
	only string
}

func (d *Desk) send(ctx context.Context, only string) {
	s := sender{Desk: d, only: only}
	defer s.hangUp()
	s.learnSites(ctx)
	for ctx.Err() == nil {
		began := time.Now()
		wait := s.step(ctx) - time.Since(began)
		if wait > patience || s.carried >= perConnection {
			s.hangUp()
		}
		rest(ctx, wait)
	}
}

// learnSites comes before the first message, since the gateways may have changed while the desk was shut.
// Invitations do not wait for a network that is out of reach.
func (s *sender) learnSites(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*pace)
	defer cancel()
	for _, p := range s.pollsWithMail() {
		if c, err := s.connect(); err == nil {
			s.noteSites(ctx, c, p)
		}
	}
}

// pollsWithMail has polls take turns, unless one's next message has been hurried or put off.
func (s *sender) pollsWithMail() []*Poll {
	const earliest = "(SELECT min(time_ms) FROM messages WHERE poll = polls.id AND state = 'waiting')"
	const lastTurn = "(SELECT max(time_ms) FROM messages WHERE poll = polls.id AND state = 'sent')"
	polls, _ := queryPolls(s.db, "WHERE ? IN ('', polls.id) AND "+earliest+" IS NOT NULL ORDER BY "+earliest+", "+lastTurn+", rowid", s.only) // if the disk fails, so does every page
	return slices.DeleteFunc(polls, func(p *Poll) bool { return p.Paused || p.Stage() != Voting })
}

func (s *sender) hangUp() {
	if s.connection != nil {
		s.connection.Close()
	}
	s.connection, s.carried = nil, 0
}

// step sends one message, if any is due, and returns how long after its start the next may go.
func (s *sender) step(ctx context.Context) time.Duration {
	settings, _ := s.mail(s.db) // if the disk fails, so does every page
	for _, p := range s.pollsWithMail() {
		if !settings.Tested {
			break
		}
		links, err := s.issuer(p.ID)
		if err != nil { // which is this poll's own
			s.report(p.ID, Explain(err))
			continue
		}
		next, err := s.nextMessage(p)
		if errors.Is(err, sql.ErrNoRows) {
			continue
		}
		var delay string
		if err == nil {
			delay, err = s.budget.delay(s.db, settings.dailyLimit(), time.Now())
		}
		if delay != "" {
			s.mailDelay.Store(delay)
			break
		}
		if err == nil {
			err = s.handle(ctx, settings.Server, links, next)
		}
		if err == nil {
			s.outage = 0
			s.unsavedTrouble.Delete(p.ID)
			return time.Minute / time.Duration(max(settings.PerMinute, 1))
		}
		s.hangUp()
		if isBusy(err) {
			s.mailDelay.Store(Explain(err))
			s.report(p.ID, "")
		} else if ctx.Err() == nil {
			s.mailDelay.Store("")
			s.report(p.ID, Explain(err))
		}
		s.outage = min(max(2*s.outage, pace), longPatience)
		return s.outage
	}
	s.hangUp()
	return pace
}

// isBusy reports whether the server has only asked us to try later.
func isBusy(err error) bool {
	failure, ok := errors.AsType[*post.Error](err)
	return ok && (failure.Blame == post.Busy || failure.Blame == post.Deferred)
}

func (s *sender) report(poll, trouble string) {
	s.unsavedTrouble.Delete(poll)
	if s.set(poll, func(p *Poll) { p.MailTrouble = trouble }) != nil {
		s.unsavedTrouble.Store(poll, trouble)
	}
}

type waiting struct {
	id            int64
	voter, serial uint32
	kind, detail  string
	tries         int
	failedBefore  bool
}

// nextMessage takes a time that is further off than its tries allow for the work of a wrong clock, and so as due.
func (s *sender) nextMessage(p *Poll) (m waiting, err error) {
	now := time.Now()
	// A reminder that is due is queued first. It passes over those who have a message waiting, who would otherwise get two at once.
	isDue := func(r Reminder) bool { return !r.Done && r.DueMs <= now.UnixMilli() }
	mayRemind := s.refreshed.within(p.ID, freshFor) && !slices.ContainsFunc(p.Reminders, isDue)
	order := "time_ms, id"
	// A server that greylists puts off every first try, and only a second shows that it is not busy.
	if s.deferrals >= throttledAfter && s.deferrals%2 == 1 {
		order = "tries = 0, " + order
	}
	err = s.db.QueryRow(`SELECT id, voter, serial, kind, detail, tries, time_ms = ? FROM messages
		WHERE poll = ? AND state = 'waiting' AND (time_ms <= ? OR time_ms > ? + min(tries, ?) * ?) AND (kind != ? OR ?) ORDER BY `+order+` LIMIT 1`,
		refusedBefore, p.ID, now.UnixMilli(), now.UnixMilli(), maxTries, deferral.Milliseconds(), reminder, mayRemind).Scan(&m.id, &m.voter, &m.serial, &m.kind, &m.detail, &m.tries, &m.failedBefore)
	return m, err
}

// handle returns an error only if the message is not known to be to blame, and is still waiting.
func (s *sender) handle(ctx context.Context, server post.Server, i *issuer, m waiting) error {
	p := i.Poll
	v, err := getVoter(s.db, p.ID, m.voter)
	switch {
	case errors.Is(err, errNoSuchVoter):
		return s.mark(p, m, "dropped", "They have left the roll.", time.Now())
	case err != nil:
		return err
	case v.Voted && (m.kind == reminder || p.job.Spec().GetChanges() == 0): // a change needs the link
		return s.mark(p, m, "dropped", "They had voted already.", time.Now())
	case v.Serial != m.serial:
		return s.mark(p, m, "dropped", "The link was replaced.", time.Now())
	case p.LacksLink(v.Member):
		return s.mark(p, m, "dropped", string(errRevoked), time.Now())
	}
	message := i.message(m.id, m.kind, v)
	if message.ID != s.unmarked {
		err = s.deliver(ctx, server, message)
	}
	failure, _ := errors.AsType[*post.Error](err)
	if failure != nil && failure.Blame == post.Unconfirmed {
		return errors.Join(failure, s.unconfirmed(p, m, failure))
	}
	switch {
	case failure == nil && err != nil:
		return err
	case failure == nil:
		s.refusals, s.deferrals, s.unmarked = nil, 0, ""
		s.budget.spend()
		s.mailDelay.Store("")
		err := s.mark(p, m, "sent", "", time.Now())
		if err != nil {
			s.unmarked = message.ID
		}
		return err
	case failure.Blame == post.Outage, failure.Blame == post.Busy:
		if s.connection == nil {
			return failure
		}
		// It may be this message that ends the session, so the others go first. It is never given up for that.
		return errors.Join(failure, s.postpone(m, failure.Text, time.Now()))
	case failure.Blame == post.Settings:
		return errors.Join(failure, s.setTested(server, false))
	}
	s.hangUp()
	if failure.Blame == post.Deferred {
		return s.deferred(p, m, failure)
	}
	return s.refused(p, m, failure)
}

// unconfirmed counts a message toward the daily limit, as the provider may have. It goes once more, since a copy does less harm than no link.
func (s *sender) unconfirmed(p *Poll, m waiting, failure *post.Error) error {
	s.budget.spend()
	err := noteSending(s.db, m.id, time.Now())
	if m.detail == failure.Text || m.tries >= maxTries {
		return errors.Join(err, s.mark(p, m, "failed", failure.Text+" It has been tried more than once, and is not sent again unless you ask.", time.Now()))
	}
	return errors.Join(err, s.postpone(m, failure.Text, time.Now()))
}

// deferred returns the failure once the server seems busy, so that the whole sender backs off.
func (s *sender) deferred(p *Poll, m waiting, failure *post.Error) error {
	state, when := "failed", time.Now()
	if m.tries+1 < maxDeferrals {
		state, when = "waiting", when.Add(patience<<min(m.tries, maxTries-1))
	}
	s.deferrals++
	s.mailDelay.Store(failure.Text)
	if err := s.mark(p, m, state, failure.Text, when); err != nil || s.deferrals < throttledAfter {
		return err
	}
	return failure
}

func (s *sender) deliver(ctx context.Context, server post.Server, m post.Message) (err error) {
	if s.server != server {
		s.hangUp()
	}
	if s.connection == nil {
		s.server = server
		s.connection, err = s.dialer.dial(ctx, s.Desk, server)
		if err != nil {
			return err
		}
	}
	s.carried++
	err = s.connection.Send(ctx, m)
	// A server may close a connection between two messages, and has then taken nothing of this one.
	if failure, ok := errors.AsType[*post.Error](err); ok && failure.Blame == post.Outage && s.carried > 1 && ctx.Err() == nil {
		s.hangUp()
		return s.deliver(ctx, server, m)
	}
	return err
}

func (s *sender) refused(p *Poll, m waiting, failure *post.Error) error {
	err := s.mark(p, m, "failed", failure.Text, time.Now())
	if !m.failedBefore {
		s.refusals = append(s.refusals, m.id)
	}
	if err != nil || len(s.refusals) < maxRefusals {
		return err
	}
	refusals := s.refusals
	s.refusals = nil
	return s.change(p.ID, func(tx *sql.Tx, p *Poll) error {
		p.Paused = true
		p.MailTrouble = "Many messages in a row were refused, so sending is paused. Your provider may have a daily limit. " + failure.Text
		for _, id := range refusals {
			if _, err := tx.Exec("UPDATE messages SET time_ms = ? WHERE id = ? AND state = 'failed'", refusedBefore, id); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *sender) postpone(m waiting, detail string, now time.Time) error {
	until := now.Add(time.Duration(min(m.tries, maxTries-1)) * deferral)
	if m.tries == 0 { // just after those that have had no try, whatever the clock says
		until = time.UnixMilli(1)
	}
	_, err := s.db.Exec("UPDATE messages SET detail = ?, time_ms = ?, tries = tries + 1 WHERE id = ? AND state = 'waiting'", detail, until.UnixMilli(), m.id)
	return err
}

func (s *sender) mark(p *Poll, m waiting, state, detail string, when time.Time) error {
	err := s.transact(func(tx *sql.Tx) error {
		_, err := tx.Exec("UPDATE messages SET state = ?, detail = ?, time_ms = ?, tries = tries + 1 WHERE id = ? AND poll = ? AND serial = ?",
			state, detail, when.UnixMilli(), m.id, p.ID, m.serial)
		if err != nil || state != "sent" {
			return err
		}
		return noteSending(tx, m.id, when)
	})
	if err != nil || p.MailTrouble == "" {
		return err
	}
	return s.set(p.ID, func(p *Poll) { p.MailTrouble = "" })
}
