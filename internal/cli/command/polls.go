package command

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/resultview"
)

// OnPoll is networkCommand for a command whose one argument is a poll.
func OnPoll(cmd *cobra.Command, run func(ctx context.Context, s *Session, c *client.Client, id uint64) error) *cobra.Command {
	cmd.Args, cmd.ValidArgsFunction = cobra.ExactArgs(1), CompletePolls
	return Network(cmd, func(ctx context.Context, s *Session, c *client.Client, args []string) error {
		id, err := ParsePoll(args[0])
		if err != nil {
			return err
		}
		return run(ctx, s, c, id)
	})
}

// CompletePolls offers the shell the newest polls, if a gateway answers promptly.
func CompletePolls(cmd *cobra.Command, args []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	const most = 20
	patience := 2 * time.Second
	if cmd.Flags().Changed("timeout") { // on the line being completed; the settings' is too long for a shell
		patience, _ = cmd.Flags().GetDuration("timeout")
	}
	var s Session
	ApplySettings(cmd) // a bad setting is reported when the command runs
	s.GenesisPath, _ = cmd.Flags().GetString("genesis")
	s.Gateways, _ = cmd.Flags().GetStringSlice("gateway")
	c, err := s.Connect()
	if err != nil || len(args) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), patience)
	defer cancel()
	polls, _ := ListPolls(ctx, c, &api.ListJobsRequest{Limit: most})
	var completions []cobra.Completion
	for _, p := range polls {
		completions = append(completions, cobra.CompletionWithDesc(fmt.Sprint(p.Poll), p.Title))
	}
	return completions, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
}

func ListPolls(ctx context.Context, c *client.Client, filter *api.ListJobsRequest) (resultview.List, error) {
	polls := resultview.List{}
	for job, err := range c.Jobs(ctx, filter) {
		if err != nil {
			return nil, err
		}
		if polls = append(polls, resultview.Summarize(job)); len(polls) == int(filter.GetLimit()) {
			break
		}
	}
	return polls, nil
}

// FindPoll makes sure, within the timeout, that a poll exists and can be
// reached, before a command settles down to wait for it without one.
func (s *Session) FindPoll(ctx context.Context, c *client.Client, text string) (uint64, error) {
	id, err := ParsePoll(text)
	if err != nil {
		return 0, err
	}
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	_, err = c.AnyRecord(ctx, id)
	return id, err
}

// Details fetches a poll's, or says why it cannot. The poll can be read without them.
func (s *Session) Details(ctx context.Context, c *client.Client, job *api.Job) *api.Details {
	details, err := c.Details(ctx, job)
	if err != nil {
		s.Warn("the options' descriptions and links could not be had: %v", err)
		return nil
	}
	return details
}
