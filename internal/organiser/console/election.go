package console

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/backup"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/web"
)

// electionRoutes are those that a poll lacks. For all else, an election takes a poll's.
func (c *Console) electionRoutes() []route {
	return []route{
		does(staff.Run, "POST /api/elections", "begin an election", func(r call) (any, error) { return r.desk.NewElection(c.blankElection()) }),
		does(staff.Run, "POST /api/polls/{poll}/elections", "begin an election", func(r call) (any, error) { return r.desk.NewElectionOn(r.poll, c.blankElection()) }),
		does(staff.Run, "POST /api/polls/{poll}/missing", "launch the missing contests", func(r call) (any, error) { return nil, r.desk.FinishLaunch(r.poll) }),
		reads(staff.Look, "/api/polls/{poll}/constituencies", func(r call) (any, error) { return r.desk.Constituencies(r.poll) }),
		reads(staff.Look, "/api/polls/{poll}/contests", func(r call) (any, error) { return r.desk.Contests(r.poll) }),
		reads(staff.Read, "/api/polls/{poll}/outcomes", outcomes),
		reads(staff.Look, "/api/polls/{poll}/contests/{place}/preview", func(r call) (any, error) {
			spec, _, err := r.desk.PreviewContest(r.poll, placeOf(r))
			return spec, err
		}),
		gives(staff.Look, "/files/{poll}/contests/{place}/preview", previewContest),
		gives(staff.Read, "/files/{poll}/archives", electionArchives),
		gives(staff.Read, "/files/{poll}/certificate", certificate),
	}
}

func (c *Console) blankElection() plan.Poll {
	draft := c.blankDraft()
	draft.Questions = nil
	return draft
}

func placeOf(r call) int {
	place, err := strconv.Atoi(r.PathValue("place"))
	if err != nil {
		return -1
	}
	return place
}

func previewContest(w http.ResponseWriter, r call) error {
	spec, details, err := r.desk.PreviewContest(r.poll, placeOf(r))
	if err == nil {
		web.ServePreview(w, r.Request, spec, details)
	}
	return err
}

func electionArchives(w http.ResponseWriter, r call) error {
	status, err := r.desk.Status(r.poll)
	if err != nil {
		return err
	}
	write, err := r.desk.ElectionArchives(r.poll)
	if err != nil {
		return err
	}
	saveAs(w, fmt.Sprintf("election-%d.zip", status.Number))
	return write(w)
}

func outcomes(r call) (any, error) {
	contests, err := r.desk.Contests(r.poll)
	if err != nil {
		return nil, err
	}
	return linesOf(r.desk, contests)
}

// linesOf gives no Outcome for a contest whose result is still to come.
func linesOf(d *organiser.Desk, contests []organiser.ContestStatus) ([]resultview.Certified, error) {
	lines := make([]resultview.Certified, len(contests))
	for i, contest := range contests {
		line := &lines[i]
		*line = resultview.Certified{Poll: contest.Number, Title: contest.Title, For: contest.For, Voters: uint32(contest.Voters), Ballots: uint32(contest.Voted)}
		switch {
		case contest.Number == 0:
			line.Outcome = []string{"No result. It was never launched."}
		case contest.Stage == organiser.Failed:
			line.Outcome = []string{"No result. " + contest.Failure}
			if contest.TakesPaper {
				line.Split = resultview.OnlineOnly
			}
		case contest.HasResult:
			saved, err := d.Result(contest.ID, resultview.CertifiedForm)
			if errors.Is(err, organiser.ErrListChanged) {
				line.Outcome = []string{"None until the paper count is signed again."}
				continue
			} else if err != nil {
				return nil, organiser.Problem("This result was saved before there were certificates. Save its archive, and give that to “quorumglass election certificate”.")
			}
			line.For = ""
			if err := json.Unmarshal(saved, line); err != nil {
				return nil, err
			}
		}
	}
	return lines, nil
}

func certificate(w http.ResponseWriter, r call) error {
	of, err := r.desk.Dossier(r.Context(), r.poll)
	if err != nil {
		return err
	}
	page := resultview.Certificate{
		Title: of.Title, Organiser: of.Plan.Organiser, Network: of.Network, Roll: of.Seal, Closed: of.Closed, Verdict: of.Archive.Audit, Finding: of.Archive.Finding,
	}
	if of.Paper != nil {
		page.Paper = resultview.CertifyPaper(of.PaperFile, of.Paper)
	}
	if page.Contests, err = linesOf(r.desk, of.Contests); err != nil {
		return err
	}
	for i, contest := range of.Contests {
		page.Contests[i].Archive = backup.SHA256(contest.Archive.Path)
		if !contest.HasResult || contest.Stage == organiser.Failed {
			continue
		}
		saved, err := r.desk.Result(contest.ID, "json")
		if err != nil {
			return err
		}
		if page.Contests[i].Schedule, err = resultview.ScheduleIn(saved); err != nil {
			return err
		}
	}
	log, err := r.desk.LogSummary(r.poll)
	if err != nil {
		return err
	}
	page.Notes = append(page.Notes, logNotes(log)...)
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	page.WriteText(w)
	return nil
}
