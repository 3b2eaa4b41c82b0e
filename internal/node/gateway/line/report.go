package line

import (
	"slices"
	"time"
)

// Report says that voters are in line for a poll that has closed with no ballot counted,
// and that these members are too many for it to go on without them. It comes at most once.
type Report struct {
	Poll    uint64
	Members []int
}

func (Report) action() {}

// redial is how long a live member may take to notice that a gateway has restarted, and to open a new stream.
const redial = 3 * time.Second

// report names the members that have no stream, that have failed, or that have long owed an answer.
// A starved gateway may have such an answer, unread.
func (l *lane) report(now time.Time) {
	if !l.closed || l.waiting == 0 || l.released || l.reported || l.ended || l.room < l.MaxWeight {
		return
	}
	due := l.Closes.Add(l.SealsBy.Sub(l.Closes) / 2)
	if due.Before(l.redialledBy) {
		due = l.redialledBy
	}
	if now.Before(due) {
		l.wakeAt(now, due)
		return
	}
	var members []int
	for i, s := range l.committee.seats {
		owes := func(b *Batch) bool { return !b.asked[i].IsZero() && now.Sub(b.asked[i]) >= slow }
		if !s.connected || !s.failedAt.IsZero() || (!l.lines.starved && slices.ContainsFunc(l.batches, owes)) {
			members = append(members, i+1)
		}
	}
	if len(members) > l.Members-l.Threshold {
		l.reported = true
		l.lines.act(Report{l.ID, members})
	}
}
