package console

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/web"
)

func (c *Console) fileRoutes() []route {
	return []route{
		gives(staff.Own, "/files/backup", c.backup),
		gives(staff.Look, "/files/{poll}/preview", c.preview),
		gives(staff.Read, "/files/{poll}/archive", c.archive),
		gives(staff.Read, "/files/{poll}/result/{ext}", c.resultFile),
		gives(staff.Read, "/files/{poll}/voters/list", votersFile("list")),
		gives(staff.Run, "/files/{poll}/voters/links", votersFile("links")),
		gives(staff.Run, "/files/{poll}/voters/letters", votersFile("letters")),
	}
}

// saveAs makes the browser save a file. The page's link may give it a better name.
func saveAs(w http.ResponseWriter, name string) {
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Disposition", fmt.Sprintf("attachment; filename=%q", name))
}

func (c *Console) preview(w http.ResponseWriter, r call) error {
	spec, err := r.desk.Preview(r.poll)
	if err != nil {
		return err
	}
	details, err := r.desk.Details(r.poll, spec)
	if err == nil {
		web.ServePreview(w, r.Request, spec, details)
	}
	return err
}

func (c *Console) archive(w http.ResponseWriter, r call) error {
	status, err := r.desk.Status(r.poll)
	if err != nil {
		return err
	}
	if status.Stage == organiser.Failed { // a reset can fail a poll whose archive was saved
		return organiser.Problem(status.Failure)
	}
	if !strings.HasSuffix(status.Archive.Path, ".zip") {
		return organiser.Problem("The archive has not been saved yet.")
	}
	if status.Resaving {
		return organiser.Problem("The archive is being saved again, with the release. Try again in a moment.")
	}
	if err := r.desk.CheckArchive(r.poll); err != nil {
		return err
	}
	saveAs(w, fmt.Sprintf("poll-%d.zip", status.Number))
	http.ServeFile(w, r.Request, status.Archive.Path)
	return nil
}

func (c *Console) resultFile(w http.ResponseWriter, r call) error {
	status, err := r.desk.Status(r.poll)
	if err != nil {
		return err
	}
	content, err := r.desk.Result(r.poll, r.PathValue("ext"))
	if err != nil {
		return err
	}
	if r.PathValue("ext") == "blt" {
		saveAs(w, fmt.Sprintf("poll-%d.blt", status.Number))
	}
	if r.PathValue("ext") == "csv" {
		saveAs(w, fmt.Sprintf("poll-%d-result.csv", status.Number))
		if !bytes.HasPrefix(content, []byte(organiser.ByteOrderMark)) { // version 2 saved every result without one
			io.WriteString(w, organiser.ByteOrderMark)
		}
	}
	if finding, isAudited := findings[status.Archive.Audit]; isAudited && r.PathValue("ext") == "html" {
		content = trustSection.ReplaceAllLiteral(content, []byte(finding))
	}
	if r.PathValue("ext") == "html" {
		if content, err = withLog(content, r); err != nil {
			return err
		}
	}
	_, err = w.Write(content)
	return err
}

// A report is saved with the result, before the audit. So it says what it takes on trust, and the audit's finding replaces that.
var (
	trustSection = regexp.MustCompile(`(?s)<section id="trust">.*?</section>`)
	findings     = map[audit.Verdict]string{
		audit.OK:     `<p>The organiser's computer has also audited the poll's archive, vote by encrypted vote, and found no fault. Whoever has the archive can do the same, with <code>quorumglass&nbsp;audit</code>.</p>`,
		audit.Faulty: `<p class="warning">The organiser's computer has audited the poll's archive, and found a fault. Do not rely on these figures.</p>`,
	}
)

func votersFile(as string) file {
	return func(w http.ResponseWriter, r call) error { return writeVoters(w, r, as) }
}

func writeVoters(w http.ResponseWriter, r call, as string) error {
	status, err := r.desk.Status(r.poll)
	if err != nil {
		return err
	}
	voters, err := r.desk.Voters(r.poll, r.FormValue("selection"), r.FormValue("search"))
	if err != nil {
		return err
	}
	if one := r.FormValue("voter"); one != "" {
		voters = slices.DeleteFunc(voters, func(v organiser.Voter) bool { return fmt.Sprint(v.ID) != one })
	}
	switch {
	case as == "list":
		saveAs(w, fmt.Sprintf("poll-%d-voters.csv", status.Number))
		return r.desk.WriteVoters(w, r.poll, voters)
	case status.Stage != organiser.Voting:
		return organiser.Problem("Links can be had only while the poll is open.")
	case as == "letters":
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		return r.desk.WriteLetters(w, r.poll, voters)
	}
	saveAs(w, fmt.Sprintf("poll-%d-links.csv", status.Number))
	return r.desk.WriteLinks(w, r.poll, voters)
}
