package check

import (
	"maps"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// liveness says who could have answered when, from the fault log alone. A node
// is live unless it is dead, paused, cut off or split: a slow node is live, and so is a
// restarted one from the moment that its process is started.
type liveness struct {
	faults map[string][]history.Fault // by node
	live   map[string]spans
	// troubled is when each gateway was under a fault of any kind.
	troubled map[string]spans

	// allowed is when each replica was live, and allowed to vote.
	allowed map[string]spans

	quorum      spans
	ledgerWhole spans // no fault on any replica
	someGateway spans

	// shards has the boxes that run apart, by shard.
	shards map[int][]string
}

func spanOf(fault history.Fault) Span {
	if fault.To == nil {
		return Span{fault.From, forever}
	}
	return Span{fault.From, *fault.To}
}

func newLiveness(h *history.History) *liveness {
	l := &liveness{faults: map[string][]history.Fault{}, live: map[string]spans{}, troubled: map[string]spans{}, shards: map[int][]string{}}
	for _, fault := range h.Faults {
		for _, node := range fault.Nodes {
			l.faults[node] = append(l.faults[node], fault)
		}
	}
	byKind := map[string][]string{}
	for _, node := range h.Run.Nodes {
		byKind[node.Kind] = append(byKind[node.Kind], node.Name)
		if node.Kind == history.Box {
			l.shards[node.Shard] = append(l.shards[node.Shard], node.Name)
		}
		l.live[node.Name] = l.struck(node.Name, func(do workload.Action) bool { return do != workload.Slow }).complement()
	}
	var ledgerFaults []spans
	for _, replica := range byKind[history.Ledger] {
		ledgerFaults = append(ledgerFaults, l.struck(replica, anyFault))
	}
	l.ledgerWhole = union(ledgerFaults...).complement()
	l.allowed = l.allowedOf(byKind[history.Ledger])
	l.quorum = atLeast(h.Run.Workload.Network.Quorum(), slices.Collect(maps.Values(l.allowed))...)
	for _, gateway := range byKind[history.Gateway] {
		blind := l.withoutPolls(gateway)
		l.live[gateway] = intersection(l.live[gateway], blind.complement())
		l.troubled[gateway] = union(l.struck(gateway, anyFault), blind)
	}
	l.someGateway = l.anyOf(1, byKind[history.Gateway])
	return l
}

func anyFault(workload.Action) bool { return true }

// withoutPolls returns when a gateway had restarted, and the ledger had had no
// quorum since. It knows no poll until then, and so is still under its fault.
func (l *liveness) withoutPolls(gateway string) spans {
	var blind spans
	for _, dead := range l.struck(gateway, workload.Action.EndsProcess) {
		blind = append(blind, Span{dead.To, l.quorum.next(dead.To)})
	}
	return union(blind)
}

// FirstGatewayStruck reports whether the gateway that a ballot went to first was
// under a fault between its sending and its answer.
func (l *liveness) FirstGatewayStruck(cast history.Cast) bool {
	return len(cast.Tries) > 0 && l.troubled[cast.Tries[0].Gateway].touches(Span{cast.Sent, cast.Answered})
}

// struck returns when a node was under a fault of the chosen kinds.
func (l *liveness) struck(node string, chosen func(workload.Action) bool) spans {
	var all spans
	for _, fault := range l.faults[node] {
		if chosen(fault.Do) {
			all = append(all, spanOf(fault))
		}
	}
	return union(all)
}

// anyOf returns when at least n of the nodes were live.
func (l *liveness) anyOf(n int, nodes []string) spans {
	sets := make([]spans, len(nodes))
	for i, node := range nodes {
		sets[i] = l.live[node]
	}
	return atLeast(n, sets...)
}

// gateTime is how long a replica may be excused for, once it could pass its recovery gate.
const gateTime = 1.0

// allowedOf returns when each replica was live and allowed to vote. A restarted replica is
// allowed again once it could reach all the others, or half of the replicas that are allowed: that is
// the ledger's documented recovery rule. It is taken to need no time for that, unless the
// next fault comes within gateTime, and says that it came too soon.
func (l *liveness) allowedOf(replicas []string) map[string]spans {
	moments := []float64{-forever}
	restarts, atGate := map[float64][]string{}, map[float64][]string{}
	answering := map[string]spans{}
	for _, replica := range replicas {
		answering[replica] = l.live[replica]
		for _, fault := range l.faults[replica] {
			moments = append(moments, fault.From, spanOf(fault).To)
			if fault.Do.EndsProcess() {
				restarts[fault.From] = append(restarts[fault.From], replica)
			}
			if fault.Answers {
				answering[replica] = union(answering[replica], spans{spanOf(fault)})
			}
			atGate[fault.From] = append(atGate[fault.From], fault.AtGate...)
		}
	}
	moments = slices.Compact(slices.Sorted(slices.Values(append(moments, forever))))

	// passed has the replicas that are through their gates, and since when.
	passed, allowed := map[string]float64{}, map[string]spans{}
	for i, now := range moments[:len(moments)-1] {
		maps.DeleteFunc(passed, func(replica string, _ float64) bool { return slices.Contains(restarts[now], replica) })
		isThrough := func(replica string) bool {
			since, ok := passed[replica]
			return ok && (now-since >= gateTime || !slices.Contains(atGate[now], replica))
		}
		canLead := func(replica string) bool { return isThrough(replica) && l.live[replica].contains(now) }
		inReach := slices.DeleteFunc(slices.Clone(replicas), func(replica string) bool { return !answering[replica].contains(now) })
		byMarker := count(inReach, isThrough) > len(replicas)/2 && slices.ContainsFunc(inReach, canLead)
		opens := len(inReach) == len(replicas) || byMarker || 2*count(inReach, isThrough) == len(replicas)
		for _, replica := range replicas {
			_, had := passed[replica]
			switch passes := opens && slices.Contains(inReach, replica); {
			case passes && !had:
				passed[replica] = now
			case !passes && !isThrough(replica):
				delete(passed, replica)
			}
			if _, has := passed[replica]; has && l.live[replica].contains(now) {
				allowed[replica] = union(allowed[replica], spans{{now, moments[i+1]}})
			}
		}
	}
	return allowed
}

// KeptAtGate returns the longest stretch of a replica's time at the gate in which it should have been voting.
func (l *liveness) KeptAtGate(replica string, shut Span) (longest float64) {
	for _, span := range intersection(l.allowed[replica], spans{shut}) {
		longest = max(longest, span.length())
	}
	return longest
}

// responsive reports whether the set holds enough of a window for an answer to
// be owed in it.
func responsive(set spans, window Span) bool {
	return set.within(window) >= min(owedAfter, window.length())-tolerance
}

// members counts those that owed an answer to a task, and those that could possibly
// have given one. One is owed after long enough from when the task could begin, or
// after the whole of its window.
func (l *liveness) members(committee []string, t task) (owed, possible int) {
	for _, member := range committee {
		inReach := intersection(l.live[member], t.quorum)
		longEnough := inReach.within(Span{t.begins, t.window.To}) >= owedAfter-tolerance
		if longEnough || inReach.within(t.window) >= t.window.length()-tolerance {
			owed++
		}
		if l.live[member].within(t.window) > 0 {
			possible++
		}
	}
	return owed, possible
}

func count[T any](items []T, chosen func(T) bool) (n int) {
	for _, item := range items {
		if chosen(item) {
			n++
		}
	}
	return n
}
