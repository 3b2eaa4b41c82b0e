package audit

import (
	"errors"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkPaper proves nothing of what the papers said.
func (e *examination) checkPaper(c *check, paper *api.Paper) {
	if e.turns == nil {
		c.cannot("it rests on the rows of a full audit")
		return
	}
	contest, err := records.CheckPaper(e.record, paper, func(serial uint32) bool { return e.turns.Has(serial, 0) })
	if refusal, _ := errors.AsType[*api.Refusal](err); err != nil {
		c.find(WrongPaper, "%s", refusal.GetMessage())
		return
	}
	c.show("none of the %d who are struck off voted online here; the totals of the %d papers are the registrar's word", len(paper.StruckOff), contest.Ballots)
}
