// Package sim runs a whole network on one goroutine, with simulated time, links,
// disks and processors. One seed decides everything, so a run can be replayed.
//
// The decisions are the product's own: the rules, the replica's core with raft, the cosigner, who a
// gateway awaits, its queue, the adding up, the members' seats and the voters' policy. What feeds them
// is written here. Proofs and most signatures are left out, but ciphertexts are added for real.
//
// Package whole plays the same schedules on real nodes, and package judge judges both. docs/simulation.md has more.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica/core"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// A Result is what came of a schedule. It passes if it has no violations.
type Result struct {
	Violations []string
	History    *history.History
	// Polls are as the checker saw them. There are none if the run was stopped.
	Polls []*check.Poll
	// Events counts the steps that were taken.
	Events int
	// Unavailable counts the calls and watches that a replica turned away for want of a quorum.
	Unavailable int
	// Overloaded counts the uploads that a gateway had no room for.
	Overloaded int
	// Log has every leaf.
	Log []judge.Leaf
}

// Run plays a schedule. If trace is not nil, it is told all that happens.
func Run(s *Schedule, trace io.Writer) (result Result) {
	w := newWorld(s, trace)
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case stopped:
			w.violate("%s", cause)
		default:
			w.violate("a panic at %.3f s: %v\n%s", w.seconds(), cause, debug.Stack())
		}
		result.Violations, result.History, result.Events = w.violations, &w.history, w.agenda.events
		result.Unavailable, result.Overloaded, result.Log = w.unavailable, w.overloaded, w.log
	}()
	w.switchOn()
	w.play()
	result.Polls = w.judge()
	return result
}

func newWorld(s *Schedule, trace io.Writer) *world {
	size := s.Workload.Network
	w := &world{
		Schedule: s, network: networkOf(size, s.LeastWindow), rand: rand.New(rand.NewPCG(s.Seed, 2)), trace: trace,
		replicas: make([]*replica, size.Ledgers), gateways: make([]*gateway, size.Gateways), members: make([]*member, size.Operators),
		commands: commands{forged: map[*rulespb.Command]bool{}},
		clock:    history.NewClock(bigBang),
	}
	// A replica's machine has its number.
	for i := range size.Ledgers {
		m := w.addMachine(history.Ledger, "replica", i, bootReplica)
		m.disk = new(disk)
		m.disk.restore(image{State: core.State{Vote: core.Vote{Term: 1}}})
	}
	for i := range size.Gateways {
		w.addMachine(history.Gateway, "gateway", i, bootGateway)
	}
	for i := range size.Operators {
		w.addMachine(history.Operator, "operator", i, bootMember)
	}
	for range max(size.Shards, 1) {
		w.boxes = append(w.boxes, make([]*box, size.Ledgers))
	}
	for i := range size.Shards * size.Ledgers {
		w.addMachine(history.Box, "box", i, bootBox)
	}
	return w
}

// switchOn starts the ledger and then all else, and sets the history's clock to zero.
func (w *world) switchOn() {
	const patience = 10 * time.Second
	trace := w.trace
	w.trace = nil
	w.setClocks()
	for _, m := range w.machines[:len(w.replicas)] {
		m.start()
	}
	if !w.runUntil(patience, func() bool { return !slices.ContainsFunc(w.replicas, func(r *replica) bool { return !r.serving() }) }) {
		w.stop("the ledger does not start")
	}
	for _, m := range w.machines[len(w.replicas):] {
		m.start()
	}
	if !w.runUntil(patience, func() bool { return !slices.ContainsFunc(w.gateways, func(g *gateway) bool { return g.log == nil }) }) {
		w.stop("the gateways do not start")
	}
	w.addMachine(history.Client, "public", 0, func(p *process) { w.public, w.organiser = p, newPool(p, false) }).start()
	w.clock, w.trace, w.unavailable = history.NewClock(w.time()), trace, 0
	w.beginHistory()
}

// play runs until all faults have healed and all is over, which must come about with nobody's help.
func (w *world) play() {
	w.begin()
	w.finish()
	if w.violations == nil && !slices.ContainsFunc(w.polls, func(p *poll) bool { return p.job != 0 }) {
		AddPolls(w.history.Run.Workload, w.seconds())
		w.planPolls()
		w.finish()
	}
}

func (w *world) finish() {
	patience := max(2*time.Minute, 2*time.Duration(w.Workload.Polls[0].Windows.Decrypt)*time.Second)
	if !w.runUntil(patience, func() bool { return w.unfinished() == "" }) {
		w.violate("after %v, %s", patience, w.unfinished())
	}
}

// begin plans the polls, the faults and the lie.
func (w *world) begin() {
	w.planPolls()
	for _, f := range w.Faults {
		w.planFault(f)
	}
	w.planLie()
}

// planPolls plans those of the history's workload that are new.
func (w *world) planPolls() {
	for _, planned := range plan.New(w.history.Run.Workload).Polls[len(w.polls):] {
		p := w.newPoll(planned)
		w.polls = append(w.polls, p)
		w.at(p.Requested, func() { w.request(w.organiser, p) })
	}
}

// unfinished names something that is not over yet.
func (w *world) unfinished() string {
	switch {
	case w.unhealed > 0:
		return "a fault has not healed"
	case slices.ContainsFunc(w.polls, func(p *poll) bool { return !p.ended && !p.refused }):
		return "a poll has not ended"
	case slices.ContainsFunc(w.polls, func(p *poll) bool { return p.unanswered > 0 }):
		return "a voter or a requester has no answer"
	}
	for _, r := range w.replicas {
		if !r.serving() || r.cosigned < uint64(len(w.log)) {
			return r.name + " has not caught up"
		}
	}
	for _, g := range w.gateways {
		if g.queue.Len()+g.core.Away()+len(g.visits) > 0 {
			return g.name + " still has ballots or voters"
		}
	}
	for _, m := range w.members {
		if slices.ContainsFunc(m.seats, func(s *seating) bool { return !s.core.Over() }) {
			return m.name + " still has a seat"
		}
	}
	return ""
}

// stopped is the panic that ends a run which cannot go on.
type stopped string

func (w *world) stop(format string, args ...any) { panic(stopped(fmt.Sprintf(format, args...))) }

func (w *world) violate(format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	w.tracef("judge", "VIOLATION: %s", what)
	w.violations = append(w.violations, what)
}
