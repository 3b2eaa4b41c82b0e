package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	counting "github.com/quorumglass/quorumglass/internal/count"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func resultsCommand() *cobra.Command {
	var wait, asCSV, asHTML, asBLT bool
	cmd := &cobra.Command{
		Use:   "results POLL",
		Short: "Check a poll's decryption, and print its result",
		Long: `Print a poll's result, having checked that it is in the signed log and is proved to
be the decryption of the total committed at the close. That total is taken on the
word of the signers that it names. To check it too, ballot by ballot, use
"quorumglass audit". Once the proofs have outlived the network's retention, it says
so, and checks only the log. A locked result needs its organiser's --key.`,
		Aliases:           []string{"result"},
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completePolls,
	}
	// Saves asking again. Off, because a poll may be open for weeks. Turn it on near the close, or in a script.
	// Not measured, and no journal entry.
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for the poll to end")
	// These give a file for a spreadsheet or a printer. Off, because a terminal wants text. Turn one on to save
	// the result. Not measured, and no journal entry.
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.Flags().BoolVar(&asHTML, "html", false, "print a report, as HTML for printing")
	cmd.Flags().BoolVar(&asBLT, "blt", false, `print the ballots of a transferable vote, for "quorumglass count" or another program`)
	cmd.MarkFlagsMutuallyExclusive("blt", "csv")
	cmd.MarkFlagsMutuallyExclusive("blt", "html")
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
		if locked, ok := errors.AsType[*client.LockedError](err); ok {
			result, err = openLocked(ctx, s, c, locked)
		}
		if err != nil {
			return err
		}
		if asHTML {
			return writeReport(s.out, result)
		}
		v := newResultView(result)
		if asBLT {
			return v.printBLT(s, result)
		}
		if asCSV {
			v.warnBesideFile(s)
			return v.writeCSV(s.out)
		}
		v.Locked = result.Private
		return s.print(v)
	})
}

func fetchResult(ctx context.Context, s *session, c *client.Client, id uint64, wait bool) (*client.Result, error) {
	if wait {
		observer := c.NewObserver()
		defer observer.Close()
		return observer.Await(ctx, id)
	}
	ctx, cancel := s.limitStall(ctx)
	defer cancel()
	result, err := c.Result(ctx, id)
	if api.ReasonOf(err) == api.Reason_REASON_TOO_EARLY {
		err = withHint(err, "add --wait to wait for it")
	}
	return result, err
}

type resultView struct {
	Poll      uint64            `json:"poll"`
	Title     string            `json:"title"`
	Voters    uint32            `json:"voters"`
	Ballots   uint32            `json:"ballots"`
	Weight    json.Number       `json:"weight"`
	Decimals  counting.Decimals `json:"weight_decimals,omitempty"`
	Quorum    json.Number       `json:"quorum,omitempty"`
	QuorumMet *bool             `json:"quorum_met,omitempty"`
	Questions []questionResult  `json:"questions"`
	Groups    []groupResult     `json:"groups,omitempty"`
	Trusted   []string          `json:"trusted"`
	Signers   []client.Signer   `json:"signers"`
	Moves     closeMoves        `json:"close_moves,omitempty"`
	// ShutOut is nil unless voters may have been shut out.
	ShutOut *client.ShutOut `json:"shut_out,omitempty"`
	Full    bool            `json:"full,omitempty"`
	// Unproved says that the proofs have outlived their retention.
	Unproved bool `json:"unproved,omitempty"`
	// Locked tells a script, which sees no warning, that the result is not public yet. The console's saved copy outlives that, and leaves it out.
	Locked bool `json:"locked,omitempty"`

	shares  int
	boxed   bool
	margins []string
}

func newResultView(result *client.Result) resultView {
	s := summarize(result.Job)
	v := resultView{Poll: s.Poll, Title: s.Title, Voters: s.Voters, Ballots: s.Ballots, Weight: s.Weight, shares: len(result.Job.GetShares())}
	v.Trusted, v.Signers, v.Unproved = result.Trusted, result.Signers, result.Unproved
	v.Full, v.boxed, v.Moves = client.WasFull(result.Job), result.Job.Boxed(), client.Moves(result.Job)
	if result.ShutOut.Possible() {
		v.ShutOut, v.margins = &result.ShutOut, marginsOf(result)
	}
	spec := result.Job.Spec()
	v.Decimals = counting.Decimals(spec.GetWeightDecimals())
	if spec.GetQuorum() > 0 {
		v.Quorum, v.QuorumMet = weighed(spec.Quorum, v.Decimals), new(records.QuorumMet(result.Job))
	}
	questions := newQuestionViews(spec)
	v.Questions = newQuestionResults(questions, result.Questions, result.Job.GetTurnout().GetWeight())
	for i, decision := range newDecisionViews(result.Job, result.Decisions) {
		v.Questions[i].decisionView = decision
	}
	for _, g := range result.Groups {
		v.Groups = append(v.Groups, groupResult{
			plain(g.Breakdown), plain(g.Name), g.Ballots, weighed(g.Weight, v.Decimals), g.Withheld, newQuestionResults(questions, g.Questions, g.Weight),
		})
	}
	return v
}

// weighing goes on from a number of ballots, if they do not weigh just that.
func weighing(ballots uint32, weight json.Number) string {
	if string(weight) == fmt.Sprint(ballots) {
		return ""
	}
	return ", weighing " + string(weight)
}

func (v resultView) quorumNote() string {
	switch {
	case v.QuorumMet == nil:
		return ""
	case *v.QuorumMet:
		return fmt.Sprintf(" The quorum of %s was met.", v.Quorum)
	}
	return fmt.Sprintf(" The quorum of %s was not met, so nothing is decided.", v.Quorum)
}

func (v resultView) writeQuestions(w io.Writer, questions []questionResult) {
	for _, q := range questions {
		fmt.Fprintln(w)
		if q.Text != v.Title {
			fmt.Fprintln(w, q.Text)
		}
		q.writeText(w)
	}
}

func (v resultView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d: %s\n", v.Poll, v.Title)
	v.writeQuestions(w, v.Questions)
	for _, g := range v.Groups {
		fmt.Fprintf(w, "\nGroup %s: %s%s", g.label(), count(g.Ballots, "ballot"), weighing(g.Ballots, g.Weight))
		if g.Withheld {
			fmt.Fprint(w, ". Withheld, so that no result covers only a few voters")
		}
		fmt.Fprintln(w, ".")
		v.writeQuestions(w, g.Questions)
	}
	fmt.Fprintf(w, "\n%d of %d voted (%.1f%%)", v.Ballots, v.Voters, 100*float64(v.Ballots)/float64(max(v.Voters, 1)))
	fmt.Fprintf(w, "%s.%s\n", weighing(v.Ballots, v.Weight), v.quorumNote())
	v.Moves.writeText(w)
	v.writeShutOut(w)
	if v.Unproved {
		fmt.Fprintln(w, "Checked: only that the signed log has these figures.")
		writeTrusted(w, v.Trusted)
		fmt.Fprintln(w, `To check those too, give "quorumglass audit" an archive of the poll.`)
		return
	}
	fmt.Fprintf(w, "Checked: the signed log has these figures, and %d proofs show them to be the decryption of its total.\n", v.shares)
	writeTrusted(w, v.Trusted)
	if v.boxed {
		fmt.Fprintln(w, "The keepers' boxes signed for the total.")
	}
	writeSigners(w, "These members signed for the ballots:", v.Signers)
	fmt.Fprintf(w, "To check those too: quorumglass audit %d\n", v.Poll)
}

// writeShutOut puts the margins beside the signs, so that a reader can tell whether the missing ballots could matter.
func (v resultView) writeShutOut(w io.Writer) {
	if v.Full {
		fmt.Fprintln(w, client.FullNote)
	}
	if v.ShutOut == nil {
		return
	}
	writeShutOut(w, *v.ShutOut)
	for _, sentence := range v.margins {
		fmt.Fprintln(w, sentence)
	}
}

// warnBesideFile says on standard error what the text would have said of how far to trust the figures.
func (v resultView) warnBesideFile(s *session) {
	signers := "members " + memberNumbers(v.Signers)
	if v.boxed {
		signers = "the keepers' boxes"
	}
	s.warn(`the ballots were taken on the word of %s; "quorumglass audit %d" checks them`, signers, v.Poll)
	if v.Unproved {
		s.warn("the proofs have outlived the network's retention, so these figures are only the signed log's word")
	}
	if v.QuorumMet != nil && !*v.QuorumMet {
		fmt.Fprintln(s.notes, strings.TrimSpace(v.quorumNote()))
	}
	v.writeShutOut(s.notes)
}
