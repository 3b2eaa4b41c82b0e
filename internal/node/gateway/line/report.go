package line

import (
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/seal"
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

// A Contact tells whether a gateway has itself been within reach for long enough to say who is not.
// Its times are those of the machine's monotonic clock.
type Contact struct{ since, last time.Time }

// Answered notes a replica's answer to a heartbeat.
func (c *Contact) Answered(at time.Time) {
	if at.Sub(c.last) >= seal.LapseAfter {
		c.since = at
	}
	c.last = at
}

// Steady reports whether every live member has had the time to dial since the gateway started, or was last cut off.
func (c *Contact) Steady(at time.Time) bool {
	return at.Sub(c.last) < seal.LapseAfter && at.Sub(c.since) >= redial
}

// Adrift says whether the gateway's [Contact] is unsteady. No report is made meanwhile.
func (ls *Lines) Adrift(adrift bool) { ls.adrift = adrift }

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
	if l.lines.adrift && !now.Before(due) {
		due = now.Add(pause)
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
