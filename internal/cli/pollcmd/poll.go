// Package pollcmd has the organiser's commands: rolls, polls, mail and results.
package pollcmd

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

func PollCommand() *cobra.Command {
	return command.Group("poll", "Create polls, invite their voters, and follow them",
		draftCommand(), previewCommand(), createCommand(), issueCommand(), inviteCommand(ofPoll), remindCommand(), authoriseMailCommand(), votersCommand(ofPoll), showCommand(), listCommand(), watchCommand(), notifyCommand(),
		extendCommand(), closeCommand(), cancelCommand(), releaseCommand())
}

func showCommand() *cobra.Command {
	return command.OnPoll(&cobra.Command{
		Use:   "show POLL",
		Short: "Show a poll's questions, stage, committee and fee",
	}, func(ctx context.Context, s *command.Session, c *client.Client, id uint64) error {
		job, err := c.Job(ctx, id)
		if err != nil {
			return err
		}
		v := newPollView(job)
		v.Questions = resultview.DescribeQuestions(job.Spec(), s.Details(ctx, c, job))
		if records.NeedsMembers(job) {
			if away, err := c.Away(ctx, job); err == nil {
				v.setAway(job, away)
			} else {
				s.Warn("it is not known which members are present: %v", err)
			}
		}
		return s.Print(v)
	})
}

func listCommand() *cobra.Command {
	filter := new(api.ListJobsRequest)
	var mine bool
	cmd := &cobra.Command{Use: "list", Short: "List polls, newest first", Args: cobra.NoArgs}
	// These shorten the list. Off, so that no poll is hidden unasked. Turn them on in a busy network. Not
	// measured, and no journal entry.
	cmd.Flags().BoolVar(&filter.OpenOnly, "open", false, "only polls that have not ended")
	cmd.Flags().BoolVar(&mine, "mine", false, "only polls that --key requested")
	cmd.Flags().BytesHexVar(&filter.Operator, "member", nil, "only polls with this `operator` on their committee")
	cmd.Flags().Uint32Var(&filter.Limit, "limit", 20, "at most this many; 0 for all")
	return command.Network(cmd, func(ctx context.Context, s *command.Session, c *client.Client, _ []string) (err error) {
		if mine {
			if filter.Requester, err = s.PublicKey(nil); err != nil {
				return err
			}
		}
		polls, err := command.ListPolls(ctx, c, filter)
		if err != nil {
			return err
		}
		if !s.JSON {
			s.Note(`This list is one gateway's word; "quorumglass poll show" proves a poll.`)
		}
		return s.Print(polls)
	})
}

func watchCommand() *cobra.Command {
	return command.User(&cobra.Command{
		Use:               "watch [POLL]",
		Short:             "Print a poll's progress until it ends, or that of all polls until Ctrl-C",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: command.CompletePolls,
	}, func(ctx context.Context, s *command.Session, args []string) error {
		c, err := s.Connect()
		if err != nil {
			return err
		}
		if len(args) == 0 {
			return watch(ctx, s, c)
		}
		id, err := s.FindPoll(ctx, c, args[0])
		if err != nil {
			return err
		}
		return watch(ctx, s, c, id)
	})
}

func watch(ctx context.Context, s *command.Session, c *client.Client, ids ...uint64) error {
	shown := shownProgress{}
	for job, err := range c.Follow(ctx, ids...) {
		if err != nil {
			return err
		}
		if !shown.isNews(job) {
			continue
		}
		if err := s.Print(progressView{time.Now().UTC(), resultview.Summarize(job), resultview.DescribeProgress(job)}); err != nil {
			return err
		}
		if len(ids) > 0 && job.GetStage() == api.Stage_STAGE_FAILED {
			return &client.FailedError{Job: job}
		}
	}
	return nil
}

// shownProgress has the last line shown of each open poll. A record also changes
// in ways that a line does not show, as with each anchor.
type shownProgress map[uint64]string

func (s shownProgress) isNews(job *api.Job) bool {
	line := job.GetStage().Name() + resultview.DescribeProgress(job)
	news := line != s[job.GetId()]
	if s[job.GetId()] = line; job.GetStage().Final() {
		delete(s, job.GetId())
	}
	return news
}

type progressView struct {
	Time time.Time `json:"time"`
	resultview.Summary
	Progress string `json:"progress"`
}

func (v progressView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "%s  poll %d  %-10s  %s\n", v.Time.Local().Format("15:04:05.000"), v.Poll, v.Stage, v.Progress)
}
