package outbox

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/mail"

	"github.com/quorumglass/quorumglass/internal/organiser/post"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// DefaultRate is within what the large mail providers allow in a minute.
const DefaultRate = 30

// Mail is the setting "mail".
type Mail struct {
	post.Server
	PerMinute int `json:"per_minute"`
	// PerDay is zero for the provider's own limit, if that is known, or else for none.
	PerDay int `json:"per_day,omitempty"`
	// RefreshToken is for OAuth. [Outbox.Mail] gives only Authorised, which says that there is one.
	RefreshToken string `json:"refresh_token,omitempty"`
	Authorised   bool   `json:"authorised,omitempty"`
	// Tested says that a test message has gone through this server. Nothing else is sent until then.
	Tested bool `json:"tested"`
}

func (o *Outbox) mail(tx *store.Tables) (Mail, error) {
	if o.config.Lent != nil {
		return *o.config.Lent, nil
	}
	m := Mail{Server: post.Server{Port: post.DefaultPort}, PerMinute: DefaultRate}
	return m, tx.Settings.Get("mail", &m)
}

// Mail returns the settings without their secrets.
func (o *Outbox) Mail() (Mail, error) {
	m, err := o.mail(o.db.Tables)
	m.Authorised = m.RefreshToken != ""
	m.Password, m.OAuth.ClientSecret, m.RefreshToken = "", "", ""
	return m, err
}

// SetMail keeps the stored secrets if none are given, but never for another server, user or application.
func (o *Outbox) SetMail(m Mail) error {
	if _, err := mail.ParseAddress(m.From); err != nil && m.From != "" {
		return problem.Problem("The sender must be an address, such as polls@example.org, or Our Club <polls@example.org>.")
	}
	return o.db.Transact(func(tx *store.Tables) error {
		old, err := o.mail(tx)
		if err != nil {
			return err
		}
		m.keepSecrets(old)
		m.PerMinute = cmp.Or(max(m.PerMinute, 0), DefaultRate)
		m.Tested = old.Tested && m.Server.SendsAs(old.Server)
		return tx.Settings.Put("mail", m)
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

const errMailChanged = problem.Problem("The mail settings were changed meanwhile. Try again.")

// changeMail edits the stored settings, if they are still those of a server.
func (o *Outbox) changeMail(server post.Server, edit func(*Mail)) error {
	return o.db.Transact(func(tx *store.Tables) error {
		m, err := o.mail(tx)
		if err != nil || m.Server != server {
			return cmp.Or[error](err, errMailChanged)
		}
		edit(&m)
		return tx.Settings.Put("mail", m)
	})
}

func (o *Outbox) setTested(server post.Server, tested bool) error {
	if o.config.Lent != nil {
		return nil
	}
	return o.changeMail(server, func(m *Mail) { m.Tested = tested })
}

// mostTests is how many of a roll's languages get a test message.
const mostTests = 8

// SendTest sends a poll's invitation in each of its voters' languages, with the poll's public page in place of the links.
func (o *Outbox) SendTest(ctx context.Context, id, to string) error {
	return o.sendTest(ctx, id, to, store.KindInvitation)
}

// SendTestReminder is [Outbox.SendTest] for the other message.
func (o *Outbox) SendTestReminder(ctx context.Context, id, to string) error {
	return o.sendTest(ctx, id, to, store.KindReminder)
}

func (o *Outbox) sendTest(ctx context.Context, id, to, kind string) error {
	address, err := mail.ParseAddress(to)
	if err != nil {
		return problem.Problem("Give an address for the test message, such as your own.")
	}
	p, _, err := o.config.Links(id)
	if err != nil {
		return err
	}
	settings, err := o.mail(o.db.Tables)
	if err != nil {
		return err
	}
	languages, err := o.db.Members.Languages(p)
	if err != nil {
		return err
	}
	if len(languages) == 0 { // as the poll has no voter yet
		languages = []string{""}
	}
	connection, err := o.dialer.dial(ctx, o, settings.Server)
	if err != nil {
		return err
	}
	defer connection.Close()
	tester, isSent := store.Voter{Member: store.Member{Voter: roll.Voter{Name: address.Name, Email: address.Address}}}, map[string]bool{}
	for _, language := range languages[:min(len(languages), mostTests)] {
		text, in := textNow(p, kind, language)
		m := Fill(p, text, in, tester, p.Page(), p.Page())
		if isSent[m.Body] {
			continue
		}
		m.ID, m.Subject, isSent[m.Body] = rand.Text(), "[Test] "+m.Subject, true
		if err := connection.Send(ctx, m); err != nil {
			return err
		}
	}
	return o.setTested(settings.Server, true)
}
