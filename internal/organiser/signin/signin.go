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
	config Config
	gate   *Gate
	mux    http.ServeMux
}

// New reads the provider's settings.
func New(ctx context.Context, config Config) (*Site, error) {
	gate, err := NewGate(ctx, config)
	if err != nil {
		return nil, err
	}
	s := &Site{config: config, gate: gate}
	s.mux.HandleFunc("GET /{$}", gate.Begin)
	s.mux.HandleFunc("GET "+CallbackPath, s.finish)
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
	protect(w)
	s.mux.ServeHTTP(w, r)
}

func protect(w http.ResponseWriter) {
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("Cache-Control", "no-store")
}

//go:embed page.html
var pageHTML string

var page = template.Must(template.New("").Parse(pageHTML))

// finish puts the link in a page and not in a redirect, since proxies log headers.
func (s *Site) finish(w http.ResponseWriter, r *http.Request) {
	const title = "Sign in to vote"
	var admission organiser.Admission
	err := s.gate.Finish(r, func(visitor organiser.Visitor) (err error) {
		admission, err = s.config.Admit(visitor)
		if err == organiser.ErrNotAMember && s.config.Claim == "" && visitor.Email == "" {
			return organiser.ErrUnverified
		}
		return err
	})
	if err != nil {
		Refuse(w, s.config.Log, title, "./?anew", err)
		return
	}
	admission.Title = cmp.Or(admission.Title, title)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	page.Execute(w, map[string]any{"Admission": admission}) // it fails only if the browser has gone
}

// Refuse writes a page that says why a sign-in failed, and leads to the address at which to try again.
func Refuse(w http.ResponseWriter, log *slog.Logger, title, again string, err error) {
	protect(w)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	problem, isRefusal := errors.AsType[organiser.Problem](err)
	if isRefusal {
		log.Info("refused a sign-in", "why", err)
		w.WriteHeader(http.StatusForbidden)
	} else {
		log.Warn("a sign-in failed", "why", err)
		w.WriteHeader(http.StatusServiceUnavailable)
		problem = "The sign-in could not be finished. Nothing is lost: try again, and tell the organiser if this lasts."
	}
	page.Execute(w, map[string]any{"Admission": organiser.Admission{Title: title}, "Problem": string(problem), "Again": again}) // likewise
}
