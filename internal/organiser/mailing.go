package organiser

import (
	"encoding/json"
	"fmt"

	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// The outbox sends links only to the addresses on the roll. But whoever runs its server sees them, and a message's
// wording could talk a member into giving theirs away. So the log has the server and the wording, before either is used.

// SetMail is [outbox.Outbox.SetMail], for an owner.
func (d *Desk) SetMail(m outbox.Mail) error {
	if err := d.by.Need(staff.Own); err != nil {
		return err
	}
	server := fmt.Sprintf("server %s:%d, user %q, from %s", m.Host, m.Port, m.User, m.From)
	return d.Attempt("", "save the mail settings", server, func() error { return d.Outbox.SetMail(m) })
}

// SetWording is [outbox.Outbox.SetWording], for one who runs polls.
func (d *Desk) SetWording(id string, w Wording) error {
	if err := d.by.Need(staff.Run); err != nil {
		return err
	}
	text, _ := json.Marshal(w) // it has only strings
	return d.Attempt(id, "reword the messages", string(text), func() error { return d.Outbox.SetWording(id, w) })
}

// Resend is [outbox.Outbox.Resend], for the help desk.
func (d *Desk) Resend(id string, voter uint32) error {
	if err := d.by.Need(staff.Help); err != nil {
		return err
	}
	v, err := d.db.Voters.Get(id, voter)
	if err != nil {
		return err
	}
	return d.Attempt(id, "send a link again", v.Label(), func() error { return d.Outbox.Resend(id, voter) })
}
