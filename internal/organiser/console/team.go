package console

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"html/template"
	"net/http"
	"slices"
	"strconv"

	"github.com/quorumglass/quorumglass/internal/organiser/actions"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

const entriesPerPage = 50

// teamRoutes are for roles, and for the log of what their holders did.
func (c *Console) teamRoutes() []route {
	return []route{
		reads(staff.Read, "/api/team", func(r call) (any, error) { return r.desk.Team() }),
		does(staff.Own, "PUT /api/team", loggedByTheDesk, taking(func(r call, to staff.Person) error { return r.desk.GiveRole(to) })),
		does(staff.Look, "POST /api/sign-out", "sign out", func(r call) (any, error) { return nil, r.desk.SignOut(callerOf(r.Request).secret) }),

		reads(staff.Read, "/api/log", readLog),
		reads(staff.Read, "/api/polls/{poll}/log", readLog),
		gives(staff.Read, "/files/log", logFile),
	}
}

// me is what the pages hide their controls by.
func (c *Console) me(r call) any {
	who := r.desk.By()
	return map[string]any{"name": who.Name, "role": who.Role, "rights": who.Role.Rights(), "shared": c.entrance != nil}
}

func readLog(r call) (any, error) {
	summary, err := r.desk.LogSummary(r.poll)
	if err != nil {
		return nil, err
	}
	page, _ := strconv.Atoi(r.FormValue("page"))
	first := max(0, min(page, summary.Entries)) * entriesPerPage
	found, err := r.desk.LogEntries(r.poll, r.FormValue("only") == "links", first, entriesPerPage+1)
	type shown struct {
		actions.Record
		Digest string `json:"digest"`
		Detail string `json:"detail,omitempty"`
	}
	entries := []shown{}
	for _, e := range found[:min(len(found), entriesPerPage)] {
		entries = append(entries, shown{e.Record, e.Digest, e.Detail})
	}
	return map[string]any{"summary": summary, "entries": entries, "first": first, "more": len(found) > entriesPerPage}, err
}

// logFile has a line of JSON for each entry, with the very text that its digest is of.
func logFile(w http.ResponseWriter, r call) error {
	all, err := r.desk.WholeLog()
	if err != nil {
		return err
	}
	saveAs(w, "quorumglass-log.jsonl")
	lines := json.NewEncoder(w)
	for e := range all {
		lines.Encode(e) // it fails only if the browser has gone
	}
	return nil
}

// logNotes are what a report and a certificate say of the log.
func logNotes(s actions.Summary) []plan.Term {
	links := fmt.Sprintf("%d shown, %d exported, %d replaced, %d sent elsewhere and %d added, on this roll. Backups saved: %d.",
		s.Shown, s.Exported, s.Replaced, s.SentElsewhere, s.Added, s.Backups)
	if s.Fault != "" {
		links = s.Fault + " Its counts cannot be relied on."
	}
	return []plan.Term{
		{Name: "Links", Text: links},
		{Name: "Log of actions", Text: fmt.Sprintf("%s, for %d entries from %s until now. Whoever has the console's file and key can get round it.", cmp.Or(s.Digest, "No digest"), s.Entries, s.Since())},
	}
}

var logSection = template.Must(template.New("").Parse(`<section id="log" style="overflow-wrap: anywhere"><h2>Who else could have had a link</h2>
<p>Whoever has a voter's link can vote with it. The organiser's console counts those that did not simply go to the addresses on the roll.</p>
{{range .}}<p><b>{{.Name}}:</b> {{.Text}}</p>{{end}}</section>
`))

// withLog ends a report with what the log says now.
func withLog(report []byte, r call) ([]byte, error) {
	summary, err := r.desk.LogSummary(r.poll)
	var section bytes.Buffer
	if err := cmp.Or(err, logSection.Execute(&section, logNotes(summary))); err != nil {
		return nil, err
	}
	end := bytes.LastIndex(report, []byte("</main>"))
	if end < 0 {
		end = len(report)
	}
	return slices.Concat(report[:end], section.Bytes(), report[end:]), nil
}
