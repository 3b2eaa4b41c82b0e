package report

import (
	"fmt"
	"slices"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// The lab was the limit if it began a hundredth of its voters mostLag seconds late, or had its
// own cores labSaturated for more than longestSaturated samples while voters were waiting.
const mostLag, labSaturated, longestSaturated = 0.5, 0.9, 1

// documentedMB is each kind's memory in docs/limits.md. A gateway's is with a full queue.
var documentedMB = map[string]float64{history.Ledger: 2 << 30 / 1e6, history.Box: 2 << 30 / 1e6, history.Gateway: 4 << 30 / 1e6, history.Operator: 1 << 30 / 1e6}

// innerBoxMB is less than a box's, since only one of it and its replica checks dealings and shares.
const innerBoxMB = 1 << 30 / 1e6

func (r *Report) findLimits() {
	if r.SendLag.P99 > mostLag {
		r.LabLimits = append(r.LabLimits, fmt.Sprintf("one voter in a hundred began %.1f s late", r.SendLag.P99))
	}
	saturated := 0
	for _, s := range r.history.Samples {
		if s.LabBusy >= labSaturated && slices.ContainsFunc(r.history.Casts, func(c history.Cast) bool { return c.Start() < s.At && s.At-1 < c.Answered }) {
			saturated++
		}
	}
	if saturated > longestSaturated {
		r.LabLimits = append(r.LabLimits, fmt.Sprintf("its own cores were over %.0f%% busy for %d s", 100*labSaturated, saturated))
	}
	for _, kind := range nodeKinds {
		most := documentedMB[kind]
		if kind == history.Ledger && r.history.Run.Workload.Network.Shards == 0 {
			most += innerBoxMB
		}
		if r.PeakPSS[kind] > most {
			r.OverMemory = append(r.OverMemory, kind)
		}
	}
}
