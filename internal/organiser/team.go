package organiser

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
)

// SessionLasts is long enough for a sign-in in the morning to outlast an evening's meeting.
const SessionLasts = 20 * time.Hour

// Team returns those who may sign in.
func (d *Desk) Team() ([]store.Colleague, error) { return d.db.Staff.All() }

func isOwner(c store.Colleague) bool { return c.Role == staff.Owner }

// HasOwner reports whether anybody could sign in and give roles.
func (d *Desk) HasOwner() (bool, error) {
	team, err := d.Team()
	return slices.ContainsFunc(team, isOwner), err
}

// GiveRole takes effect at once. With no role they leave the team, and their account is forgotten.
func (d *Desk) GiveRole(to staff.Person) error {
	const longestName = 320
	to.Name = strings.TrimSpace(to.Name)
	switch {
	case !d.by.May(staff.Own):
		return staff.ErrNotAllowed
	case to.Name == "" || len(to.Name) > longestName || strings.ContainsFunc(to.Name, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsPrint(r) }):
		return Problem("Give one person's address, with no name or space, as they have it at your sign-in provider.")
	case to.Role != "" && to.Role.Rights() == nil:
		return problemf("There is no role called %.40q.", to.Role)
	}
	return d.db.Transact(func(tx *store.Tables) error {
		c, err := tx.Staff.Named(to.Name)
		if err := cmp.Or(err, d.checkSession(tx)); err != nil || c.Role == to.Role {
			return err
		}
		c.Name, c.Role = cmp.Or(c.Name, to.Name), to.Role
		what := fmt.Sprintf("gave %s the role of %s", c.Name, c.Role)
		if c.Role == "" {
			what, err = "took "+c.Name+" off the team", tx.Staff.Remove(c.Name)
		} else {
			err = tx.Staff.Put(c)
		}
		team, unread := tx.Staff.All()
		if err := cmp.Or(err, unread); err != nil {
			return err
		}
		if d.by != staff.Local && !slices.ContainsFunc(team, isOwner) {
			return Problem("That would leave the console with no owner. Make somebody else one first.")
		}
		return d.As(d.by).log(tx, nil, what, actions.Counts{}, "") // who may have changed their own role
	})
}

func sessionDigest(secret string) []byte {
	digest := sha256.Sum256([]byte(secret))
	return digest[:]
}

// SignIn returns the secret of a new session. The first account that signs in under a name keeps it, whatever becomes of the address.
func (d *Desk) SignIn(v Visitor) (secret string, err error) {
	secret = rand.Text()
	return secret, d.db.Transact(func(tx *store.Tables) error {
		name := cmp.Or(v.Name, v.Email)
		c, err := tx.Staff.Named(name)
		switch {
		case err != nil:
			return err
		case name == "":
			return ErrUnverified
		case c.Role == "":
			return problemf("%s has no role in this console. Ask its owner for one.", name)
		case c.Provider == v.Provider && c.Subject != v.Subject:
			return problemf("Another account has signed in as %s. If that is right no longer, an owner can take you off the team and add you again.", name)
		}
		c.Provider, c.Subject = v.Provider, v.Subject
		if err := cmp.Or(tx.Staff.Put(c), tx.Staff.BeginSession(c.Name, sessionDigest(secret), time.Now().Add(SessionLasts))); err != nil {
			return err
		}
		return d.As(c.Person).log(tx, nil, "signed in", actions.Counts{}, "")
	})
}

// ErrUnverified is for a [Visitor] who has neither a name nor an address.
const ErrUnverified = Problem("Your provider does not say that this account's address is verified. Verify it there, or tell the organiser.")

// InSession returns whose session it is, with the role that they have now. They have none if it has ended.
func (d *Desk) InSession(secret string) (staff.Person, error) {
	c, err := d.db.Staff.InSession(sessionDigest(secret))
	return c.Person, err
}

// AsSignedIn is [Desk.As] for as long as a session lasts, and its person has that role. A request can wait long for its body, or for its turn.
func (d *Desk) AsSignedIn(who staff.Person, secret string) *Desk {
	return &Desk{shared: d.shared, by: who, session: sessionDigest(secret)}
}

// CheckSession refuses a desk from [Desk.AsSignedIn] whose time is over.
func (d *Desk) CheckSession() error { return d.checkSession(d.db.Tables) }

func (d *Desk) checkSession(tx *store.Tables) error {
	if d.session == nil {
		return nil
	}
	now, err := tx.Staff.InSession(d.session)
	if err == nil && now.Person != d.by {
		return staff.ErrNotAllowed
	}
	return err
}

// SignOut ends one session.
func (d *Desk) SignOut(secret string) error { return d.db.Staff.EndSession(sessionDigest(secret)) }
