package signin

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"time"
)

const (
	// With this prefix, a browser lets no other site of the organisation's domain set the cookie.
	cookieName = "__Host-quorumglass-signin"
	cookieLife = time.Hour
)

// An attempt is one journey to the provider and back. Its state, nonce and PKCE verifier come from
// a secret that only the browser's cookie has, and from a salt, so that several tabs can share that.
type attempt struct{ secret, salt string }

func beginAttempt(w http.ResponseWriter, r *http.Request) attempt {
	a := attempt{secretOf(r), rand.Text()}
	if a.secret == "" {
		a.secret = rand.Text()
	}
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: a.secret, Path: "/", MaxAge: int(cookieLife.Seconds()), Secure: true, HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
	return a
}

// resumeAttempt reports whether this browser began the attempt that the provider's answer names.
func resumeAttempt(r *http.Request) (attempt, bool) {
	state := r.URL.Query().Get("state")
	salt, _, _ := strings.Cut(state, ".")
	a := attempt{secretOf(r), salt}
	return a, a.secret != "" && hmac.Equal([]byte(state), []byte(a.state()))
}

func secretOf(r *http.Request) string {
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return ""
	}
	return cookie.Value
}

func (a attempt) state() string    { return a.salt + "." + a.derive("state") }
func (a attempt) nonce() string    { return a.derive("nonce") }
func (a attempt) verifier() string { return a.derive("verifier") }

func (a attempt) derive(purpose string) string {
	mac := hmac.New(sha256.New, []byte(a.secret))
	fmt.Fprintln(mac, purpose, a.salt)
	return fmt.Sprintf("%x", mac.Sum(nil))
}
