package signin

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"golang.org/x/oauth2"

	"github.com/quorumglass/quorumglass/internal/organiser"
)

const pass, longNumber = "qg3-secret", "90071992547409930"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A trial is one sign-in at a provider that says what a real one would not. web/browsertest has a real one.
type trial struct {
	config Config
	// token changes the claims of a good ID token, and info is what the provider says if it is asked for more.
	token, info                      claims
	otherKey, otherBrowser, noCookie bool
	admitted                         bool
	// says is in the page, and logs in the log.
	says, logs string
}

func TestWhoIsAdmitted(t *testing.T) {
	thin := claims{"email": nil, "email_verified": nil}
	for name, test := range map[string]trial{
		"a verified address":          {admitted: true},
		"an unverified one":           {token: claims{"email_verified": false}},
		"unverified, in quotes":       {token: claims{"email_verified": "false"}},
		"not said to be verified":     {token: claims{"email_verified": nil, "EMAIL_VERIFIED": true}, info: claims{"sub": "7"}},
		"another address verified":    {token: claims{"email_verified": nil}, info: claims{"sub": "7", "email": "x@example.org", "email_verified": true}},
		"a thin token":                {token: thin, info: claims{"sub": "7", "email": "ann@example.org", "email_verified": true}, admitted: true},
		"another account described":   {token: thin, info: claims{"sub": "8", "email": "ann@example.org", "email_verified": true}},
		"another nonce":               {token: claims{"nonce": "other"}},
		"another client":              {token: claims{"aud": "other"}},
		"another issuer":              {token: claims{"iss": "other"}},
		"no subject":                  {token: claims{"sub": nil}},
		"an expired token":            {token: claims{"exp": 1000}},
		"another key":                 {otherKey: true},
		"another browser":             {otherBrowser: true},
		"no cookie":                   {noCookie: true},
		"by subject":                  {config: Config{Claim: "sub"}, token: thin, admitted: true},
		"by subject, with no match":   {config: Config{Claim: "sub"}, token: claims{"sub": "8"}},
		"in the group":                {config: Config{Group: "paid"}, info: claims{"sub": "7", "groups": []any{[]any{}, "paid"}}, admitted: true},
		"in a lone group":             {config: Config{Group: "paid"}, token: claims{"groups": "paid"}, admitted: true},
		"in another lone group":       {config: Config{Group: "paid"}, token: claims{"groups": "unpaid"}},
		"not in the group":            {config: Config{Group: "paid"}, token: claims{"groups": []string{"unpaid"}}},
		"by Microsoft's object ID":    {config: Config{Claim: "oid"}, admitted: true},
		"by a claim that is not sent": {config: Config{Claim: "member"}, info: claims{"sub": "7"}, says: "did not send the claim “member”", logs: "[aud email email_verified exp iss nonce sub]"},
		"by a number":                 {config: Config{Claim: "member"}, token: claims{"member": 7}, admitted: true},
		"by a long number":            {config: Config{Claim: "member"}, token: claims{"member": json.Number(longNumber)}, admitted: true},
		"by the next long number":     {config: Config{Claim: "member"}, token: claims{"member": json.Number("90071992547409931")}, says: "not on the list"},
		"by a list of one":            {config: Config{Claim: "member"}, token: claims{"member": []string{"7"}}, admitted: true},
		"by a list of two":            {config: Config{Claim: "member"}, token: claims{"member": []string{"7", "8"}}, says: "several values"},
		"in the group, by its path":   {config: Config{Group: "paid"}, token: claims{"groups": []string{"/paid"}}, admitted: true},
		"in a subgroup of that name":  {config: Config{Group: "paid"}, token: claims{"groups": []string{"/staff/paid"}}, says: "not in the group"},
		"in too many groups to list":  {config: Config{Group: "paid"}, token: claims{"_claim_names": claims{"groups": "src1"}, "_claim_sources": claims{"src1": claims{}}}, info: claims{"sub": "7"}, says: "so many groups"},
		"with no groups sent":         {config: Config{Group: "paid"}, info: claims{"sub": "7"}, says: "did not send the claim “groups”"},
		"in the group, off the roll":  {config: Config{Group: "paid"}, token: claims{"groups": []string{"paid"}, "email": "x@example.org"}},
	} {
		t.Run(name, test.run)
	}
}

// startProvider answers for the sign-in whose query is put into asked.
func (test trial) startProvider(t *testing.T, asked url.Values) string {
	key := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	discovery := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.ES256}}}
	if test.otherKey {
		key = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		issuer, reply := "http://"+r.Host, test.info
		switch r.URL.Path {
		case "/keys":
			discovery.ServeHTTP(w, r)
			return
		case "/.well-known/openid-configuration":
			reply = claims{"issuer": issuer, "authorization_endpoint": issuer, "token_endpoint": issuer + "/token", "userinfo_endpoint": issuer + "/info",
				"jwks_uri": issuer + "/keys", "id_token_signing_alg_values_supported": []string{oidc.ES256}}
		case "/token":
			if oauth2.S256ChallengeFromVerifier(r.FormValue("code_verifier")) != asked.Get("code_challenge") {
				t.Error("the code came with another verifier")
			}
			said := claims{"iss": issuer, "aud": "site", "sub": "7", "exp": time.Now().Unix() + 600, "nonce": asked.Get("nonce"), "email": "ann@example.org", "email_verified": true}
			if strings.Contains(asked.Get("scope"), "profile") {
				said["oid"] = "7"
			}
			maps.Copy(said, test.token)
			reply = claims{"access_token": "a", "id_token": oidctest.SignIDToken(key, "1", oidc.ES256, string(must(json.Marshal(said))))}
		}
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(reply)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (test trial) run(t *testing.T) {
	var log strings.Builder
	config, asked := test.config, url.Values{}
	config.URL, config.ClientID, config.Issuer, config.Log = "http://localhost", "site", test.startProvider(t, asked), slog.New(slog.NewTextHandler(&log, nil))
	config.Admit = func(v organiser.Visitor) (organiser.Admission, error) {
		if v.Email != "ann@example.org" && v.Name != "7" && v.Name != longNumber {
			return organiser.Admission{}, organiser.ErrNotAMember
		}
		return organiser.Admission{Title: "<i>", Link: "http://localhost/vote#" + pass}, nil
	}
	get := func(target string, cookies ...*http.Cookie) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest("GET", target, nil), httptest.NewRecorder()
		for _, cookie := range cookies {
			request.AddCookie(cookie)
		}
		must(New(t.Context(), config)).ServeHTTP(response, request) // as after a restart
		return response
	}
	begun := get("/").Result()
	maps.Copy(asked, must(begun.Location()).Query())
	cookies := begun.Cookies()
	if test.otherBrowser || test.noCookie {
		cookies = nil
	}
	if !test.noCookie {
		cookies = get("/", cookies...).Result().Cookies() // in a second tab
	}
	page := get("/callback?code=c&state="+asked.Get("state"), cookies...)
	if body := page.Body.String(); strings.Contains(body, pass) != test.admitted || (page.Code == http.StatusOK) != test.admitted || strings.Contains(body, "<i>") {
		t.Errorf("%d %s%s", page.Code, &log, body)
	}
	if !strings.Contains(page.Body.String(), test.says) || !strings.Contains(log.String(), test.logs) {
		t.Errorf("want %q in the page and %q in the log: %s%s", test.says, test.logs, &log, page.Body)
	}
	page.Header().Write(&log)
	if seen := log.String(); strings.Contains(seen, pass) || !strings.Contains(seen, "no-store") || !strings.Contains(seen, "no-referrer") {
		t.Errorf("the log and the headers have: %s", seen)
	}
}

func TestAClaimThatPeopleChooseIsRefused(t *testing.T) {
	if _, err := New(t.Context(), Config{Claim: "preferred_username"}); err == nil || !strings.Contains(err.Error(), "pass for another") {
		t.Errorf("got %v", err)
	}
}

func TestSigningInAgainUsesAPromptThatTheProviderKnows(t *testing.T) {
	for _, test := range []struct {
		settings claims
		want     string
	}{
		{claims{"issuer": "https://accounts.google.com"}, "select_account"},
		{claims{"prompt_values_supported": []any{"none", "login", "select_account"}}, "select_account"},
		{claims{"prompt_values_supported": []any{"none", "login"}}, "login"},
		{claims{}, "login"},
	} {
		p := provider{anotherAccount: promptForAnotherAccount(test.settings)}
		if got := must(url.Parse(p.pageFor(attempt{}, true))).Query().Get("prompt"); got != test.want {
			t.Errorf("%v gives the prompt %q", test.settings, got)
		}
	}
}

func FuzzState(f *testing.F) {
	f.Add(attempt{"", "salt"}.state())
	f.Add(attempt{"another", "salt"}.state())
	f.Fuzz(func(t *testing.T, state string) {
		for _, secret := range []string{"", "secret"} {
			request := httptest.NewRequest("GET", "/callback?state="+url.QueryEscape(state), nil)
			request.AddCookie(&http.Cookie{Name: cookieName, Value: secret})
			if _, ok := resumeAttempt(request); ok {
				t.Errorf("%q is taken with the cookie %q", state, secret)
			}
		}
	})
}
