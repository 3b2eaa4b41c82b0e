package check

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// traffic checks that the lab itself did its part. An idle run breaks no promise.
func (j *judge) traffic() {
	powerCuts := map[string]int{} // by host; each excuses one history
	for _, fault := range j.history.Faults {
		for _, host := range fault.Hosts {
			if fault.Do.EndsProcess() {
				powerCuts[host]++
			}
		}
	}
	for _, part := range j.history.Unfinished {
		if powerCuts[part]--; powerCuts[part] < 0 {
			j.violate(FairRun, "the history of %s was cut short", part)
		}
	}
	for _, trouble := range j.history.Troubles {
		j.violate(FairRun, "at %.2f s: %s", trouble.At, trouble.What)
	}
	began, owed, tardy := 0, map[plan.Kind]int{}, map[plan.Kind]int{}
	for _, p := range j.Polls {
		if p.Record == nil {
			continue
		}
		began++
		j.allWereSent(p)
		for _, cast := range p.Casts {
			if cast.Scheduled <= p.Closes-owedAfter {
				owed[cast.Kind]++
				if cast.Start()-cast.Scheduled > owedAfter {
					tardy[cast.Kind]++
				}
			}
		}
	}
	if began == 0 {
		j.violate(FairRun, "too little traffic: no poll began")
	}
	// Each has its own allowance, so that punctual changes excuse no late first ballots.
	for _, kind := range []plan.Kind{plan.Valid, plan.Change} {
		if tardy[kind] > owed[kind]/100 {
			j.violate(FairRun, "too little traffic: the lab sent %d of %d %s ballots over %v s late", tardy[kind], owed[kind], kind, owedAfter)
		}
	}
}

// No timer is exact, so the lab may begin a few of the last voters after their close: this many, or one in so many.
const fewBegunLate, oneBegunLateIn = 100, 1000

// begunInTime checks that the lab's own lateness hid no loss. Nothing is owed to a voter whom it began after the close.
func (j *judge) begunInTime() {
	var voters, late int
	for _, p := range j.Polls {
		var spared offenders
		for _, cast := range p.Casts {
			if cast.Kind != plan.Valid || cast.Scheduled >= p.Closes { // a change waits for the network's receipt of its parent
				continue
			}
			if voters++; cast.Start() < p.Closes {
				continue
			}
			if late++; cast.Scheduled <= j.owedUntil(p) {
				spared.add("voters who were due in time for a receipt, and whom the lab began after the close", cast.Serial)
			}
		}
		j.violateAll(p, FairRun, &spared)
	}
	if late > max(fewBegunLate, voters/oneBegunLateIn) {
		j.violate(FairRun, "too little traffic: the lab began %d of %d voters after their close", late, voters)
	}
}

func (j *judge) allWereSent(p *Poll) {
	sent := map[int]bool{}
	for _, cast := range p.Casts {
		if sent[cast.Number] {
			j.violateIn(p, FairRun, "has submission %d twice: the histories overlap", cast.Number)
			return
		}
		sent[cast.Number] = true
	}
	if p.Record.Keyed == nil {
		return
	}
	// Voters need no more than the key, but faults can hide it from them until the close.
	visible := intersection(j.quorum, j.someGateway).within(Span{*p.Record.Keyed, p.Closes})
	if len(sent) != p.SubmissionCount() && (p.Opened != nil || visible >= owedAfter) {
		j.violateIn(p, FairRun, "had too little traffic: %d of %d submissions were sent", len(sent), p.SubmissionCount())
	}
}

// Strike is a planned fault and what became of it.
type Strike struct {
	*plan.Strike
	// Fault joins what every machine logged of it. It is nil if none did.
	Fault *history.Fault
	// Missed says why the strike did not land, and is empty if it did.
	Missed string
}

// strikes checks that the timed faults landed.
func (j *judge) strikes() {
	logged := map[string]*history.Fault{}
	for _, fault := range j.history.Faults {
		switch joined := logged[fault.ID]; {
		case joined == nil || len(joined.Nodes) == 0:
			logged[fault.ID] = &fault
		case fault.ID != "" && len(fault.Nodes) > 0:
			joined.Nodes = slices.Concat(joined.Nodes, fault.Nodes)
			joined.Due, joined.From = max(joined.Due, fault.Due), max(joined.From, fault.From)
		}
	}
	for _, planned := range j.plan.Strikes {
		s := Strike{Strike: planned, Fault: logged[planned.ID]}
		s.Missed = j.whyMissed(s)
		j.Strikes = append(j.Strikes, s)
		// A workload may let a repeat run on past its polls. That is no fault of the run.
		spare := s.Repeat > 0 && (s.Expected >= j.plan.LastClose() || s.Target.OfPoll() && s.Expected >= j.Polls[s.TargetPoll()].Closes)
		if s.Missed != "" && s.Timed() && !spare {
			j.violate(FairRun, "fault %s (%s at %v s) did not land: %s", s.ID, s.Strike, s.Expected, s.Missed)
		}
	}
}

func (j *judge) whyMissed(s Strike) string {
	fault := s.Fault
	switch want := s.Size(j.plan.Workload.Network); {
	case fault == nil:
		return "it was never delivered"
	case len(fault.Nodes) == 0 && fault.Missed != "":
		return fault.Missed
	case distinct(fault.Nodes) != want:
		return fmt.Sprintf("it struck %d nodes, not %d", distinct(fault.Nodes), want)
	case fault.From > fault.Due+punctual:
		return fmt.Sprintf("it came %.2f s late", fault.From-fault.Due)
	case s.Target.OfPoll():
		if missed := missedMembers(s, j.Polls[s.TargetPoll()]); missed != "" {
			return missed
		}
	case !slices.ContainsFunc(j.Polls, func(p *Poll) bool { return p.openAt(fault.From) }):
		return "every poll had ended"
	}
	if s.On != nil && s.Repeat == 0 && s.Target != workload.Combiner && fault.From > j.Polls[s.On.Poll].endOf(s.On.Stage) {
		return fmt.Sprintf("poll %d had left the %s stage", s.On.Poll, s.On.Stage)
	}
	return ""
}

func missedMembers(s Strike, p *Poll) string {
	switch {
	case !p.openAt(s.Fault.From):
		return "the poll had ended"
	case p.Record == nil || slices.ContainsFunc(s.Fault.Nodes, func(node string) bool { return !slices.Contains(p.Record.Committee, node) }):
		return "it struck nodes that are not on the committee"
	case s.Target == workload.Combiner && (len(p.Record.Shares) == 0 || p.Record.Shares[0].Member != s.Fault.Nodes[0]):
		return "it struck a member that was not first in line"
	case s.Target == workload.Combiner && s.Do != workload.Slow && p.Record.Publisher == s.Fault.Nodes[0] && !p.openAt(spanOf(*s.Fault).To):
		return "the combiner had already sent its result"
	}
	return ""
}

// openAt reports whether the poll had yet to end.
func (p *Poll) openAt(t float64) bool {
	return p.Record == nil || p.Record.Ended == nil || t <= *p.Record.Ended+tolerance
}

func (p *Poll) endOf(stage workload.Stage) float64 {
	switch r := p.Record; {
	case r == nil:
	case stage == workload.KeyGen && r.Keyed != nil:
		return *r.Keyed
	case stage == workload.Voting:
		return p.Closes
	case r.Ended != nil:
		return *r.Ended
	}
	return forever
}
