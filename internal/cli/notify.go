package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/net/callback"
)

func notifyCommand() *cobra.Command {
	var receiver callback.Receiver
	cmd := &cobra.Command{
		Use:   "notify POLL",
		Short: "Wait for a poll to end, and tell your server with a signed callback",
		Long: `Wait for a poll to end, with a result or without, and then post a signed callback until
your server answers with 2xx. Any library for Standard Webhooks checks it.

If it is cut short, run it again: a repeat has the same webhook-id.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: completePolls,
	}
	cmd.Flags().StringVar(&receiver.URL, "callback", "", "the `URL` to post to")
	cmd.Flags().StringVar(&receiver.Secret, "callback-secret", "", `what signs it, such as "openssl rand -base64 32" prints; set QUORUMGLASS_CALLBACK_SECRET`)
	cmd.MarkFlagRequired("callback")
	return userCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		if err := receiver.Check(); err != nil {
			return usageError{err}
		}
		c, err := s.connect()
		if err != nil {
			return err
		}
		poll, err := s.findPoll(ctx, c, args[0])
		if err != nil {
			return err
		}
		ending, err := receiver.Notify(ctx, c, poll, func(err error) { s.warn("%v; trying again", err) })
		if err != nil {
			return err
		}
		return s.print(notifiedView(ending))
	})
}

type notifiedView callback.Ending

func (v notifiedView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d has ended (%s), and the callback was taken.\n", v.Poll, v.Outcome)
}
