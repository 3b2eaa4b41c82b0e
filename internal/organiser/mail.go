package organiser

import (
	"cmp"
	"context"
	"crypto/rand"
	"database/sql"
	"net/mail"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// DefaultRate is within what the large mail providers allow in a minute.
const DefaultRate = 30

// Mail is the setting "mail".
type Mail struct {
	post.Server
	PerMinute int `json:"per_minute"`
	// PerDay is zero for the provider's own limit, if that is known, or else for none.
	PerDay int `json:"per_day,omitempty"`
	// RefreshToken is for OAuth. [Desk.Mail] gives only Authorised, which says that there is one.
	RefreshToken string `json:"refresh_token,omitempty"`
	Authorised   bool   `json:"authorised,omitempty"`
	// Tested says that a test message has gone through this server. Nothing else is sent until then.
	Tested bool `json:"tested"`
}

func (d *Desk) mail(s source) (Mail, error) {
	if d.config.Mail != nil {
		return *d.config.Mail, nil
	}
	m := Mail{Server: post.Server{Port: post.DefaultPort}, PerMinute: DefaultRate}
	return m, getSetting(s, "mail", &m)
}

// Mail returns the settings without their secrets.
func (d *Desk) Mail() (Mail, error) {
	m, err := d.mail(d.db)
	m.Authorised = m.RefreshToken != ""
	m.Password, m.OAuth.ClientSecret, m.RefreshToken = "", "", ""
	return m, err
}

// SetMail keeps the stored secrets if none are given, but never for another server, user or application.
func (d *Desk) SetMail(m Mail) error {
	if _, err := mail.ParseAddress(m.From); err != nil && m.From != "" {
		return Problem("The sender must be an address, such as polls@example.org, or Our Club <polls@example.org>.")
	}
	return d.transact(func(tx *sql.Tx) error {
		old, err := d.mail(tx)
		if err != nil {
			return err
		}
		m.keepSecrets(old)
		m.PerMinute = cmp.Or(max(m.PerMinute, 0), DefaultRate)
		m.Tested = old.Tested && m.Server.SendsAs(old.Server)
		return putSetting(tx, "mail", m)
	})
}

func (m *Mail) keepSecrets(old Mail) {
	isSameAccount := m.Host == old.Host && m.User == old.User
	m.RefreshToken, m.Authorised = "", false
	if m.OAuth.Provider == "" {
		m.OAuth = post.OAuth{}
		if isSameAccount {
			m.Password = cmp.Or(m.Password, old.Password)
		}
		return
	}
	m.Password = ""
	application := m.OAuth
	if application.ClientSecret = old.OAuth.ClientSecret; application != old.OAuth {
		return
	}
	m.OAuth.ClientSecret = cmp.Or(m.OAuth.ClientSecret, old.OAuth.ClientSecret)
	if isSameAccount {
		m.RefreshToken = old.RefreshToken
	}
}

const errMailChanged = Problem("The mail settings were changed meanwhile. Try again.")

// changeMail edits the stored settings, if they are still those of a server.
func (d *Desk) changeMail(server post.Server, edit func(*Mail)) error {
	return d.transact(func(tx *sql.Tx) error {
		m, err := d.mail(tx)
		if err != nil || m.Server != server {
			return cmp.Or[error](err, errMailChanged)
		}
		edit(&m)
		return putSetting(tx, "mail", m)
	})
}

func (d *Desk) setTested(server post.Server, tested bool) error {
	if d.config.Mail != nil {
		return nil
	}
	return d.changeMail(server, func(m *Mail) { m.Tested = tested })
}

// SendTest sends a poll's invitation, with the poll's public page in place of the links.
func (d *Desk) SendTest(ctx context.Context, id, to string) error {
	return d.sendTest(ctx, id, to, func(w Wording) Text { return w.Invitation })
}

// SendTestReminder is [Desk.SendTest] for the other message.
func (d *Desk) SendTestReminder(ctx context.Context, id, to string) error {
	return d.sendTest(ctx, id, to, func(w Wording) Text { return w.Reminder })
}

func (d *Desk) sendTest(ctx context.Context, id, to string, choose func(Wording) Text) error {
	address, err := mail.ParseAddress(to)
	if err != nil {
		return Problem("Give an address for the test message, such as your own.")
	}
	i, err := d.issuer(id)
	if err != nil {
		return err
	}
	settings, err := d.mail(d.db)
	if err != nil {
		return err
	}
	m := i.fill(choose(i.Wording), Voter{Member: Member{Voter: roll.Voter{Name: address.Name, Email: address.Address}}}, i.summary().Page, i.summary().Page)
	m.ID, m.Subject = rand.Text(), "[Test] "+m.Subject
	connection, err := d.dialer.dial(ctx, d, settings.Server)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.Send(ctx, m); err != nil {
		return err
	}
	return d.setTested(settings.Server, true)
}

// Invite queues an invitation for each voter whose link has had none, or whose last message failed
// or was dropped by version 2.0 for a wrong clock. It also ends a pause.
func (d *Desk) Invite(id string) error {
	return d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		settings, err := d.mail(tx)
		if err != nil {
			return err
		}
		if !settings.Tested {
			return Problem("Send yourself a test message first.")
		}
		p.Inviting, p.Paused, p.MailTrouble = true, false, ""
		_, err = tx.Exec(`UPDATE messages SET state = 'waiting', tries = 0, time_ms = iif(state = 'failed', ?, 0), detail = ''
			WHERE (state = 'failed' OR detail = ?) AND id IN (SELECT (`+latestMessage+`) FROM voters v WHERE poll = ?)`, refusedBefore, closedFirst, id)
		if err != nil {
			return err
		}
		return queueInvitations(tx, p)
	})
}

// Pause stops a poll's messages, or lets them go on.
func (d *Desk) Pause(id string, paused bool) error {
	return d.change(id, func(tx *sql.Tx, p *Poll) error {
		p.Paused, p.MailTrouble = paused, ""
		if paused {
			return nil
		}
		_, err := tx.Exec("UPDATE messages SET state = 'waiting', tries = 0, detail = '' WHERE poll = ? AND state = 'failed' AND time_ms = ?", id, refusedBefore)
		return err
	})
}

// Resend queues one voter's invitation again, with the same link.
func (d *Desk) Resend(id string, voter uint32) error {
	return d.changeIn(Voting, id, func(tx *sql.Tx, p *Poll) error {
		v, err := getVoter(tx, id, voter)
		switch {
		case err != nil:
			return err
		case v.Voted && p.job.Spec().GetChanges() == 0:
			return Problem("They have voted, so nothing was sent.")
		case v.Email == "":
			return Problem("They have no address, so nothing was sent.")
		}
		_, err = queueAny(tx, id, invitation, "v.id = ? AND ifnull(m.state, '') != 'waiting'", voter)
		if err != nil {
			return err
		}
		return hurry(tx, id, voter)
	})
}

// inviteNewLink queues the invitation of an added or replaced link, if the others have had theirs.
func inviteNewLink(tx *sql.Tx, p *Poll, voter uint32) error {
	if err := queueInvitations(tx, p); err != nil {
		return err
	}
	return hurry(tx, p.ID, voter)
}

// hurry puts a voter's message before those of a whole roll, which can take hours: somebody has asked for it.
func hurry(tx *sql.Tx, poll string, voter uint32) error {
	_, err := tx.Exec("UPDATE messages SET time_ms = -1 WHERE poll = ? AND voter = ? AND state = 'waiting'", poll, voter)
	return err
}

// neverInvited holds if there is no message m, or its link has had no invitation. It takes that kind as its argument.
const neverInvited = "NOT EXISTS (SELECT 1 FROM messages INDEXED BY messages_by_voter WHERE poll = m.poll AND voter = m.voter AND serial = m.serial AND kind = ?)"

func queueInvitations(tx *sql.Tx, p *Poll) error {
	if !p.Inviting {
		return nil
	}
	// A reminder is no invitation, but one that is still waiting gives way, so that nobody gets both at once.
	_, err := tx.Exec(`UPDATE messages AS m SET state = 'dropped', detail = 'An invitation took its place.'
		WHERE poll = ? AND state = 'waiting' AND `+neverInvited, p.ID, invitation)
	if err != nil {
		return err
	}
	_, err = queue(tx, p.ID, invitation, neverInvited, invitation)
	return err
}

// queueReminders passes over a voter who has a message waiting, or whose address was refused.
func queueReminders(tx *sql.Tx, poll string) (int64, error) {
	return queue(tx, poll, reminder, "ifnull(m.state, '') NOT IN ('waiting', 'failed')")
}

// queue adds a message for the voters v who have an address, have not voted, and meet a condition, in which m is their latest message.
func queue(tx *sql.Tx, poll, kind, condition string, args ...any) (int64, error) {
	return queueAny(tx, poll, kind, "NOT v.voted AND "+condition, args...)
}

func queueAny(tx *sql.Tx, poll, kind, condition string, args ...any) (int64, error) {
	if err := skipUsedIDs(tx); err != nil {
		return 0, err
	}
	result, err := tx.Exec(`INSERT INTO messages (kind, poll, voter, serial)
		SELECT ?, v.poll, v.id, v.serial FROM voters v LEFT JOIN messages m ON m.id = (`+latestMessage+`)
		WHERE v.poll = ? AND v.email != '' AND `+condition+` ORDER BY v.id`, append([]any{kind, poll}, args...)...)
	if err != nil {
		return 0, err
	}
	return result.RowsAffected()
}

// skipUsedIDs moves the messages' ids on to the time. A Message-ID is made from one, and a mailbox drops what it takes
// for a repeat. A desk that was restored, or made anew, would otherwise give an old message's id to a new one.
func skipUsedIDs(tx *sql.Tx) error {
	_, err := tx.Exec("INSERT INTO sqlite_sequence SELECT 'messages', 0 WHERE NOT EXISTS (SELECT 1 FROM sqlite_sequence WHERE name = 'messages')")
	if err != nil {
		return err
	}
	_, err = tx.Exec("UPDATE sqlite_sequence SET seq = max(seq, ?) WHERE name = 'messages'", time.Now().UnixMicro())
	return err
}
