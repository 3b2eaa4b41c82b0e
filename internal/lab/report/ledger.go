package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const (
	growthSteps = 10
	// A replica is level once it has applied all that any had, levelWithin seconds before.
	levelWithin = 1.0
)

// Ledger is how the log grew, and how long replicas took to return.
type Ledger struct {
	Growth  []Growth `json:"growth"`
	Returns []Return `json:"returns"`
	// KeptPerPoll is the bytes by which the fullest replica's folder had grown at the end, for each poll. It leaves out any box inside.
	KeptPerPoll uint64 `json:"kept_per_poll"`
}

// Growth is the longest log, and the largest data folder, that a replica had had by some time.
type Growth struct {
	At     float64 `json:"at"`
	Leaves uint64  `json:"leaves"`
	Kept   uint64  `json:"kept"`
}

// Return is how many seconds after it was started again a replica was first seen to be open,
// and to be open and level with the others. Each is absent if the polls ended first.
type Return struct {
	Replica string          `json:"replica"`
	After   workload.Action `json:"after"`
	Started float64         `json:"started"`
	Open    *float64        `json:"open,omitempty"`
	Level   *float64        `json:"level,omitempty"`
}

func ledgerOf(h *history.History) (l Ledger) {
	if len(h.Replicas) == 0 {
		return l
	}
	looks := slices.SortedFunc(slices.Values(h.Replicas), func(a, b history.Replica) int { return cmp.Compare(a.At, b.At) })
	var most Growth
	for i, look := range looks {
		most = Growth{round(look.At), max(most.Leaves, look.Leaves), max(most.Kept, look.Kept)}
		if (i+1)*growthSteps/len(looks) > i*growthSteps/len(looks) {
			l.Growth = append(l.Growth, most)
		}
	}
	first, last := map[string]uint64{}, map[string]uint64{}
	for _, look := range looks {
		first[look.Name], last[look.Name] = cmp.Or(first[look.Name], look.Kept), look.Kept
	}
	for name, kept := range last {
		l.KeptPerPoll = max(l.KeptPerPoll, (kept-min(kept, first[name]))/uint64(max(1, len(h.Requests))))
	}
	for _, fault := range h.Faults {
		for _, node := range h.Run.Nodes {
			if node.Kind == history.Ledger && fault.Do.EndsProcess() && fault.To != nil && slices.Contains(fault.Nodes, node.Name) {
				l.Returns = append(l.Returns, returnOf(looks, Return{Replica: node.Name, After: fault.Do, Started: round(*fault.To)}))
			}
		}
	}
	slices.SortFunc(l.Returns, func(a, b Return) int { return cmp.Compare(a.Started, b.Started) })
	return l
}

func returnOf(looks []history.Replica, r Return) Return {
	var ahead uint64
	earlier := looks
	for _, look := range looks {
		for ; earlier[0].At < look.At-levelWithin; earlier = earlier[1:] {
			ahead = max(ahead, earlier[0].Revision)
		}
		if look.Name != r.Replica || look.At < r.Started || !look.Open {
			continue
		}
		took := round(look.At - r.Started)
		r.Open = cmp.Or(r.Open, &took)
		if look.Revision >= ahead {
			r.Level = &took
			break
		}
	}
	return r
}

func (l Ledger) write(w io.Writer) {
	if len(l.Growth) == 0 {
		return
	}
	last := l.Growth[len(l.Growth)-1]
	fmt.Fprintf(w, "ledger\t%d leaves; a replica kept at most %s\n", last.Leaves, size(last.Kept))
	after := func(seconds *float64) string {
		if seconds == nil {
			return "not before the polls ended"
		}
		return fmt.Sprintf("%.0f s later", *seconds)
	}
	for _, r := range l.Returns[:min(len(l.Returns), worstShown)] {
		fmt.Fprintf(w, "\t%s started at %.0f s after a %s: open %s, level %s\n", r.Replica, r.Started, r.After, after(r.Open), after(r.Level))
	}
}
