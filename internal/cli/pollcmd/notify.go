package pollcmd

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/callback"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

func notifyCommand() *cobra.Command {
	var receiver callback.Receiver
	var kept outreach
	cmd := &cobra.Command{
		Use:   "notify POLL",
		Short: "Wait for a poll to end, and tell your server with a signed callback",
		Long: `Wait for a poll to end, with a result or without, and then post a signed callback until
your server answers with 2xx, or with 410 to refuse it. Any library for Standard Webhooks checks it.

If it is cut short, run it again: a repeat has the same webhook-id.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: command.CompletePolls,
	}
	cmd.Flags().StringVar(&receiver.URL, "callback", "", "the `URL` to post to (default the poll's own, from its register)")
	cmd.Flags().StringVar(&receiver.Secret, "callback-secret", "", `what signs it, such as "openssl rand -base64 32" prints; set QUORUMGLASS_CALLBACK_SECRET`)
	cmd.Flags().StringVar(&kept.registerPath, "register", "", "that register's `file` (default the one in this folder)")
	cmd.Flags().StringVar(&kept.issuer.registrarPath, "registrar", "", registrarHelp)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		c, err := s.Connect()
		if err != nil {
			return err
		}
		if receiver.URL == "" {
			if receiver.URL, err = kept.callbackURL(ctx, s, c, args[0]); err != nil {
				return command.WithHint(err, "give the URL with --callback")
			}
		}
		if err := receiver.Check(); err != nil {
			return command.UsageError{Err: err}
		}
		poll, err := s.FindPoll(ctx, c, args[0])
		if err != nil {
			return err
		}
		ending, err := receiver.Notify(ctx, c, poll, func(err error) { s.Warn("%v; trying again", err) })
		if err != nil {
			return err
		}
		return s.Print(notifiedView(ending))
	})
}

func (o *outreach) callbackURL(ctx context.Context, s *command.Session, c *client.Client, poll string) (string, error) {
	register, err := o.openRegister(ctx, s, c, poll, nil)
	if err != nil {
		return "", err
	}
	defer register.Close()
	url, err := register.CallbackURL()
	if err == nil && url == "" {
		err = command.Usagef("poll %s's register has no callback", poll)
	}
	return url, err
}

type notifiedView callback.Ending

func (v notifiedView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Poll %d has ended (%s), and the callback was taken.\n", v.Poll, v.Outcome)
}
