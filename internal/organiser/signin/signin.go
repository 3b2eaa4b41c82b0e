// Package signin is the site at which an organisation's members sign in by OpenID Connect, and get their voting links.
//
// It keeps no session. What a sign-in needs on its way back is derived from a cookie,
// so one that is under way outlasts a restart, and strangers can fill no memory.
package signin

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"html/template"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/organiser"
)

const (
	callbackPath = "/callback"
	// mostAtOnce sign-ins may be with the provider or the store. Others wait their turn, within patience.
	mostAtOnce      = 32
	mostConnections = 4096
	patience        = 30 * time.Second
)

// Config is for [New].
type Config struct {
	// URL is where members reach the site.
	URL                            string
	Issuer, ClientID, ClientSecret string
	// Scopes are asked for besides openid and email.
	Scopes []string
	// Claim, unless it is empty, holds what the roll has as a member's name. Otherwise members are known by a verified address.
	Claim string
	// Group, unless it is empty, must also be in the claim "groups".
	Group string

	Admit func(organiser.Visitor) (organiser.Admission, error)
	Log   *slog.Logger
}

// A Site is an http.Handler.
type Site struct {
	config   Config
	provider *provider
	mux      http.ServeMux
	turns    chan struct{}
}

// New reads the provider's settings.
func New(ctx context.Context, config Config) (*Site, error) {
	provider, err := discover(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Site{config: config, provider: provider, turns: make(chan struct{}, mostAtOnce)}
	s.mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, provider.pageFor(beginAttempt(w, r), r.URL.Query().Has("anew")), http.StatusSeeOther)
	})
	s.mux.HandleFunc("GET "+callbackPath, s.finish)
	return s, nil
}

// Serve returns when ctx ends.
func (s *Site) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: s, ReadTimeout: patience, WriteTimeout: 2 * patience, MaxHeaderBytes: 32 << 10}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(limit.Listen(listener, limit.NewBudget(mostConnections, mostConnections))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (s *Site) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-store")
	s.mux.ServeHTTP(w, r)
}

//go:embed page.html
var pageHTML string

var page = template.Must(template.New("").Parse(pageHTML))

// finish puts the link in a page and not in a redirect, since proxies log headers.
func (s *Site) finish(w http.ResponseWriter, r *http.Request) {
	admission, err := s.admit(r)
	problem, isRefusal := errors.AsType[organiser.Problem](err)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	if isRefusal {
		s.config.Log.Info("refused a sign-in", "why", err)
		w.WriteHeader(http.StatusForbidden)
	} else if err != nil {
		s.config.Log.Warn("a sign-in failed", "why", err)
		w.WriteHeader(http.StatusServiceUnavailable)
		problem = "The sign-in could not be finished. Nothing is lost: try again, and tell the organiser if this lasts."
	}
	admission.Title = cmp.Or(admission.Title, "Sign in to vote")
	page.Execute(w, map[string]any{"Admission": admission, "Problem": string(problem)}) // it fails only if the browser has gone
}

func (s *Site) admit(r *http.Request) (organiser.Admission, error) {
	attempt, ok := resumeAttempt(r)
	if !ok {
		return organiser.Admission{}, organiser.Problem("This sign-in was begun too long ago, or in another browser, or without cookies.")
	}
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	select {
	case s.turns <- struct{}{}:
		defer func() { <-s.turns }()
	case <-ctx.Done():
		return organiser.Admission{}, errors.New("too many are signing in at once")
	}
	visitor, err := s.provider.identify(ctx, attempt, r.URL.Query())
	if err != nil {
		return organiser.Admission{}, err
	}
	admission, err := s.config.Admit(visitor)
	if err == organiser.ErrNotAMember && s.config.Claim == "" && visitor.Email == "" {
		err = organiser.Problem("Your provider does not say that this account's address is verified. Verify it there, or tell the organiser.")
	}
	return admission, err
}
