package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/organiser/vault"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(err error) { must(0, err) }

// sharedRoll returns a shared console that has an open standing roll.
func sharedRoll(t *testing.T) (c *Console, desk *organiser.Desk, roll string) {
	network := devnettest.Start(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	desk = must(organiser.Open(organiser.Config{Keys: vault.Keeper{Store: new(vault.Memory)}.Key, Path: filepath.Join(t.TempDir(), "desk.sqlite")}))
	t.Cleanup(func() { desk.Close() })
	gateway := network.GatewayURLs()[0]
	check(desk.Join(t.Context(), gateway, must(organiser.LookUp(t.Context(), gateway)).ID))
	check(must(client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()})).
		Transfer(t.Context(), network.Treasury, must(keyfile.ParsePublic(must(desk.Network()).Account)), 10_000))
	roll = must(desk.NewRoll(plan.Poll{Title: "Club", Committee: 3}))
	check(desk.Import(roll, "list.txt", []byte("ann@example.org\nbo@example.org\ncy@example.org")))
	check(desk.Launch(t.Context(), roll, 10_000))
	check(desk.AwaitOpening(t.Context(), roll))
	c = &Console{desk: desk.As(staff.Nobody), entrance: new(entrance)}
	c.SetPassphrase("for backups")
	return c, desk, roll
}

// TestEachRoleAgainstEachRoute states the roles apart from the routes, so that a slip in either shows.
func TestEachRoleAgainstEachRoute(t *testing.T) {
	vault.WorkFactor = 4
	c, desk, roll := sharedRoll(t)
	_, pass, _ := strings.Cut(must(desk.Link(roll, 0)), organising.VotePath)
	handler := c.handler()
	send := func(session, method, path string, headers ...string) *httptest.ResponseRecorder {
		request, response := httptest.NewRequest(method, path, strings.NewReader("{}")), httptest.NewRecorder()
		request.AddCookie(&http.Cookie{Name: sessionCookie, Value: session})
		request.Header.Set("Authorization", "Bearer null")
		for pair := range slices.Chunk(headers, 2) {
			request.Header.Set(pair[0], pair[1])
		}
		handler.ServeHTTP(response, request)
		return response
	}
	sessions := map[staff.Role]string{}
	signIn := func(role staff.Role) string {
		if must(desk.InSession(sessions[role])).Role == role { // as it is until the route that signs out
			return sessions[role]
		}
		name := strings.ReplaceAll(string(role), " ", "-")
		check(desk.GiveRole(staff.Person{Name: name, Role: role}))
		sessions[role] = must(desk.SignIn(organiser.Visitor{Provider: "ours", Subject: name, Email: name}))
		return sessions[role]
	}
	ticket := func(session, path string) (address string) {
		json.Unmarshal(send(session, "GET", "/api/ticket?file="+url.QueryEscape(strings.TrimPrefix(path, "/files/"))).Body.Bytes(), &address)
		return address
	}

	const ownersOnly = `/(backup|restore|passphrase|callback|join|look-up|mail/authorise)$|^PUT /api/(mail|team)$`
	const linksOrSecrets = ownersOnly + `|/(link|links|letters)$`
	mayCall := map[staff.Role]func(string) bool{
		staff.Deputy: func(route string) bool { return !matches(ownersOnly, route) },
		staff.HelpDesk: func(route string) bool {
			return matches(`^GET |/(resend|attendees|sign-out)$`, route) && !matches(linksOrSecrets+`|/(log|team|result|archive)\b`, route)
		},
		staff.Scrutineer: func(route string) bool { return matches(`^GET |/sign-out$`, route) && !matches(linksOrSecrets, route) },
	}
	var leaks int
	for _, to := range c.routes() {
		method, path, _ := strings.Cut(strings.ReplaceAll(to.pattern, "{poll}", roll), " ")
		path = regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "0") + "?voter=0&selection=all"
		if got := send("a guess", method, path).Code; got != http.StatusUnauthorized {
			t.Errorf("%s gives a stranger %d", to.pattern, got)
		}
		for role, may := range mayCall {
			if role == staff.Deputy && method != "GET" && may(to.pattern) {
				continue // which would change what the others are tried on
			}
			session, address := signIn(role), path
			if strings.HasPrefix(path, "/files/") {
				address = ticket(session, path)
			}
			got := send(session, method, address)
			hasLink := strings.Contains(got.Body.String(), pass)
			if hasLink {
				leaks++
			}
			if (got.Code != http.StatusForbidden && !may(to.pattern)) || got.Code == http.StatusUnauthorized || (hasLink && role != staff.Deputy) {
				t.Errorf("%s gives the %s %d: %.100s", to.pattern, role, got.Code, got.Body)
			}
		}
	}
	if log := must(desk.LogSummary(roll)); leaks < 2 || log.Shown+log.Exported < 1+leaks || log.Backups+log.Replaced+log.Added > 0 {
		t.Errorf("the deputy got a link %d times, and the log has %+v", leaks, log)
	}

	owner, scrutineer := signIn(staff.Owner), signIn(staff.Scrutineer)
	backup := ticket(owner, "/files/backup")
	for name, test := range map[string]struct {
		got  *httptest.ResponseRecorder
		want int
	}{
		"the owner's ticket":     {send(owner, "GET", backup), http.StatusOK},
		"that in other hands":    {send(scrutineer, "GET", backup), http.StatusUnauthorized},
		"that with no session":   {send("", "GET", backup), http.StatusUnauthorized},
		"no ticket":              {send(owner, "GET", "/files/backup"), http.StatusUnauthorized},
		"a form of another site": {send(owner, "POST", "/api/polls", "Authorization", ""), http.StatusUnauthorized},
		"a sister site":          {send(owner, "GET", "/api/home", "Sec-Fetch-Site", "same-site"), http.StatusUnauthorized},
		"the scrutineer's log":   {send(scrutineer, "GET", "/api/log"), http.StatusOK},
		"the scrutineer's roll":  {send(scrutineer, "GET", ticket(scrutineer, fmt.Sprintf("/files/%s/voters/list?selection=all", roll))), http.StatusOK},
	} {
		if test.got.Code != test.want {
			t.Errorf("%s gives %d, not %d", name, test.got.Code, test.want)
		}
	}
	if (staff.Person{Role: staff.Owner}).May(route{}.needs) {
		t.Error("a route that names no right can be called")
	}
}

func matches(pattern, text string) bool { return regexp.MustCompile(pattern).MatchString(text) }
