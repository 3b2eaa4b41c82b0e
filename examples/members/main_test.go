package main

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func signIn(site http.Handler, name, password string) *httptest.ResponseRecorder {
	form := url.Values{"name": {name}, "password": {password}}
	request, response := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(form.Encode())), httptest.NewRecorder()
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	site.ServeHTTP(response, request)
	return response
}

func TestEachMemberVotesOnce(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()})
	must(t, err)
	defer c.Close()
	settings := config{genesis: network.GenesisPath, gateway: network.GatewayURLs()[0], members: "members.htpasswd"}
	settings.registrar = filepath.Join(t.TempDir(), "registrar.key")
	registrar, err := keyfile.Generate(settings.registrar)
	must(t, err)
	settings.poll, err = c.Request(t.Context(), network.Treasury, &api.JobSpec{
		Title:     "Lunch",
		Questions: []*api.Question{{Text: "Soup?", Options: []string{"no", "yes"}, Min: 1, Max: 1}},
		Committee: 3, Threshold: 2, Registrar: keyfile.Public(registrar), MaxVoters: 3, MaxWeight: 3, MinBallots: 2,
		ClosesMs: time.Now().Add(time.Hour).UnixMilli(), KeygenWindowMs: 60_000, DecryptWindowMs: 60_000,
	})
	must(t, err)
	poll, err := c.Open(t.Context(), settings.poll)
	must(t, err)
	site, err := open(t.Context(), settings)
	must(t, err)

	vote := func(name string) error {
		link := signIn(site, name, name+"-password").Header().Get("Location")
		pass, err := client.ParsePass(strings.TrimPrefix(link, settings.gateway+"/vote#"))
		must(t, err)
		ballot, err := poll.Make(pass, []client.Answer{{1}})
		must(t, err)
		_, err = c.Cast(t.Context(), ballot.Data)
		return err
	}
	must(t, vote("ada"))
	must(t, vote("ben"))
	if err := vote("ada"); api.ReasonOf(err) != api.Reason_REASON_ALREADY_VOTED {
		t.Errorf("signing in again gave a second vote: %v", err)
	}
	for _, name := range []string{"cleo", "nobody", ""} {
		if response := signIn(site, name, "ada-password"); response.Code != http.StatusForbidden || response.Header().Get("Location") != "" {
			t.Errorf("%q got in with another's password: status %d", name, response.Code)
		}
	}
	settings.registrar = network.TreasuryPath
	if _, err := open(t.Context(), settings); err == nil {
		t.Error("the site started with a key that is not the poll's registrar")
	}
}
