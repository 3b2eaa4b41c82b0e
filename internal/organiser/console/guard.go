package console

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// A caller is whom a request is from. The zero caller has no right.
type caller struct {
	staff.Person
	// secret is known only to their browser and the console.
	secret string
}

type callerKey struct{}

func callerOf(r *http.Request) caller {
	who, _ := r.Context().Value(callerKey{}).(caller)
	return who
}

// guard finds out who is calling, and turns away everybody else.
func (c *Console) guard(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; img-src data:; frame-ancestors 'self'")
		site := r.Header.Get("Sec-Fetch-Site")
		who, err := c.identify(r)
		if err != nil {
			refuse(w, r, err)
			return
		}
		if site == "cross-site" || site == "same-site" || who.Role == "" || (isFile(r) && !who.hasTicket(r)) {
			if c.entrance != nil {
				header.Set("WWW-Authenticate", "OpenID") // by which the page knows to offer a sign-in
			}
			http.Error(w, "This address has expired. Open it again from the console.", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, who)))
	})
}

// identify returns the zero caller for a stranger. It leaves a file's ticket to be checked.
func (c *Console) identify(r *http.Request) (caller, error) {
	switch {
	case c.entrance != nil:
		return c.inSession(r)
	case isFile(r), hmac.Equal([]byte(r.Header.Get("Authorization")), []byte("Bearer "+c.token)):
		return caller{staff.Local, c.token}, nil
	}
	return caller{}, nil
}

// ticket returns an address that opens one file for a short while. A download, a
// frame or a new tab cannot send a header, and the token must stay out of the history.
func (c caller) ticket(path string, query url.Values, expires time.Time) string {
	query.Del("ticket")
	query.Set("expires", strconv.FormatInt(expires.Unix(), 10))
	address := path + "?" + query.Encode()
	mac := hmac.New(sha256.New, []byte(c.secret))
	mac.Write([]byte(address))
	return fmt.Sprintf("%s&ticket=%x", address, mac.Sum(nil))
}

func (c caller) hasTicket(r *http.Request) bool {
	seconds, _ := strconv.ParseInt(r.URL.Query().Get("expires"), 10, 64) // or 0, which is past
	expires := time.Unix(seconds, 0)
	return time.Now().Before(expires) && hmac.Equal([]byte(r.RequestURI), []byte(c.ticket(r.URL.EscapedPath(), r.URL.Query(), expires)))
}
