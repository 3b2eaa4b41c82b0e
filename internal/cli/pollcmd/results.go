package pollcmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func ResultsCommand() *cobra.Command {
	var wait, withoutProofs, asCSV, asHTML, asBLT bool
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
		ValidArgsFunction: command.CompletePolls,
	}
	// Saves asking again. Off, because a poll may be open for weeks. Turn it on near the close, or in a script.
	// Not measured, and no journal entry.
	cmd.Flags().BoolVar(&wait, "wait", false, "wait for the poll to end")
	// Gives a result while the poll's boxes are down. Off, because the figures are then only the signed log's word. Turn it
	// on if they cannot wait. See journal/bugs/results-and-receipts-could-not-be-read.md.
	cmd.Flags().BoolVar(&withoutProofs, "without-proofs", false, "take the signed log's word for the figures, as when the keepers' ballot boxes are down")
	cmd.MarkFlagsMutuallyExclusive("wait", "without-proofs")
	// These give a file for a spreadsheet or a printer. Off, because a terminal wants text. Turn one on to save
	// the result. Not measured, and no journal entry.
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV")
	cmd.Flags().BoolVar(&asHTML, "html", false, "print a report, as HTML for printing")
	cmd.Flags().BoolVar(&asBLT, "blt", false, `print the ballots of a transferable vote, for "quorumglass count" or another program`)
	cmd.MarkFlagsMutuallyExclusive("blt", "csv")
	cmd.MarkFlagsMutuallyExclusive("blt", "html")
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		c, err := s.Connect()
		if err != nil {
			return err
		}
		id, err := s.FindPoll(ctx, c, args[0])
		if err != nil {
			return err
		}
		var result *observing.Result
		if withoutProofs {
			result, err = readWithoutProofs(ctx, s, c, id)
		} else {
			result, err = ReadResult(ctx, s, c, id, wait)
		}
		if err != nil {
			return err
		}
		if asHTML {
			return resultview.WriteReport(s.Out, result)
		}
		v := resultview.New(result)
		if asBLT {
			return printBLT(v, s, result)
		}
		if asCSV {
			WarnBesideFile(v, s)
			return v.WriteCSV(s.Out)
		}
		v.Locked = result.Private
		return s.Print(v)
	})
}

// ReadResult also opens a locked one, with its organiser's key.
func ReadResult(ctx context.Context, s *command.Session, c *client.Client, id uint64, wait bool) (*observing.Result, error) {
	return readWithKey(s, c, func(reader *observing.Client) (*observing.Result, error) {
		return fetchResult(ctx, s, reader, id, wait)
	})
}

func readWithoutProofs(ctx context.Context, s *command.Session, c *client.Client, id uint64) (*observing.Result, error) {
	ctx, cancel := s.LimitStall(ctx)
	defer cancel()
	return readWithKey(s, c, func(reader *observing.Client) (*observing.Result, error) { return reader.ResultWithoutProofs(ctx, id) })
}

func fetchResult(ctx context.Context, s *command.Session, reader *observing.Client, id uint64, wait bool) (*observing.Result, error) {
	if wait {
		reader.OnProofsAway = func(away observing.ProofsAwayError) { s.Warn("%s; waiting for them", away.Sentence()) }
		observer := reader.NewObserver(id)
		defer observer.Close()
		return observer.Await(ctx, id)
	}
	ctx, cancel := s.LimitStall(ctx)
	defer cancel()
	result, err := reader.ResultUnlessAway(ctx, reader.Key, id)
	if api.ReasonOf(err) == api.Reason_REASON_TOO_EARLY {
		err = command.WithHint(err, "add --wait to wait for it")
	}
	return result, err
}

// WarnBesideFile says on standard error what the text would have said of how far to trust the figures.
func WarnBesideFile(v resultview.Result, s *command.Session) {
	signers := "members " + resultview.MemberNumbers(v.Signers)
	if v.Boxed {
		signers = "the keepers' boxes"
	}
	s.Warn(`the ballots were taken on the word of %s; "quorumglass audit %d" checks them`, signers, v.Poll)
	if v.Unproved {
		s.Warn("the proofs have outlived the network's retention, or were waived, so these figures are only the signed log's word")
	}
	if note := v.PaperNote(); note != "" {
		fmt.Fprintln(s.Notes, note)
	}
	if v.QuorumMet != nil && !*v.QuorumMet {
		fmt.Fprintln(s.Notes, strings.TrimSpace(v.QuorumNote()))
	}
	v.WriteShutOut(s.Notes)
}

// printBLT also says what such a file has no room for.
func printBLT(v resultview.Result, s *command.Session, result *observing.Result) error {
	if err := resultview.WriteBLT(s.Out, result); errors.Is(err, resultview.ErrNoBallots) {
		return command.Usagef("%w", err)
	} else if err != nil {
		return err
	}
	WarnBesideFile(v, s)
	if slices.ContainsFunc(v.Questions, func(q resultview.QuestionResult) bool { return q.Stages != nil && q.ByLot }) {
		s.Warn("a tie was broken by lot; to count as the poll did, give --lot %x", result.Job.GetDrawn().GetBeacon().GetSignature())
	}
	return nil
}
