package cli

import (
	"context"
	"encoding/csv"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
)

func resultsCommand() *cobra.Command {
	var wait, asCSV bool
	cmd := &cobra.Command{
		Use:   "results POLL",
		Short: "Check a poll's decryption, and print its result",
		Long: `Print a poll's result, having checked that it is in the signed log and is proved to
be the decryption of the total committed at the close. That total is taken on the
word of the members that it names. To check it too, ballot by ballot, use
"quorumglass audit".`,
		Aliases:           []string{"result"},
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completePolls,
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for the poll to end")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	return userCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		c, err := s.connect()
		if err != nil {
			return err
		}
		id, err := s.findPoll(ctx, c, args[0])
		if err != nil {
			return err
		}
		result, err := fetchResult(ctx, s, c, id, wait)
		if err != nil {
			return err
		}
		if asCSV {
			s.warn(`the ballots were taken on the word of members %s; "quorumglass audit %d" checks them`, memberNumbers(result.Signers), id)
			return newResultView(result).writeCSV(s.out)
		}
		return s.print(newResultView(result))
	})
}

func fetchResult(ctx context.Context, s *session, c *client.Client, id uint64, wait bool) (*client.Result, error) {
	if wait {
		observer := c.NewObserver()
		defer observer.Close()
		return observer.Await(ctx, id)
	}
	ctx, cancel := s.limit(ctx)
	defer cancel()
	result, err := c.Result(ctx, id)
	if api.ReasonOf(err) == api.Reason_REASON_TOO_EARLY {
		err = withHint(err, "add --wait to wait for it")
	}
	return result, err
}

type resultView struct {
	Poll      uint64           `json:"poll"`
	Title     string           `json:"title"`
	Voters    uint32           `json:"voters"`
	Ballots   uint32           `json:"ballots"`
	Weight    uint64           `json:"weight"`
	Questions []questionResult `json:"questions"`
	Trusted   []string         `json:"trusted"`
	Signers   []client.Signer  `json:"signers"`

	shares int
}

type questionResult struct {
	Text    string         `json:"text"`
	Score   uint32         `json:"score,omitempty"`
	Options []optionResult `json:"options"`
	// Blank is nil unless the question allows blank votes and the tally shows them.
	Blank *uint64 `json:"blank,omitempty"`
}

type optionResult struct {
	Option string `json:"option"`
	Total  uint64 `json:"total"`
	*scoreResult
}

type scoreResult struct {
	Mean   float64  `json:"mean"`
	Median float64  `json:"median"`
	Counts []uint64 `json:"counts"`
}

func newResultView(result *client.Result) resultView {
	s := summarize(result.Job)
	v := resultView{Poll: s.Poll, Title: s.Title, Voters: s.Voters, Ballots: s.Ballots, Weight: s.Weight, shares: len(result.Job.GetShares())}
	v.Trusted, v.Signers = result.Trusted, result.Signers
	for i, q := range newQuestionViews(result.Job.Spec()) {
		outcome := result.Questions[i]
		question := questionResult{Text: q.Text, Score: q.Score}
		for j, name := range q.Options {
			option := optionResult{Option: name, Total: uint64(outcome.Totals[j])}
			if q.Score > 0 {
				scores := outcome.Values[j]
				option.scoreResult = &scoreResult{scores.Mean, scores.Median, scores.Counts}
			}
			question.Options = append(question.Options, option)
		}
		if q.Min == 0 && q.Max == 1 {
			question.Blank = &outcome.Blank
		}
		v.Questions = append(v.Questions, question)
	}
	return v
}

// rows lists the options, and then the blank votes as if they were one.
func (q questionResult) rows() []optionResult {
	if q.Blank == nil {
		return q.Options
	}
	return append(q.Options[:len(q.Options):len(q.Options)], optionResult{Option: "(blank)", Total: *q.Blank})
}

func (v resultView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d: %s\n", v.Poll, v.Title)
	for _, q := range v.Questions {
		fmt.Fprintln(w)
		if q.Text != v.Title {
			fmt.Fprintln(w, q.Text)
		}
		table(w, func(w io.Writer) {
			for _, o := range q.rows() {
				if q.Score > 0 {
					fmt.Fprintf(w, "  %s\tmean %.2f\tmedian %g\ttotal %d\t%s\n", o.Option, o.Mean, o.Median, o.Total, bar(o.Mean, float64(q.Score)))
					continue
				}
				share := float64(o.Total) / float64(max(v.Weight, 1))
				fmt.Fprintf(w, "  %s\t%*d\t%5.1f%%\t%s\n", o.Option, len(fmt.Sprint(v.Weight)), o.Total, 100*share, bar(share, 1))
			}
		})
	}
	fmt.Fprintf(w, "\n%d of %d voted (%.1f%%)", v.Ballots, v.Voters, 100*float64(v.Ballots)/float64(max(v.Voters, 1)))
	if v.Weight != uint64(v.Ballots) {
		fmt.Fprintf(w, ", weighing %d", v.Weight)
	}
	fmt.Fprintf(w, ".\nChecked: the signed log has these figures, and %d proofs show them to be the decryption of its total.\n", v.shares)
	writeTrusted(w, v.Trusted)
	writeSigners(w, "These members signed for the ballots:", v.Signers)
	fmt.Fprintf(w, "To check those too: quorumglass audit %d\n", v.Poll)
}

func (v resultView) writeCSV(w io.Writer) error {
	rows := [][]string{{"question", "option", "total", "mean", "median"}}
	for _, q := range v.Questions {
		for _, o := range q.rows() {
			var mean, median string
			if q.Score > 0 {
				mean, median = fmt.Sprint(o.Mean), fmt.Sprint(o.Median)
			}
			rows = append(rows, []string{cell(q.Text), cell(o.Option), fmt.Sprint(o.Total), mean, median})
		}
	}
	return csv.NewWriter(w).WriteAll(rows)
}
