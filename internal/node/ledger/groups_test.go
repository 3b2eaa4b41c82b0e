package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
)

func TestSmallGroupsAreNeverDecrypted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	c.register(3)
	p := c.request(altered(c.spec(time.Now().Add(votingTime)), func(s *api.JobSpec) {
		s.Breakdowns = []*api.Breakdown{{Name: "size", Groups: []string{"large", "middling", "small"}}}
		s.UsedBreakdowns, s.GroupMinimum, s.CellMinimum = []uint32{0}, 3, 3
	})).makeKey()
	cast := func(cell uint32, serials ...uint32) {
		rows := p.rows(serials...)
		for _, row := range rows {
			row.Cell = cell
		}
		c.cast(p, rows...)
	}
	cast(0, 0, 1, 2, 3)
	cast(1, 4, 5, 6)
	cast(2, 7)
	cast(2, 7, 8) // a ballot that is skipped must not lift its group to the minimum
	c.unchangedBy(func() { cast(3, 9) })
	c.seal(p)
	if sealed := p.job.Sealed; !slices.Equal(sealed.Withheld, []uint32{1, 2}) || !slices.Equal(sealed.Turnout.GroupWeights, []uint64{4, 3, 2}) {
		t.Fatalf("the groups weigh %v, and %v are withheld", sealed.Turnout.GroupWeights, sealed.Withheld)
	}
	p.sum()
	// A share answers for the sums that the boxes signed, and no others.
	shareOf := func(sums int) *api.SubmitRequest { return p.give(p.member(1).key, p.shareOf(1, p.totalOf(sums))) }
	c.refuseAll([]refusedWrite{
		{"a share of more sums", shareOf(4), api.Reason_REASON_BAD_PROOF},
	})
	c.accept(p.shareBy(1))
}
