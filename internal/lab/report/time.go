package report

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/lab/history"
)

// These are from journal/work-at-the-boxes.md: the round trips from a close to its checked tally, and
// the seconds of cryptography that each share needs, at its member, its boxes and an observer together.
const closeRoundTrips, shareSeconds = 8.5, 0.00125

// timelineRows is the most stretches into which a close is cut.
const timelineRows = 30

// Time is where a run's time went.
type Time struct {
	// Took is from the first close to the last checked tally.
	Took float64 `json:"took"`
	// Limit is the least that this hardware could need: the spread of the closes, their round trips, and their
	// cryptography shared among all cores. AsBuilt has in place of the last the busy time of the fullest role.
	Limit   float64 `json:"limit"`
	AsBuilt float64 `json:"limit_as_built"`
	Counted string  `json:"counted"`
	Phases  []Phase `json:"phases"`
	// Stretches run until nine tenths of the keys, the receipts and the tallies. Timeline cuts up the closes.
	Stretches []Stretch `json:"stretches"`
	Timeline  []Stretch `json:"timeline"`
	// Last are the tenth of the polls that waited longest for their tallies.
	Last Traits `json:"last_tenth"`
	Rest Traits `json:"the_rest"`
}

func (r *Report) divideTime() {
	t, courses := &r.Time, coursesOf(r.judgement)
	f := fleetOf(r.history, courses)
	t.Phases = r.phasesOf(courses)
	var requests, keys, sendings, receipts, closes, tallies []float64
	for _, p := range r.judgement.Polls {
		if p.Opened != nil {
			requests, keys = append(requests, p.Requested), append(keys, p.Opened.At)
		}
		for _, cast := range p.Acknowledged {
			sendings, receipts = append(sendings, cast.Start()), append(receipts, cast.Answered)
		}
	}
	shares := 0
	for _, c := range courses {
		closes, tallies, shares = append(closes, c.Closes), append(tallies, c.Tally.At), shares+c.Group.Threshold
	}
	untilMost := func(name string, begins, ends []float64) {
		if len(begins) > 0 {
			t.Stretches = append(t.Stretches, f.stretch(name, slices.Min(begins), finishOf(ends).Most))
		}
	}
	untilMost("keys", requests, keys)
	untilMost("receipts", sendings, receipts)
	untilMost("tallies", closes, tallies)
	if len(courses) == 0 {
		return
	}
	from, to := slices.Min(closes), slices.Max(tallies)
	t.Took = round(to - from)
	t.countLimit(f.stretch("", from, to), slices.Max(closes)-from, r.history.Run.Workload.Network.RoundTripMs/1000, shares)
	each := math.Ceil(2*(to-from)/timelineRows) / 2
	for at := from; at < to; at += each {
		t.Timeline = append(t.Timeline, f.stretch("", at, at+each))
	}
	most := len(courses) * 9 / 10
	t.Rest, t.Last = r.traitsOf(courses[:most]), r.traitsOf(courses[most:])
}

func (t *Time) countLimit(whole Stretch, spread, roundTrip float64, shares int) {
	cores, fullest := 0, Role{}
	busy := func(role Role) float64 { return role.Computing + role.Sending }
	for _, role := range whole.Roles {
		if cores += role.Cores; busy(role) > busy(fullest) {
			fullest = role
		}
	}
	travel, proofs := closeRoundTrips*roundTrip, float64(shares)*shareSeconds/float64(max(1, cores))
	t.Limit, t.AsBuilt = round(max(spread, proofs)+travel), round(max(spread, busy(fullest)*t.Took)+travel)
	t.Counted = fmt.Sprintf("%v round trips (%.2f s), and the longer of the closes' spread (%.2f s) and %d shares at %v ms on %d cores (%.2f s); as built, the machines of %s were busy for %.2f s",
		closeRoundTrips, travel, spread, shares, 1000*shareSeconds, cores, proofs, fullest.Name, busy(fullest)*t.Took)
}

func (t Time) write(w io.Writer) {
	fmt.Fprintf(w, "\nFrom the first close to the last tally took %.2f s. The limit is %.2f s, or %.2f s as built:\n  %s.\n", t.Took, t.Limit, t.AsBuilt, t.Counted)
	fmt.Fprintln(w, "\nhalf, 90%, last\tof polls\tof shards\tof operators' machines")
	for _, p := range t.Phases {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", p.Name, p.Polls, p.Shards, p.Operators)
	}
	for _, s := range t.Stretches {
		fmt.Fprintf(w, "\nto 90%% of %s, %.1f to %.1f s\tcomputing\tsending\tdisk\twaiting\tstolen\tbusiest\tMbit/s\twaiting for %s\n", s.Name, s.From, s.To, strings.Join(steps[:], ", "))
		for _, r := range s.Roles {
			fmt.Fprintf(w, "%s: %d cores on %d\t%s\t%s %.0f%%\t%.0f\t%s\n", r.Name, r.Cores, r.Machines,
				joined("%.0f%%", 100, "\t", r.Computing, r.Sending, r.Disk, r.Waiting, r.Stolen), r.Busiest, 100*r.Busy, r.Mbit, joined("%.0f%%", 100, " ", r.WaitingFor[:]...))
		}
	}
	if len(t.Timeline) == 0 {
		return
	}
	kinds := append(slices.Clone(nodeKinds), history.Client)
	fmt.Fprintf(w, "\nfrom\tpolls awaiting %s\tcores of %s\tbusiest node\n", strings.Join(steps[:], "\t"), strings.Join(kinds, "\t"))
	for _, s := range t.Timeline {
		fmt.Fprintf(w, "%.1f", s.From)
		for _, polls := range s.Awaiting {
			fmt.Fprintf(w, "\t%d", polls)
		}
		for _, kind := range kinds {
			fmt.Fprintf(w, "\t%.1f", s.Cores[kind])
		}
		fmt.Fprintf(w, "\t%s\n", s.busiestNode())
	}
	fmt.Fprintf(w, "\nmeans of\t%s\tballots\tmembers\tmember struck\tbox struck\tcommonest\n", strings.Join(steps[:], "\t"))
	t.Rest.write(w, "the first 90%")
	t.Last.write(w, "the last 10%")
}

func (s Stretch) busiestNode() string {
	most := ""
	for _, name := range slices.Sorted(maps.Keys(s.Nodes)) {
		if s.Nodes[name] > s.Nodes[most] {
			most = name
		}
	}
	return fmt.Sprintf("%s %.1f", most, s.Nodes[most])
}

func (t Traits) write(w io.Writer, name string) {
	fmt.Fprintf(w, "%s\t%s\t%.0f\t%.1f\t%s\t%s\n", name, joined("%.2f", 1, "\t", t.Steps[:]...), t.Ballots, t.Committee, joined("%.0f%%", 100, "\t", t.MemberStruck, t.BoxStruck), t.Commonest)
}

func (f Finish) String() string {
	if f == (Finish{}) {
		return ""
	}
	return joined("%.2f", 1, ", ", f.Half, f.Most, f.Last)
}

func joined(format string, scale float64, between string, numbers ...float64) string {
	texts := make([]string, len(numbers))
	for i, n := range numbers {
		texts[i] = fmt.Sprintf(format, scale*n)
	}
	return strings.Join(texts, between)
}
