package audit

import (
	"errors"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// checkPaper proves nothing of what the papers said.
func (e *examination) checkPaper(c *check, paper *api.Paper) {
	if e.turns == nil && (e.record.GetKeyed() != nil || e.complete()) {
		c.cannot("it rests on the rows of a full audit")
		return
	}
	contest, err := records.CheckPaper(e.record, paper, func(serial uint32) bool { return e.turns != nil && e.turns.Has(serial, 0) })
	if refusal, _ := errors.AsType[*api.Refusal](err); err != nil {
		c.find(WrongPaper, "%s", refusal.GetMessage())
		return
	}
	if contest == nil {
		c.show("none of the %d who are struck off voted online here, and no paper is added to this poll, which failed", len(paper.StruckOff))
		return
	}
	for _, voter := range records.StruckOffAtClose(paper, e.record.Id) {
		// Version 4.0 went by the election's first close, which one archive does not show unless there is no other.
		_, hadLeft := slices.BinarySearch(e.report.Vacant, voter.Serial)
		if e.roll.alwaysVacant[voter.Serial] || (hadLeft && len(paper.Contests) == 1) {
			c.find(WrongPaper, "voter number %d is struck off, and was no member's at the close", voter.Serial)
			return
		}
	}
	c.show("none of the %d who are struck off voted online here; the totals of the %d papers are the registrar's word", len(paper.StruckOff), contest.Ballots)
}
