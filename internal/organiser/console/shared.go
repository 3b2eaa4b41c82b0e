package console

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/outside"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/signin"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

const (
	// With this prefix, a browser lets no other site of the organisation's domain set the cookie.
	sessionCookie   = "__Host-quorumglass-console"
	mostConnections = 4096
)

// Sharing is for [Share].
type Sharing struct {
	// Signin says where the console is reached, and how people prove who they are. Its Admit is not used.
	Signin signin.Config
	// Listen is an address to serve on. Unless there is TLS it must be this computer's own, for a proxy that has that.
	Listen string
	TLS    *tls.Config
}

// Share returns a console at which each of the desk's team signs in. It has no token.
func Share(ctx context.Context, desk *organiser.Desk, sharing Sharing) (*Console, error) {
	address := strings.TrimRight(sharing.Signin.URL, "/")
	if u, err := url.Parse(address); err != nil || address != u.Scheme+"://"+u.Host {
		return nil, fmt.Errorf("the console needs a host name of its own, such as https://polls.example.org, and not %q", address)
	}
	if host, _, err := net.SplitHostPort(sharing.Listen); err == nil && sharing.TLS == nil && !outside.IsLocal(host) {
		return nil, fmt.Errorf("other computers could reach %s without HTTPS: give a certificate, or listen on 127.0.0.1 behind a proxy", sharing.Listen)
	}
	gate, err := signin.NewGate(ctx, sharing.Signin)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", sharing.Listen)
	if err != nil {
		return nil, err
	}
	listener = limit.Listen(listener, limit.NewBudget(mostConnections, mostConnections))
	if sharing.TLS != nil {
		listener = tls.NewListener(listener, sharing.TLS)
	}
	return &Console{desk: desk.As(staff.Nobody), listener: listener, entrance: &entrance{gate, address + "/", sharing.Signin.Log}}, nil
}

// An entrance is what only a shared console has.
type entrance struct {
	*signin.Gate
	url string
	log *slog.Logger
}

func setSession(w http.ResponseWriter, secret string, seconds int) {
	http.SetCookie(w, &http.Cookie{Name: sessionCookie, Value: secret, Path: "/", MaxAge: seconds, Secure: true, HttpOnly: true, SameSite: http.SameSiteStrictMode})
}

func (c *Console) finishSignIn(w http.ResponseWriter, r *http.Request) {
	err := c.entrance.Finish(r, func(v organiser.Visitor) error {
		secret, err := c.desk.SignIn(v)
		if err == nil {
			setSession(w, secret, int(organiser.SessionLasts.Seconds()))
		}
		return err
	})
	if err != nil {
		signin.Refuse(w, c.entrance.log, "Sign in to the console", "/sign-in?anew", err)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, "/", http.StatusSeeOther)
}

// inSession also wants a header, as a console with a token does. No other site can make a browser send one.
func (c *Console) inSession(r *http.Request) (caller, error) {
	cookie, err := r.Cookie(sessionCookie)
	if errors.Is(err, http.ErrNoCookie) || (!isFile(r) && !strings.HasPrefix(r.Header.Get("Authorization"), "Bearer")) {
		return caller{}, nil
	}
	who, err := c.desk.InSession(cookie.Value)
	return caller{who, cookie.Value}, err
}
