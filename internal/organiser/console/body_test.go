package console

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// lateBody does something between a request's headers and its body.
type lateBody struct {
	io.Reader
	meanwhile func()
}

func (b lateBody) Read(into []byte) (int, error) {
	b.meanwhile()
	return b.Reader.Read(into)
}

func TestAChangeOfRoleHoldsForARequestThatHasBegun(t *testing.T) {
	c, desk, roll := sharedRoll(t)
	leaver := staff.Person{Name: "leaver", Role: staff.Owner}
	check(desk.GiveRole(staff.Person{Name: "stayer", Role: staff.Owner}))
	signIn := func() string {
		check(desk.GiveRole(leaver))
		return must(desk.SignIn(organiser.Visitor{Provider: "ours", Subject: leaver.Name, Email: leaver.Name}))
	}
	for _, role := range []staff.Role{"", staff.Scrutineer} {
		demote := func() { check(desk.GiveRole(staff.Person{Name: leaver.Name, Role: role})) }
		for path, body := range map[string]string{
			"/api/team":                      `{"name": "leaver", "role": "owner"}`,
			"/api/polls/" + roll + "/paused": "true", // which is logged before its body is read
		} {
			request, response := httptest.NewRequest("PUT", path, lateBody{strings.NewReader(body), demote}), httptest.NewRecorder()
			request.AddCookie(&http.Cookie{Name: sessionCookie, Value: signIn()})
			request.Header.Set("Authorization", "Bearer null")
			if c.handler().ServeHTTP(response, request); response.Code != http.StatusForbidden {
				t.Errorf("with the role %q, %s gives %d: %s", role, path, response.Code, response.Body)
			}
		}
		waiting := desk.AsSignedIn(leaver, signIn()) // for its turn at the roll, say
		demote()
		for _, err := range []error{waiting.Replace(t.Context(), roll, 0, "leaver@example.org"), waiting.GiveRole(leaver)} {
			if !errors.Is(err, staff.ErrNotAllowed) {
				t.Errorf("with the role %q, a request that has waited gives %v", role, err)
			}
		}
	}
	if must(desk.Status(roll)).Paused || must(desk.LogSummary(roll)).Replaced > 0 {
		t.Error("something was done")
	}
	check(desk.AsSignedIn(leaver, signIn()).GiveRole(staff.Person{Name: leaver.Name}))
}
