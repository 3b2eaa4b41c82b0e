package outbox

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/oauth2"

	"github.com/quorumglass/quorumglass/internal/organiser/post"
)

// A dialer connects to the mail server, with an access token if that is how it logs in.
type dialer struct {
	// mu is held while a token is renewed, since a provider may take each refresh token only once.
	mu sync.Mutex
	// token is for server. It descends from the refresh token that the settings had, which is origin.
	token  *oauth2.Token
	server post.Server
	origin string
}

func (l *dialer) dial(ctx context.Context, o *Outbox, server post.Server) (*post.Connection, error) {
	if server.OAuth.Provider == "" {
		return server.Dial(ctx)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	settings, err := o.mail(o.db.Tables)
	if err != nil {
		return nil, err
	}
	if settings.Server != server {
		return nil, errMailChanged
	}
	if l.server != server || l.origin != settings.RefreshToken {
		l.server, l.origin, l.token = server, settings.RefreshToken, &oauth2.Token{RefreshToken: settings.RefreshToken}
	}
	if l.token.Valid() {
		connection, err := l.saveAndDial(ctx, o)
		// A token can lapse before its time. Only the refusal of a new one needs a person.
		if failure, ok := errors.AsType[*post.Error](err); !ok || failure.Blame != post.Settings {
			return connection, err
		}
		l.token.AccessToken = ""
	}
	renewed, err := server.OAuth.Renew(ctx, l.token.RefreshToken)
	if err != nil {
		return nil, err
	}
	l.token = renewed
	return l.saveAndDial(ctx, o)
}

func (l *dialer) saveAndDial(ctx context.Context, o *Outbox) (*post.Connection, error) {
	if o.config.Lent == nil && l.token.RefreshToken != l.origin {
		err := o.changeMail(l.server, func(m *Mail) {
			if m.RefreshToken == l.origin { // or else somebody has just signed in anew
				m.RefreshToken = l.token.RefreshToken
			}
		})
		if err != nil {
			return nil, err
		}
		l.origin = l.token.RefreshToken
	}
	server := l.server
	server.Password = l.token.AccessToken
	return server.Dial(ctx)
}

// AuthoriseMail returns the page at which the organiser lets the desk send their mail.
// Await must be called. It returns once they have, and the refresh token is stored.
func (o *Outbox) AuthoriseMail() (page string, await func(context.Context) error, err error) {
	settings, err := o.mail(o.db.Tables)
	if err != nil {
		return "", nil, err
	}
	consent, err := settings.OAuth.Ask(settings.User)
	if err != nil {
		return "", nil, err
	}
	keep := func(token string) error {
		return o.changeMail(settings.Server, func(m *Mail) { m.RefreshToken = token })
	}
	return consent.URL, func(ctx context.Context) error { return consent.Await(ctx, keep) }, nil
}
