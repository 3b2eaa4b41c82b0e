// Package judge holds a simulated run to the promises, whether it was of cores or of real nodes.
//
// Package check does most of that. It knows nothing of rolls, moved closes, changed votes or
// polls that fill up, so those are judged here, by the log, and then put in terms that it knows.
package judge

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
)

// A Run is all that was seen of one.
type Run struct {
	// History lacks its casts and its counted ballots, which [Run.Judge] adds.
	History *history.History
	Log     []Leaf
	// Jobs has the last record of each poll that began, by its index in the plan.
	Jobs  map[int]*api.Job
	Casts []Cast
	// Liar names the dishonest node, if there is one.
	Liar string

	violations []string
}

// A Leaf is one of the log's, with the rows that it took.
type Leaf struct {
	evidence.Event
	Rows []*api.Row
}

// Revokes reports whether the leaf replaces a pass.
func (l Leaf) Revokes(roll uint64, serial, generation uint32) bool {
	change := l.GetRollChanged()
	return change != nil && change.Roll == roll &&
		slices.ContainsFunc(change.Generations, func(g *api.Generation) bool { return g.Serial == serial && g.Generation > generation })
}

// A Cast is one of the plan's submissions, or else a change of one, or a ballot with a new pass.
type Cast struct {
	history.Cast
	Turn, Generation uint32
	Tickets          []Ticket
}

// A Ticket is a gateway's word of when it saw a ballot.
type Ticket struct {
	Gateway string
	TimeMs  int64
}

// Keep notes a ticket that has come now, and reports whether it is its gateway's first.
func (c *Cast) Keep(ticket Ticket, now float64) bool {
	try := c.Try(ticket.Gateway, now)
	if try.InLine != nil {
		return false
	}
	try.InLine, c.Tickets = &now, append(c.Tickets, ticket)
	return true
}

// A poll is one that began.
type poll struct {
	*Run
	*plan.Poll
	job   *api.Job
	rows  []*api.Row
	casts []*Cast
	// open has the leaves before its seal.
	open []Leaf
}

func (p *poll) violate(rule, format string, args ...any) {
	p.violations = append(p.violations, fmt.Sprintf("%s: poll %d ", rule, p.Index)+fmt.Sprintf(format, args...))
}

// Judge returns the checker's judgement, and every violation. Call it once.
func (r *Run) Judge() (*check.Judgement, []string) {
	played := r.History.Run.Workload
	for _, planned := range plan.New(played).Polls {
		p := &poll{Run: r, Poll: planned, job: r.Jobs[planned.Index]}
		if p.job == nil {
			continue
		}
		for i := range r.Casts {
			if r.Casts[i].Poll == p.Index {
				p.casts = append(p.casts, &r.Casts[i])
			}
		}
		if p.job.Spec().LatestCloseMs != 0 {
			p.takeLastClose()
			played.Polls[p.Index].Closes = workload.Range{p.Closes, p.Closes}
		}
		p.checkRows()
		p.checkAnswers()
		if p.job.Sealed != nil {
			p.checkSeal()
			p.checkWarning()
		}
	}
	r.History.Casts = r.firstBallots()
	r.showLeaves()
	judgement := check.History(r.History)
	for _, violation := range judgement.Violations {
		r.violations = append(r.violations, violation.String())
	}
	r.checkLaterBallots()
	return judgement, r.violations
}

// showLeaves gives the checker what only the log says of edition 5. That goes with the last balances.
func (r *Run) showLeaves() {
	last, clock := &r.History.Balances[len(r.History.Balances)-1], history.NewClock(r.History.Run.Start)
	for _, l := range r.Log {
		if history.IsOfLeaves(l.Event.Event) {
			last.Leaves.Add(l.Event.Event, clock)
		}
	}
}

// firstBallots returns the plan's submissions. One whose voter was counted with a new pass
// gives way to that ballot, and one that was changed has the answer of its last change.
func (r *Run) firstBallots() (casts []history.Cast) {
	for _, c := range r.Casts {
		if c.Turn > 0 || c.Generation > 0 {
			continue
		}
		cast, turn := c.Cast, uint32(0)
		for _, later := range r.Casts {
			switch {
			case later.Poll != c.Poll || later.Serial != c.Serial || later.Receipt == "":
			case later.Generation > 0 && later.Number == c.Number && c.Receipt == "":
				cast = later.Cast
				cast.Scheduled = cast.Sent
			case later.Turn > turn:
				cast.Answer, turn = later.Answer, later.Turn
			}
		}
		casts = append(casts, cast)
	}
	return casts
}

// checkLaterBallots holds changes, and ballots with new passes, to the rule on receipts. Each is shown as a voter of its own.
func (r *Run) checkLaterBallots() {
	later := *r.History
	later.Casts = nil
	for _, c := range r.Casts {
		if (c.Turn > 0 || c.Generation > 0) && c.Receipt == "" && c.Refusal != alreadyVoted {
			later.Casts = append(later.Casts, c.Cast)
		}
	}
	if later.Casts == nil {
		return
	}
	for _, violation := range check.History(&later).Violations {
		if violation.Rule == check.Receipts && strings.Contains(violation.What, "ballots that") {
			r.violations = append(r.violations, "changes and new passes: "+violation.What)
		}
	}
}
