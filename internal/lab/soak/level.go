package soak

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

// ShortestSteady is the least steady time that shows anything: the nodes' slowest
// housekeeping comes round every five minutes, and each third must hold a round.
const ShortestSteady = 15 * time.Minute

// A quantity is something that a node could leak. Its limit is how much the node
// may keep of each poll that it served, and is well under the least that a poll
// could leak: one goroutine, one file, one key, one ballot's piece.
type quantity struct {
	name  string
	of    func(Reading) float64
	limit float64
}

var quantities = []quantity{
	{"live heap, bytes", func(r Reading) float64 { return r.Heap }, 4 << 10},
	{"goroutines", func(r Reading) float64 { return r.Goroutines }, 0.1},
	{"open files", func(r Reading) float64 { return r.Files }, 0.1},
	{disk, func(r Reading) float64 { return r.Disk }, 2 << 10},
}

const disk = "disk, bytes"

// ledgerKeeps is the limit for a replica's disk, which by design keeps each
// poll's record, key, total and log leaves for good. A poll's dealings and proofs,
// which must go, are several times as much in either profile.
var ledgerKeeps = map[string]float64{"toy": 100 << 10, "standard": 500 << 10}

// Level says how one quantity moved in one kind of node.
type Level struct {
	Kind, Quantity string
	// Processes lived through the steady time. Early and Late are the means of
	// their least readings in its second and last thirds.
	Processes   int
	Early, Late float64
	// PerPoll is the rise for each poll that one of them served meanwhile.
	PerPoll, Limit float64
}

// OK reports whether the quantity was seen to level off.
func (l Level) OK() bool { return l.Processes > 0 && l.PerPoll <= l.Limit }

// Steady returns how long the steady time of a soak is.
func (s Shape) Steady() time.Duration { return history.Duration((steadyTo - steadyFrom) * s.Seconds) }

// Levels tests for leaks in a soak that began at start. The first third of the
// steady time is left for caches to fill. Load comes and goes, but what has
// leaked stays, so it compares the floors of the other two thirds.
func (s Shape) Levels(start time.Time, readings []Reading) []Level {
	from, third := start.Add(history.Duration(steadyFrom*s.Seconds)), s.Steady()/3
	type process struct {
		node string
		pid  int
	}
	thirds := map[string]map[process]*[3][]Reading{}
	for _, r := range readings {
		if since := r.Time.Sub(from); since >= 0 && since < 3*third {
			if thirds[r.Kind] == nil {
				thirds[r.Kind] = map[process]*[3][]Reading{}
			}
			p := process{r.Node, r.Pid}
			if thirds[r.Kind][p] == nil {
				thirds[r.Kind][p] = new([3][]Reading)
			}
			thirds[r.Kind][p][since/third] = append(thirds[r.Kind][p][since/third], r)
		}
	}

	var levels []Level
	for _, kind := range []string{history.Ledger, history.Gateway, history.Operator} {
		served := float64(s.Polls) * third.Seconds() / s.Seconds * shareOfPolls(s.Workload(), kind)
		for _, q := range quantities {
			level := Level{Kind: kind, Quantity: q.name, Limit: q.limit}
			if kind == history.Ledger && q.name == disk {
				level.Limit = ledgerKeeps[s.Profile]
			}
			for _, t := range thirds[kind] {
				if len(t[0]) > 0 && len(t[1]) > 0 && len(t[2]) > len(t[1])/2 {
					level.Processes++
					level.Early += floor(t[1], q.of)
					level.Late += floor(t[2], q.of)
				}
			}
			level.Early /= float64(max(1, level.Processes))
			level.Late /= float64(max(1, level.Processes))
			level.PerPoll = (level.Late - level.Early) / served
			levels = append(levels, level)
		}
	}
	return levels
}

func floor(readings []Reading, of func(Reading) float64) float64 {
	least := math.Inf(1)
	for _, r := range readings {
		least = min(least, of(r))
	}
	return least
}

// shareOfPolls is the share of all polls that a mean node of a kind serves.
func shareOfPolls(w *workload.Workload, kind string) float64 {
	switch kind {
	case history.Gateway:
		return 1 / float64(w.Network.Gateways)
	case history.Operator:
		seats := 0
		for _, group := range w.Polls {
			seats += group.Count * group.Committee
		}
		return float64(seats) / float64(w.PollCount()*w.Network.Operators)
	}
	return 1
}

// WriteLevels writes the levels for people, and reports whether all are OK.
func WriteLevels(w io.Writer, levels []Level) bool {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\nfloor of\tin a\tprocesses\tearly\tlate\trise per poll\tlimit\t")
	for _, l := range levels {
		verdict := map[bool]string{true: "level", false: "RISES"}[l.OK()]
		if l.Processes == 0 {
			verdict = "NOT SEEN"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%.0f\t%.3f\t%v\t%s\n", l.Quantity, l.Kind, l.Processes, l.Early, l.Late, l.PerPoll, l.Limit, verdict)
	}
	return !slices.ContainsFunc(levels, func(l Level) bool { return !l.OK() })
}
