package console

import (
	"io"

	"github.com/quorumglass/quorumglass/internal/organiser/picture"
	"github.com/quorumglass/quorumglass/internal/organiser/problem"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// presentationRoutes are for a poll's languages and pictures.
func (c *Console) presentationRoutes() []route {
	return []route{
		reads(staff.Run, "/api/polls/{poll}/texts", func(r call) (any, error) { return r.desk.Texts(r.poll) }),
		reads(staff.Run, "/api/polls/{poll}/messages", func(r call) (any, error) { return r.desk.Messages(r.poll) }),
		edits(staff.Run, "POST /api/picture", "chose a picture", shrinkPicture),
	}
}

// shrinkPicture stores nothing. The page puts its answer in a plan.
func shrinkPicture(r call) (any, error) {
	file, err := io.ReadAll(io.LimitReader(r.Body, picture.MaxFile+1))
	if err != nil {
		return nil, err
	}
	small, err := picture.Shrink(file)
	if err != nil {
		return nil, problem.Newf("This file cannot be used: %v.", err)
	}
	return small, nil
}
