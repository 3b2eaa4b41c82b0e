package lab

import (
	"context"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
)

// A ballotList gathers the ledger's own word of the ballots in a poll's sum.
type ballotList struct {
	history.Counted
	job  *api.Job
	plan *plan.Poll
}

func (l *ballotList) add(serial uint32, digest []byte, timeMs int64) {
	if timeMs >= l.job.ClosesMs() {
		l.AfterClose++
	}
	l.Serials, l.Ballots = append(l.Serials, l.plan.SerialOf(int(serial))), append(l.Ballots, history.Short(digest))
}

// listsEarly reports whether a poll's rows may be dropped before the run ends, and so are read as soon as it has ended.
// Otherwise that waits, so as not to load a network that is being measured.
func (p *player) listsEarly() bool {
	return p.network.Genesis.Retention() < history.Duration(p.plan.LastDeadline()+overtime+recovery)+auditWithin
}

func (p *player) listBallots(ctx context.Context, poll *plan.Poll) {
	list := &ballotList{history.Counted{Poll: poll.Index}, p.tracker.Job(poll.Index), poll}
	if err := p.readRows(ctx, list); err != nil {
		p.log.Troublef("listing the ballots of poll %d: %v", poll.Index, err)
		return
	}
	p.log.Add(history.Event{Counted: &list.Counted})
}

func (p *player) readRows(ctx context.Context, list *ballotList) error {
	var lastLeaf uint64
	for from, turn := uint64(0), list.Poll; ; turn++ {
		request := &api.ListRowsRequest{Job: list.job.GetId(), FromLeaf: from}
		page, err := askForPage(ctx, turn, p.direct.Present().ListRows, request)
		if err != nil {
			return err
		}
		rows, err := p.eras.Network().Rows(request, page)
		for _, row := range rows {
			list.add(row.GetSerial(), row.GetDigest(), row.Leaf.GetTimeMs())
			if list.job.Spec().GetChanges() > 0 {
				list.Turns = append(list.Turns, int(row.GetTurn()))
			}
			if leaf := row.Receipt.GetRow().GetLeaf(); leaf != lastLeaf {
				list.Batches, lastLeaf = list.Batches+1, leaf
			}
		}
		if from = page.GetNext(); from == 0 || err != nil {
			return err
		}
	}
}
