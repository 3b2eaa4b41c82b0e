package audit

import (
	"context"

	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A Declaration says who wins a question. Its fields are those of a Decision in package [github.com/quorumglass/quorumglass/client].
type Declaration = records.Declaration

// A Question is one of the poll's, as the audit has counted it again.
type Question struct {
	Text string `json:"text"`
	Declaration
}

// recount reports what the shares open, and who wins by it. The record names no winners, and has no counts if the poll is wide.
func (e *examination) recount(ctx context.Context, opened records.Opened) error {
	_, decisions, err := records.Decide(ctx, e.record, opened)
	if err != nil {
		return err
	}
	e.report.Counts = opened.Counts
	for i, q := range e.record.Spec().GetQuestions() {
		e.report.Questions = append(e.report.Questions, Question{q.Text, decisions[i].Declare(q.Options)})
	}
	return nil
}

// checkDetails holds the options' descriptions and links to the request.
func (e *examination) checkDetails(c *check) {
	spec := e.record.Spec()
	if data, ok := e.blob(c, detailsFile, spec.DetailsHash, BrokenRule); ok {
		if details, err := records.ParseDetails(spec, data); err != nil {
			c.find(BrokenRule, "%v", err)
		} else {
			e.report.Details = details
		}
	}
	c.show("the options' descriptions and links are those that the request names")
}
