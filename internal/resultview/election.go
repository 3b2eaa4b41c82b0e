package resultview

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/organiser/roll"
)

// An ElectionName says which election some output is of.
type ElectionName struct {
	// Number is that of its first poll that is within its retention. Any other such names it as well.
	Number uint64 `json:"election"`
	Title  string `json:"title"`
	Roll   uint64 `json:"roll"`
	// Polls is in the ballot's order, with zero for a contest that has none.
	Polls []uint64 `json:"polls"`
}

func NameOf(e *election.Election) ElectionName {
	name := ElectionName{Title: display.Plain(e.Title), Roll: e.Roll, Polls: e.Polls()}
	for _, contest := range e.Contests {
		if !contest.Outlived {
			name.Number = cmp.Or(name.Number, contest.Job.GetId())
		}
	}
	return name
}

// An Election is how far each of its contests has come.
type Election struct {
	ElectionName
	Contests []Contest `json:"contests"`
}

// A Contest's voters are those who may vote in it.
type Contest struct {
	Summary
	For string `json:"for,omitempty"`
}

func NewElection(e *election.Election) Election {
	v := Election{ElectionName: NameOf(e)}
	for _, contest := range e.Contests {
		shown := Contest{Summary: Summary{Title: display.Plain(contest.Title), Stage: "NotLaunched", Weight: "0"}}
		if contest.Job != nil {
			shown = Contest{Summarize(contest.Job), plan.DescribeElectorate(contest.Job.Spec())}
		}
		v.Contests = append(v.Contests, shown)
	}
	return v
}

func (v Election) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Election %d: %s, on roll %d\n\n", v.Number, v.Title, v.Roll)
	display.Table(w, func(w io.Writer) {
		fmt.Fprintln(w, "POLL\tSTAGE\tBALLOTS\tCLOSES\tTITLE\tFOR")
		for _, c := range v.Contests {
			if c.Poll == 0 {
				fmt.Fprintf(w, "-\t%s\t-\t-\t%s\t-\n", c.Stage, c.Title)
			} else {
				fmt.Fprintf(w, "%d\t%s\t%d/%d\t%s\t%s\t%s\n", c.Poll, c.State(), c.Ballots, c.Voters, display.LocalTime(c.Closes), c.Title, c.For)
			}
		}
	})
}

// An ElectionResult has each contest's, or why it has none.
type ElectionResult struct {
	ElectionName
	Contests []ContestResult `json:"contests"`
}

type ContestResult struct {
	Poll  uint64 `json:"poll"`
	Title string `json:"title"`
	For   string `json:"for,omitempty"`
	*Result
	Error string `json:"error,omitempty"`
	// Why is the Error in words for any reader.
	Why string `json:"-"`

	proved *observing.Result
}

// NewElectionResult is given the results by place, and the error of [election.Each] for those that are nil.
func NewElectionResult(e *election.Election, results []*observing.Result, failure error) ElectionResult {
	v := ElectionResult{ElectionName: NameOf(e)}
	for i, shown := range NewElection(e).Contests {
		contest := ContestResult{Poll: shown.Poll, Title: shown.Title, For: shown.For, proved: results[i]}
		if err := election.At(failure, i); err != nil {
			contest.Error = display.Plain(err.Error())
			contest.Why = contest.Error
			if failed, ok := errors.AsType[*client.FailedError](err); ok {
				contest.Why = display.Plain(WhyNoResult(failed.Job) + failed.ShutOut().Clause())
			}
		} else {
			contest.Result = new(New(results[i]))
			contest.Locked = results[i].Private
		}
		v.Contests = append(v.Contests, contest)
	}
	return v
}

func (v ElectionResult) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Election %d: %s\n", v.Number, v.Title)
	for _, contest := range v.Contests {
		if fmt.Fprintf(w, "\n== %s (%s)\n\n", contest.Title, cmp.Or(contest.For, "not launched")); contest.Result == nil {
			fmt.Fprintf(w, "No result: %s.\n", contest.Why)
		} else {
			contest.Result.WriteText(w)
		}
	}
}

// WriteCSV gives a poll's columns, between three that say which contest a row is of and one with its voters. A contest with no result has one row.
func (v ElectionResult) WriteCSV(w io.Writer) error {
	var labels []string
	sheets := make([]resultSheet, len(v.Contests))
	for i, contest := range v.Contests {
		if contest.Result != nil {
			sheets[i] = contest.sheet()
		} else {
			cells := make([]string, len(csvHeader))
			cells[1] = "(no result)"
			sheets[i].rows = []resultRow{{cells: cells, labelled: map[string]string{}}}
			sheets[i].addColumn("warning", roll.EscapeFormula(contest.Why))
		}
		labels = append(labels, slices.DeleteFunc(slices.Clone(sheets[i].labels), func(label string) bool { return slices.Contains(labels, label) })...)
	}
	rows := [][]string{slices.Concat([]string{"poll", "contest", "for"}, csvHeadings(labels), []string{"contest's voters"})}
	for i, contest := range v.Contests {
		var voters string
		if contest.Result != nil {
			voters = fmt.Sprint(contest.Voters)
		}
		for _, cells := range sheets[i].cells(labels) {
			rows = append(rows, slices.Concat([]string{fmt.Sprint(contest.Poll), roll.EscapeFormula(contest.Title), roll.EscapeFormula(contest.For)}, cells, []string{voters}))
		}
	}
	return organiser.WriteCSV(w, rows)
}

// WriteReport has every contest's outcome on its first page, and then each one's own report.
func (v ElectionResult) WriteReport(w io.Writer) error {
	var contests []map[string]any
	for _, contest := range v.Contests {
		shown := map[string]any{"Contest": contest}
		if contest.Result != nil {
			shown["Report"] = reportOf(contest.proved)
		}
		contests = append(contests, shown)
	}
	return writeHTML(w, "election", map[string]any{"Election": v, "Contests": contests})
}
