// Package electioncmd has the commands that treat an election's contests as one. Each does to every contest what a poll's command does.
package electioncmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/pollcmd"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/organiser/plan"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func Command() *cobra.Command {
	cmd := command.Group("election", "Run several contests on one roll, with one link for each member", append(pollcmd.ElectionCommands(),
		showCommand(), extendCommand(), closeCommand(), cancelCommand(), strikeCommand(), paperCommand(), resultsCommand(), releaseCommand(), exportCommand(), auditCommand(), certificateCommand())...)
	cmd.Long = cmd.Short + ".\n\nAn ELECTION is named by the number of any of its polls."
	return cmd
}

// A run is one command on an election that it has found.
type run struct {
	*command.Session
	client *client.Client
	*election.Election
}

func find(ctx context.Context, s *command.Session, number string) (r run, err error) {
	id, err := command.ParsePoll(number)
	if err != nil {
		return r, err
	}
	r.Session = s
	if r.client, err = s.Connect(); err != nil {
		return r, err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	switch r.Election, err = election.Find(ctx, r.client, id); {
	case command.Is[election.NoElectionError](err):
		return r, command.UsageError{Err: err}
	case api.ReasonOf(err) == api.Reason_REASON_GONE:
		return r, command.WithHint(err, `after a poll's retention, only archives say which election it was part of; name a contest that ended later, if any did, or give each to "quorumglass results"`)
	case api.ReasonOf(err) == api.Reason_REASON_NOT_FOUND:
		return r, command.WithHint(err, "name an election by the number of one of its polls, and not by its roll's")
	}
	return r, err
}

func onElection(cmd *cobra.Command, do func(context.Context, run) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = cobra.ExactArgs(1), command.CompletePolls
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		r, err := find(ctx, s, args[0])
		if err != nil {
			return err
		}
		return do(ctx, r)
	})
}

func showCommand() *cobra.Command {
	return onElection(&cobra.Command{Use: "show ELECTION", Short: "Show each contest's stage and turnout"}, func(_ context.Context, r run) error {
		return r.Print(resultview.NewElection(r.Election))
	})
}

// steer prints the election as it is afterwards, even if only some contests were changed.
func (r run) steer(ctx context.Context, change func(context.Context, *organising.Client, ed25519.PrivateKey) error) error {
	key, err := r.Key()
	if err != nil {
		return err
	}
	ctx, cancel := r.Limit(ctx)
	defer cancel()
	failure := change(ctx, organising.New(r.client), key)
	return cmp.Or(command.HintIfUnanswered(failure, "run this command again"), r.Print(resultview.NewElection(r.Election)))
}

func extendCommand() *cobra.Command {
	var closes string
	cmd := &cobra.Command{
		Use:   "extend ELECTION",
		Short: "Keep all the open contests open for longer",
		Long: `Move the close of every open contest to one later time, or of none if that is past
the latest close of any. If it fails halfway, run it again. With a date and time that
moves no close twice; a time from now is a little later at each run.`,
		Example: `  quorumglass election extend 8 --closes "2030-05-02 18:00"`,
	}
	cmd.Flags().StringVar(&closes, "closes", "", "the new close: a `time` from now such as 90m, or a date and time")
	cmd.MarkFlagRequired("closes")
	return onElection(cmd, func(ctx context.Context, r run) error {
		then, err := plan.ParseTime(closes, time.Now())
		if err != nil {
			return command.UsageError{Err: err}
		}
		return r.steer(ctx, func(ctx context.Context, c *organising.Client, key ed25519.PrivateKey) error {
			return r.Extend(ctx, c, key, then)
		})
	})
}

func closeCommand() *cobra.Command {
	return onElection(&cobra.Command{
		Use:   "close ELECTION",
		Short: "Close all the contests early",
		Long: `Close every open contest in about three seconds, or none if "poll close" would refuse
one of them. It is safe to run again.`,
		Example: `  quorumglass election close 8 && quorumglass election results 8 --wait`,
	}, func(ctx context.Context, r run) error {
		err := r.steer(ctx, r.CloseNow)
		if api.ReasonOf(err) == api.Reason_REASON_INVALID_JOB {
			return command.WithHint(err, `wait for the close, or end the other contests one by one with "quorumglass poll close"`)
		}
		return err
	})
}

func cancelCommand() *cobra.Command {
	return onElection(&cobra.Command{
		Use:   "cancel ELECTION",
		Short: "Cancel an election that has no ballot yet, and get back its fees, but not its charges",
	}, func(ctx context.Context, r run) error { return r.steer(ctx, r.Cancel) })
}
