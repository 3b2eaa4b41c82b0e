package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
)

func TestOnlyItsOwnPageGetsIn(t *testing.T) {
	desk, err := organiser.Open(organiser.Config{Keys: vault.Keeper{Store: new(vault.Memory)}.Key, Path: filepath.Join(t.TempDir(), "desk.sqlite")})
	if err != nil {
		t.Fatal(err)
	}
	defer desk.Close()
	c, err := Listen(desk, 0, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer c.listener.Close()
	c.SetPassphrase("for backups")
	host, token := c.listener.Addr().String(), "Bearer "+c.token
	send := func(method, host, path string, headers ...string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(method, path, nil), httptest.NewRecorder()
		request.Host = host
		for i := 0; i < len(headers); i += 2 {
			request.Header.Set(headers[i], headers[i+1])
		}
		c.handler().ServeHTTP(response, request)
		return response
	}
	var backup string
	json.Unmarshal(send("GET", host, "/api/ticket?file=backup", "Authorization", token).Body.Bytes(), &backup)
	rebound := strings.Replace(host, "127.0.0.1", "evil.example", 1)
	for name, test := range map[string]struct {
		response *httptest.ResponseRecorder
		want     int
	}{
		"the token":           {send("POST", host, "/api/polls", "Authorization", token), http.StatusOK},
		"no token":            {send("POST", host, "/api/polls"), http.StatusUnauthorized},
		"a wrong token":       {send("GET", host, "/api/home", "Authorization", token+"A"), http.StatusUnauthorized},
		"a cookie":            {send("GET", host, "/api/home", "Cookie", "token="+c.token), http.StatusUnauthorized},
		"a preflight":         {send("OPTIONS", host, "/api/home", "Origin", "https://evil.example"), http.StatusUnauthorized},
		"another port's page": {send("GET", host, backup, "Sec-Fetch-Site", "same-site"), http.StatusUnauthorized},
		"a rebound name":      {send("GET", rebound, "/api/home", "Authorization", token), http.StatusMisdirectedRequest},
		"a ticket":            {send("GET", host, backup), http.StatusOK},
		"no ticket":           {send("GET", host, "/files/backup"), http.StatusUnauthorized},
		"another's ticket":    {send("GET", host, strings.Replace(backup, "backup", "a/voters/links", 1)), http.StatusUnauthorized},
		"a widened ticket":    {send("GET", host, strings.Replace(backup, "&", "&selection=all&", 1)), http.StatusUnauthorized},
		"an old ticket":       {send("GET", host, caller{secret: c.token}.ticket("/files/backup", url.Values{}, time.Now().Add(-time.Second))), http.StatusUnauthorized},
	} {
		if test.response.Code != test.want || test.response.Header().Get("Access-Control-Allow-Origin") != "" {
			t.Errorf("%s gets %d, not %d, with %v", name, test.response.Code, test.want, test.response.Header())
		}
	}
	page := send("GET", host, "/")
	policy := page.Header().Get("Content-Security-Policy")
	if !strings.Contains(policy, "frame-ancestors 'none'") || !strings.Contains(policy, "connect-src 'self'") || strings.Contains(page.Body.String(), c.token) {
		t.Errorf("the page has the token, or its policy is too wide: %s", policy)
	}
	if polls, _ := desk.List(); len(polls) != 1 || !strings.HasPrefix(host, "127.0.0.1:") {
		t.Errorf("it has %d polls, and listens at %s", len(polls), host)
	}
}
