package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const violationsShown = 20

// WriteSummary writes the report for people.
func (r *Report) WriteSummary(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s, seed %d, %s profile, on %d cores, of which the host took %.1f%%\n\n", r.Name, r.Seed, r.Profile, r.Cores, 100*r.Steal)
	r.writeCounts(table)
	r.writeWaits(table)
	r.Crowd.write(table)
	if r.history.Run.Workload.Devices != nil {
		r.Crowd.writeWindows(table)
	}
	r.writeGateways(table)
	r.writeResources(table)
	r.Work.write(table)
	r.Time.write(table)
	r.writeVerdict(table)
	return table.Flush()
}

func (r *Report) writeCounts(w io.Writer) {
	fmt.Fprintf(w, "polls\t%d of %d complete; failed: %s; %d excused; %d waited for a threshold; %d cut short\n",
		r.Polls.Complete, r.Polls.Planned, tallied(r.Polls.Failed), r.Polls.Excused, r.Polls.WaitedForThreshold, r.Polls.CutShort)
	fmt.Fprintf(w, "\t%d warned and lost nobody; %d lost a timely voter and did not warn\n", r.Polls.WarnedInVain, r.Polls.LostUnwarned)
	fmt.Fprintf(w, "\t%.1f opened and %.1f tallied a second; a replica keeps %s for each\n", r.Polls.OpenedPerSecond, r.Polls.TalliedPerSecond, size(r.Ledger.KeptPerPoll))
	fmt.Fprintf(w, "ballots\t%d of %d acknowledged, in %d batches; refused: %s\n",
		r.Ballots.Acknowledged, r.Ballots.Valid, r.Ballots.Batches, tallied(r.Ballots.Refused))
	fmt.Fprintf(w, "\t%d lost, of which %d were owed, and the earliest began %.1f s early; %d counted after the close; %s each\n",
		r.Ballots.Lost, r.Ballots.LostOwed, r.Ballots.EarliestLost, r.Ballots.CountedAfterClose, size(uint64(r.Bytes.Ballot)))
	if r.Ballots.BegunLate > 0 {
		fmt.Fprintf(w, "\t%d more have no receipt, since the lab began them after their close; it says nothing of those\n", r.Ballots.BegunLate)
	}
	fmt.Fprintf(w, "faults\t%d of %d landed; %d more were not in the workload\n", r.Faults.Landed, r.Faults.Planned, r.Faults.Other)
	for _, missed := range r.Faults.Missed[:min(len(r.Faults.Missed), worstShown)] {
		fmt.Fprintf(w, "\tmissed %s\n", missed)
	}
	fmt.Fprintf(w, "audits\t%s, in %.1f s; the longest took %.1f s\n", tallied(r.Audits.Verdicts), r.Audits.Seconds, r.Audits.Longest)
	if r.Audits.Spared > 0 {
		fmt.Fprintf(w, "\tthose were drawn at random, and %d polls were not audited\n", r.Audits.Spared)
	}
	r.Ledger.write(w)
	fmt.Fprintln(w)
}

func (r *Report) writeWaits(w io.Writer) {
	fmt.Fprintln(w, "seconds\tp50\tp99\tmax")
	row := func(name string, wait Wait) {
		fmt.Fprintf(w, "%s\t%.3f\t%.3f\t%.3f\n", name, wait.P50, wait.P99, wait.Max)
	}
	row("tally wait", r.TallyWait)
	row("  to the seal", r.TallyStages.Seal)
	row("  to the total", r.TallyStages.Close)
	row("  to the first share", r.TallyStages.FirstShare)
	row("  to the threshold", r.TallyStages.Threshold)
	row("  to publishing", r.TallyStages.Publish)
	row("  to the observer's check", r.TallyStages.Verify)
	if r.Polls.WaitedForThreshold > 0 {
		row("tally wait, short of members", r.ThresholdWait)
	}
	row("open wait", r.OpenWait)
	row(fmt.Sprintf("  the busiest operator's %d polls", r.BusiestOperatorCommittees), r.BusiestOpenWait)
	row("receipt wait", r.ReceiptWait)
	row("  the lab's own lag", r.SendLag)
	if r.history.Run.Workload.Devices != nil {
		row("  to open the poll", r.Crowd.LookUpWait)
	}
	row("  outside the largest poll", r.Crowd.OthersWait)

	fmt.Fprintln(w, "\nworst polls\twait\tseal\ttotal\tshare\tthreshold\tpublish\tcheck\tmembers under faults")
	for _, t := range r.WorstPolls {
		fmt.Fprintf(w, "poll %d (job %d)\t%.3f\t%.3f\t%.3f\t%.3f\t%.3f\t%.3f\t%.3f\t%s\n",
			t.Poll, t.Job, t.Wait, t.Seal, t.Close, t.FirstShare, t.Threshold, t.Publish, t.Verify, strings.Join(t.Struck, ", "))
	}
}

func (r *Report) writeResources(w io.Writer) {
	fmt.Fprintf(w, "\nin %.0f s\tCPU s\tlargest PSS\tdata kept\tby the fullest\tdisk written\tall read\tall written\n", r.Seconds)
	for _, kind := range r.kinds() {
		k := r.Kinds[kind]
		fmt.Fprintf(w, "%s\t%.1f\t%.0f MB\t%s\t%s\t%s\t%s\t%s\n",
			kind, r.CPU[kind], r.PeakPSS[kind], size(r.Bytes.Kept[kind]), size(k.MostKept), size(k.Disk), size(k.Read), size(k.Written))
	}
	fmt.Fprintln(w, "\nall nodes\tCPU ms\tnetwork\tdisk written\tdata kept")
	row := func(name string, cost Cost) {
		fmt.Fprintf(w, "%s\t%.1f\t%s\t%s\t%s\n", name, cost.CPUMs, size(cost.Network), size(cost.Disk), size(cost.Kept))
	}
	row("in all", r.per(1))
	row("per poll", r.PerJob)
	row("per ballot", r.PerBallot)
}

func (r *Report) writeVerdict(w io.Writer) {
	if r.BusyHost {
		fmt.Fprintln(w, "\nThe host was busy, so this run says nothing of speed, deadlines or lost voters. Wrong answers still count.")
	}
	for _, sign := range r.LabLimits {
		fmt.Fprintf(w, "\nThe lab was a limit, so its rates and waits understate the network: %s.\n", sign)
	}
	for _, kind := range r.OverMemory {
		fmt.Fprintf(w, "\nA %s passed its documented memory.\n", kind)
	}
	if r.OK {
		fmt.Fprintln(w, "\nPASS: the history breaks no promise and no rule.")
		return
	}
	fmt.Fprintf(w, "\nFAIL: %d violations\n", len(r.Violations))
	for _, violation := range r.Violations[:min(len(r.Violations), violationsShown)] {
		fmt.Fprintf(w, "  %s\n", violation)
	}
	if more := len(r.Violations) - violationsShown; more > 0 {
		fmt.Fprintf(w, "  and %d more, which the report lists\n", more)
	}
}

func tallied[K ~string](counts map[K]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%d %s", counts[name], name))
	}
	return strings.Join(parts, ", ")
}

func size(bytes uint64) string {
	switch b := float64(bytes); {
	case b >= 1e9:
		return fmt.Sprintf("%.2f GB", b/1e9)
	case b >= 1e6:
		return fmt.Sprintf("%.1f MB", b/1e6)
	default:
		return fmt.Sprintf("%.0f KB", b/1e3)
	}
}
