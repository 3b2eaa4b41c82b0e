package post

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/endpoints"

	"github.com/quorumglass/quorumglass/internal/net/outside"
)

// consentPatience is how long a person has to sign in.
const consentPatience = 10 * time.Minute

// OAuth names an application that the organiser has registered with their mail provider.
type OAuth struct {
	// Provider is "google", "microsoft" or "other", or empty for a login by password.
	Provider     string `json:"provider,omitempty"`
	ClientID     string `json:"client_id,omitempty"`
	ClientSecret string `json:"client_secret,omitempty"`
	// Tenant is for Microsoft.
	Tenant string `json:"tenant,omitempty"`
	// These are for another provider.
	AuthURL  string `json:"auth_url,omitempty"`
	TokenURL string `json:"token_url,omitempty"`
	Scope    string `json:"scope,omitempty"`
}

func (o OAuth) config() (*oauth2.Config, error) {
	c := &oauth2.Config{ClientID: o.ClientID, ClientSecret: o.ClientSecret}
	switch o.Provider {
	case "google":
		c.Endpoint, c.Scopes = endpoints.Google, []string{"https://mail.google.com/"}
	case "microsoft":
		c.Endpoint, c.Scopes = endpoints.AzureAD(url.PathEscape(o.Tenant)), []string{"https://outlook.office.com/SMTP.Send", "offline_access"}
	case "other":
		c.Endpoint, c.Scopes = oauth2.Endpoint{AuthURL: o.AuthURL, TokenURL: o.TokenURL}, strings.Fields(o.Scope)
	default:
		return nil, fail(Settings, "The OAuth provider must be google, microsoft or other.")
	}
	c.Endpoint.AuthStyle = oauth2.AuthStyleInParams
	if err := cmp.Or(outside.CheckURL(c.Endpoint.AuthURL), outside.CheckURL(c.Endpoint.TokenURL)); err != nil {
		return nil, fail(Settings, "OAuth needs the provider's addresses for signing in and for tokens: %v.", err)
	}
	if o.ClientID == "" {
		return nil, fail(Settings, "OAuth needs the client ID of an application that you have registered with your provider.")
	}
	return c, nil
}

// Renew returns an access token, with the refresh token that is to be used next time.
func (o OAuth) Renew(ctx context.Context, refreshToken string) (*oauth2.Token, error) {
	config, err := o.config()
	if err != nil {
		return nil, err
	}
	if refreshToken == "" {
		return nil, fail(Settings, "Sign in to your mail provider first.")
	}
	token, err := config.TokenSource(withClient(ctx), &oauth2.Token{RefreshToken: refreshToken}).Token()
	return token, blameProvider(err)
}

func withClient(ctx context.Context) context.Context {
	return context.WithValue(ctx, oauth2.HTTPClient, outside.Client)
}

func blameProvider(err error) error {
	reply, replied := errors.AsType[*oauth2.RetrieveError](err)
	switch {
	case err == nil:
		return nil
	case !replied:
		return fail(Outage, "Your mail provider's sign-in service gave no answer. Check your connection.")
	case reply.Response.StatusCode >= http.StatusInternalServerError, reply.Response.StatusCode == http.StatusTooManyRequests, reply.ErrorCode == "temporarily_unavailable":
		return fail(Busy, "Your mail provider's sign-in service asks us to try later.")
	}
	return fail(Settings, "Your mail provider refused the sign-in. Check the OAuth settings, and sign in again. It said: %d %.50s %.200s",
		reply.Response.StatusCode, reply.ErrorCode, reply.ErrorDescription)
}

// A Consent is a sign-in that a person has yet to make, in a browser on this computer (RFC 8252).
type Consent struct {
	// URL is the provider's page for it.
	URL string

	config          *oauth2.Config
	listener        net.Listener
	state, verifier string
}

// Ask opens a port for the provider's answer. [Consent.Await] must follow, and closes it.
func (o OAuth) Ask(user string) (*Consent, error) {
	config, err := o.config()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, fail(Outage, "No port could be opened for the provider's answer (%v).", err)
	}
	// Microsoft allows any port under this name.
	config.RedirectURL = fmt.Sprintf("http://localhost:%d", listener.Addr().(*net.TCPAddr).Port)
	c := &Consent{config: config, listener: listener, state: rand.Text(), verifier: oauth2.GenerateVerifier()}
	options := []oauth2.AuthCodeOption{oauth2.S256ChallengeOption(c.verifier), oauth2.SetAuthURLParam("login_hint", user)}
	if o.Provider != "microsoft" { // where asking for consent anew fails for a user whose administrator gave it
		options = append(options, oauth2.AccessTypeOffline, oauth2.ApprovalForce)
	}
	c.URL = config.AuthCodeURL(c.state, options...)
	return c, nil
}

// Await gives keep the refresh token, and only then tells the browser that it is done.
func (c *Consent) Await(ctx context.Context, keep func(refreshToken string) error) error {
	ctx, finish := context.WithTimeout(ctx, consentPatience)
	defer finish()
	var once sync.Once
	outcome := fail(Settings, "The sign-in was not finished. Begin it again.")
	server := &http.Server{ReadTimeout: patience, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		if subtle.ConstantTimeCompare([]byte(r.URL.Query().Get("state")), []byte(c.state)) == 0 {
			http.NotFound(w, r)
			return
		}
		defer finish()
		once.Do(func() { outcome = c.redeem(ctx, r.URL.Query(), keep) })
		if outcome != nil {
			http.Error(w, outcome.Error(), http.StatusForbidden)
			return
		}
		fmt.Fprintln(w, "Quorumglass may now send your mail. You can close this tab.")
	})}
	go server.Serve(c.listener)
	<-ctx.Done()
	once.Do(func() {}) // waits for an answer that is being redeemed, and shuts out any later one
	parting, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	server.Shutdown(parting)
	server.Close()
	return outcome
}

func (c *Consent) redeem(ctx context.Context, answer url.Values, keep func(string) error) error {
	if answer.Has("error") {
		return fail(Settings, "Your mail provider did not allow it. It said: %.50s %.200s", answer.Get("error"), answer.Get("error_description"))
	}
	token, err := c.config.Exchange(withClient(ctx), answer.Get("code"), oauth2.VerifierOption(c.verifier))
	if err != nil {
		return blameProvider(err)
	}
	if token.RefreshToken == "" {
		return fail(Settings, "Your mail provider gave no refresh token. Allow the application offline access.")
	}
	return keep(token.RefreshToken)
}
