package mailtest

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/oauth2"
)

// Tokens is an OAuth service at which everybody is signed in already. It gives a new refresh
// token each time, and the use of one ends all the others. Only the latest access token works.
type Tokens struct {
	// Lose is how many of its next replies are lost, and Given how many tokens it has made.
	Lose, Given atomic.Int32
	// Once has a refresh token end as it is used.
	Once atomic.Bool

	admit           func(accessToken string)
	mu              sync.Mutex
	code, challenge string
	live            []string
}

func (s *Tokens) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /auth", func(w http.ResponseWriter, r *http.Request) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.code, s.challenge = rand.Text(), r.FormValue("code_challenge")
		answer := url.Values{"code": {s.code}, "state": {r.FormValue("state")}}
		http.Redirect(w, r, r.FormValue("redirect_uri")+"?"+answer.Encode(), http.StatusFound)
	})
	mux.HandleFunc("POST /token", s.give)
	return mux
}

// RefreshPrefix begins each refresh token.
const RefreshPrefix = "refresh-token-"

func (s *Tokens) give(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	switch used := r.FormValue("refresh_token"); {
	case r.FormValue("code") == s.code && oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) == s.challenge:
		s.challenge = ""
	case slices.Contains(s.live, used) && s.Once.Load():
		s.live = nil
	case slices.Contains(s.live, used):
		s.live = []string{used}
	default:
		w.WriteHeader(http.StatusBadRequest)
		json.NewEncoder(w).Encode(map[string]string{"error": "invalid_grant"})
		return
	}
	access, refresh := strings.Repeat(rand.Text(), 80), RefreshPrefix+rand.Text() // too long for the line of an AUTH command
	s.live = append(s.live, refresh)
	s.admit(access)
	s.Given.Add(1)
	if s.Lose.Load() > 0 {
		s.Lose.Add(-1)
		panic(http.ErrAbortHandler)
	}
	json.NewEncoder(w).Encode(map[string]any{"access_token": access, "token_type": "Bearer", "refresh_token": refresh, "expires_in": 3600})
}

// Lapse ends the access token before its time.
func (s *Tokens) Lapse() { s.admit("none") }

// Revoke ends every token.
func (s *Tokens) Revoke() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = nil
	s.Lapse()
}
