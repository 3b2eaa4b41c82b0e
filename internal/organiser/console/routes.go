package console

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// routes is all that the console serves but its pages and its sign-in.
func (c *Console) routes() []route {
	return slices.Concat(
		c.settingsRoutes(),
		c.pollRoutes(),
		c.mailRoutes(),
		c.voterRoutes(),
		c.meetingRoutes(),
		c.electionRoutes(),
		c.paperRoutes(),
		c.proxyRoutes(),
		c.updateRoutes(),
		c.presentationRoutes(),
		c.fileRoutes(),
		c.teamRoutes(),
		c.attendanceRoutes(),
	)
}

// A route is made only by [reads], [does], [edits] or [gives]. So each names the right that it needs,
// and each that is not a GET is in the log. Neither an endpoint nor a file is an http.Handler.
type route struct {
	needs   staff.Right
	pattern string
	// serve writes nothing if it returns an error.
	serve func(http.ResponseWriter, call) error
}

// A call is one request of the page. It outlives the request, so that closing a tab cuts nothing short.
type call struct {
	*http.Request
	ctx  context.Context
	poll string
	// desk is in the caller's hands.
	desk *organiser.Desk
}

// An endpoint's value is sent as JSON, and its error as {"problem": sentences}.
type endpoint func(call) (any, error)

func (e endpoint) serve(w http.ResponseWriter, r call) error {
	value, err := e(r)
	if err == nil {
		w.Header().Set("Content-Type", "application/json")
		json.NewEncoder(w).Encode(value) // it fails only if the browser has gone
	}
	return err
}

// A file writes nothing before it knows that it can write all, unless the disk fails.
type file func(http.ResponseWriter, call) error

// reads is a GET, which changes nothing.
func reads(needs staff.Right, path string, e endpoint) route {
	return route{needs, "GET " + path, e.serve}
}

// gives is a download, a frame or a new tab, under /files/.
func gives(needs staff.Right, path string, f file) route { return route{needs, "GET " + path, f} }

// loggedByTheDesk is for an action whose own transaction writes its entry, as a change of a roll does.
const loggedByTheDesk = "-"

// does is an action, which is logged as [organiser.Desk.Attempt] does. What goes on from "asked to".
func does(needs staff.Right, pattern, what string, e endpoint) route {
	if what == loggedByTheDesk {
		return route{needs, pattern, e.serve}
	}
	return route{needs, pattern, func(w http.ResponseWriter, r call) error {
		return r.desk.Attempt(r.poll, what, "", func() error { return e.serve(w, r) })
	}}
}

// edits is [does] for a form that is saved as one types, so a run of them makes one entry. What begins with "edited".
func edits(needs staff.Right, pattern, what string, e endpoint) route {
	return route{needs, pattern, func(w http.ResponseWriter, r call) error {
		if err := r.desk.LogSitting(r.poll, what); err != nil {
			return err
		}
		return e.serve(w, r)
	}}
}

func isFile(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, "/files/") }

// mount is the one way from a request to a route.
func (c *Console) mount(mux *http.ServeMux, to route) {
	mux.HandleFunc(to.pattern, func(w http.ResponseWriter, r *http.Request) {
		who := callerOf(r)
		desk := c.desk.As(who.Person)
		if c.entrance != nil {
			desk = c.desk.AsSignedIn(who.Person, who.secret)
		}
		body := &watchedBody{ReadCloser: r.Body, connection: http.NewResponseController(w), check: desk.CheckSession}
		r.Body = body
		err := who.Need(to.needs)
		if err == nil {
			err = to.serve(w, call{r, context.WithoutCancel(r.Context()), r.PathValue("poll"), desk})
		}
		if err != nil {
			refuse(w, r, cmp.Or(body.refusal, err))
		}
	})
}

func refuse(w http.ResponseWriter, r *http.Request, err error) {
	status := http.StatusUnprocessableEntity
	if errors.Is(err, staff.ErrNotAllowed) {
		status = http.StatusForbidden
	} else if errors.Is(err, errChangedElsewhere) {
		status = http.StatusConflict
	}
	if isFile(r) {
		w.Header().Del("Content-Disposition")
		http.Error(w, organiser.Explain(err), status)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(map[string]string{"problem": organiser.Explain(err)}) // it fails only if the browser has gone
}
