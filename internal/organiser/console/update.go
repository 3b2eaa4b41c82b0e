package console

import (
	"io"
	"strconv"

	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/rollchange"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

func (c *Console) updateRoutes() []route {
	return []route{does(staff.Run, "POST /api/polls/{poll}/update", loggedByTheDesk, update)}
}

// update takes a later file of a standing roll's members. With no revision, it only says what that would change.
func update(r call) (any, error) {
	content, err := readRollFile(r)
	if err != nil {
		return nil, err
	}
	query := r.URL.Query()
	consent := rollchange.Consent{VotesMayShow: query.Get("votes_may_show") == "true", DifferentPeople: query.Get("different_people") == "true"}
	if !query.Has("revision") {
		return r.desk.PlanUpdate(r.ctx, r.poll, content, consent)
	}
	revision, err := strconv.ParseUint(query.Get("revision"), 10, 64)
	if err != nil {
		return nil, err
	}
	return nil, r.desk.Update(r.ctx, r.poll, content, consent, revision)
}

func readRollFile(r call) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(r.Body, maxRoll+1))
	if err != nil || len(content) > maxRoll {
		return nil, organiser.Problem("This file is too large. Save only the voters' sheet, as CSV.")
	}
	return content, nil
}
