package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func pollCommand() *cobra.Command {
	return group("poll", "Create polls, invite their voters, and follow them",
		draftCommand(), previewCommand(), createCommand(), issueCommand(), inviteCommand(ofPoll), remindCommand(), authoriseMailCommand(), votersCommand(ofPoll), showCommand(), listCommand(), watchCommand(), notifyCommand(),
		extendCommand(), closeCommand(), cancelCommand(), releaseCommand())
}

// pollCommandWith is networkCommand for a command whose one argument is a poll.
func pollCommandWith(cmd *cobra.Command, run func(ctx context.Context, s *session, c *client.Client, id uint64) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = cobra.ExactArgs(1), completePolls
	return networkCommand(cmd, func(ctx context.Context, s *session, c *client.Client, args []string) error {
		id, err := parsePoll(args[0])
		if err != nil {
			return err
		}
		return run(ctx, s, c, id)
	})
}

// completePolls offers the shell the newest polls, if a gateway answers promptly.
func completePolls(cmd *cobra.Command, args []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	const most = 20
	patience := 2 * time.Second
	if cmd.Flags().Changed("timeout") { // on the line being completed; the settings' is too long for a shell
		patience, _ = cmd.Flags().GetDuration("timeout")
	}
	var s session
	applySettings(cmd) // a bad setting is reported when the command runs
	s.genesisPath, _ = cmd.Flags().GetString("genesis")
	s.gateways, _ = cmd.Flags().GetStringSlice("gateway")
	c, err := s.connect()
	if err != nil || len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), patience)
	defer cancel()
	polls, _ := listPolls(ctx, c, &api.ListJobsRequest{Limit: most})
	var completions []cobra.Completion
	for _, p := range polls {
		completions = append(completions, cobra.CompletionWithDesc(fmt.Sprint(p.Poll), p.Title))
	}
	return completions, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
}

func showCommand() *cobra.Command {
	return pollCommandWith(&cobra.Command{
		Use:   "show POLL",
		Short: "Show a poll's questions, stage, committee and fee",
	}, func(ctx context.Context, s *session, c *client.Client, id uint64) error {
		job, err := c.Job(ctx, id)
		if err != nil {
			return err
		}
		v := newPollView(job)
		v.Questions = describeQuestions(job.Spec(), s.details(ctx, c, job))
		if records.NeedsMembers(job) {
			if away, err := c.Away(ctx, job); err == nil {
				v.setAway(job, away)
			} else {
				s.warn("it is not known which members are present: %v", err)
			}
		}
		return s.print(v)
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
	return networkCommand(cmd, func(ctx context.Context, s *session, c *client.Client, _ []string) (err error) {
		if mine {
			if filter.Requester, err = s.publicKey(nil); err != nil {
				return err
			}
		}
		polls, err := listPolls(ctx, c, filter)
		if err != nil {
			return err
		}
		if !s.json {
			s.note(`This list is one gateway's word; "quorumglass poll show" proves a poll.`)
		}
		return s.print(polls)
	})
}

type listView []summary

func listPolls(ctx context.Context, c *client.Client, filter *api.ListJobsRequest) (listView, error) {
	polls := listView{}
	for job, err := range c.Jobs(ctx, filter) {
		if err != nil {
			return nil, err
		}
		if polls = append(polls, summarize(job)); len(polls) == int(filter.GetLimit()) {
			break
		}
	}
	return polls, nil
}

func (polls listView) writeText(w io.Writer) {
	table(w, func(w io.Writer) {
		fmt.Fprintln(w, "POLL\tSTAGE\tBALLOTS\tCLOSES\tTITLE")
		for _, p := range polls {
			fmt.Fprintf(w, "%d\t%s\t%d/%d\t%s\t%s\n", p.Poll, p.state(), p.Ballots, p.Voters, localTime(p.Closes), p.Title)
		}
	})
}

func watchCommand() *cobra.Command {
	return userCommand(&cobra.Command{
		Use:               "watch [POLL]",
		Short:             "Print a poll's progress until it ends, or that of all polls until Ctrl-C",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: completePolls,
	}, func(ctx context.Context, s *session, args []string) error {
		c, err := s.connect()
		if err != nil {
			return err
		}
		if len(args) == 0 {
			return watch(ctx, s, c)
		}
		id, err := s.findPoll(ctx, c, args[0])
		if err != nil {
			return err
		}
		return watch(ctx, s, c, id)
	})
}

// findPoll makes sure, within the timeout, that a poll exists and can be
// reached, before a command settles down to wait for it without one.
func (s *session) findPoll(ctx context.Context, c *client.Client, text string) (uint64, error) {
	id, err := parsePoll(text)
	if err != nil {
		return 0, err
	}
	ctx, cancel := s.limit(ctx)
	defer cancel()
	_, err = c.AnyRecord(ctx, id)
	return id, err
}

func watch(ctx context.Context, s *session, c *client.Client, ids ...uint64) error {
	shown := shownProgress{}
	for job, err := range c.Follow(ctx, ids...) {
		if err != nil {
			return err
		}
		if !shown.isNews(job) {
			continue
		}
		if err := s.print(progressView{time.Now().UTC(), summarize(job), describeProgress(job)}); err != nil {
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
	line := job.GetStage().Name() + describeProgress(job)
	news := line != s[job.GetId()]
	if s[job.GetId()] = line; job.GetStage().Final() {
		delete(s, job.GetId())
	}
	return news
}

type progressView struct {
	Time time.Time `json:"time"`
	summary
	Progress string `json:"progress"`
}

func (v progressView) writeText(w io.Writer) {
	fmt.Fprintf(w, "%s  poll %d  %-10s  %s\n", v.Time.Local().Format("15:04:05.000"), v.Poll, v.Stage, v.Progress)
}

func describeProgress(job *api.Job) string {
	spec := job.Spec()
	switch job.GetStage() {
	case api.Stage_STAGE_DRAWING:
		return fmt.Sprintf("drawing a committee of %d", spec.GetCommittee())
	case api.Stage_STAGE_KEYGEN:
		return fmt.Sprintf("%d of %d dealings", len(job.GetDealings()), spec.GetThreshold())
	case api.Stage_STAGE_VOTING:
		voted := fmt.Sprintf("%d of %d have voted", job.GetTurnout().GetBallots(), job.Voters())
		if len(job.GetMoves()) > 0 {
			return voted + ", and the close is now " + localTime(ledgerTime(job.ClosesMs()))
		}
		return voted
	case api.Stage_STAGE_DECRYPTING, api.Stage_STAGE_PUBLISHING:
		return fmt.Sprintf("%d of %d shares", len(job.GetShares()), spec.GetThreshold())
	case api.Stage_STAGE_COMPLETE:
		wait := time.Duration(job.GetFinal().GetTimeMs()-job.ClosesMs()) * time.Millisecond
		return fmt.Sprintf("%s tallied, %v after the close", count(job.GetTurnout().GetBallots(), "ballot"), wait)
	}
	return job.GetFinal().GetFailure().Name()
}
