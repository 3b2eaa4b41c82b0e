package console

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// paperRoutes are for an election that takes paper, once it has ended.
func (c *Console) paperRoutes() []route {
	return []route{
		reads(staff.Read, "/api/polls/{poll}/paper", paperState),
		does(staff.Run, "PUT /api/polls/{poll}/paper/senders", loggedByTheDesk, c.overPaper(strikeOff)),
		does(staff.Run, "PUT /api/polls/{poll}/paper/count", loggedByTheDesk, c.overPaper(taking(func(r call, counts []organiser.PaperCount) error {
			return r.desk.AddPaper(r.ctx, r.poll, counts)
		}))),
		gives(staff.Read, "/files/{poll}/paper/senders", func(w http.ResponseWriter, r call) error {
			desk, err := r.desk.Paper(r.poll)
			if err != nil {
				return err
			}
			saveAs(w, "paper-senders.csv")
			return desk.WriteSenders(w)
		}),
		gives(staff.Read, "/files/{poll}/paper/return", func(w http.ResponseWriter, r call) error {
			file, _, err := r.desk.PaperReturn(r.poll)
			if err == nil {
				saveAs(w, election.PaperFile)
				_, err = w.Write(file)
			}
			return err
		}),
	}
}

// overPaper refuses a page that has not seen the latest list and count. It would undo a colleague's, or sign its totals for their list.
func (c *Console) overPaper(save endpoint) endpoint {
	return func(r call) (any, error) {
		c.paperSaver.mu.Lock()
		defer c.paperSaver.mu.Unlock()
		desk, err := r.desk.Paper(r.poll)
		if err != nil {
			return nil, err
		}
		stored, err := desk.Version()
		if err != nil {
			return nil, err
		}
		if r.isBehind(stored) {
			return nil, errChangedElsewhere
		}
		return save(r)
	}
}

// mostShown bounds the members and the problems that a page is sent.
const mostShown = 100

func paperState(r call) (any, error) {
	desk, err := r.desk.Paper(r.poll)
	if err != nil {
		return nil, err
	}
	version, unread := desk.Version() // first, so that a change meanwhile stops a save
	state, err := desk.State()
	all, allApart := len(state.SetAside), len(state.Apart)
	state.SetAside, state.Apart = state.SetAside[:min(all, mostShown)], state.Apart[:min(allApart, mostShown)]
	return struct {
		organiser.PaperState
		AllSetAside int    `json:"all_set_aside"`
		AllApart    int    `json:"all_apart"`
		Version     string `json:"version"`
	}{state, all, allApart, version}, cmp.Or(err, unread)
}

// strikeOff answers with the faults of the list, so that all can be mended at once.
func strikeOff(r call) (any, error) {
	list, err := readRollFile(r)
	if err != nil {
		return nil, err
	}
	desk, err := r.desk.Paper(r.poll)
	if err != nil {
		return nil, err
	}
	err = desk.StrikeOff(list)
	problems, isOfList := errors.AsType[roll.Problems](err)
	if !isOfList {
		return []string{}, err
	}
	var faults []string
	for i := range problems[:min(len(problems), mostShown)] {
		faults = append(faults, organiser.Explain(problems[i:]))
	}
	if len(problems) > mostShown {
		faults = append(faults, fmt.Sprintf("And %d more.", len(problems)-mostShown))
	}
	return faults, nil
}
