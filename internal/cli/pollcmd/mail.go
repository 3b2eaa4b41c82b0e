package pollcmd

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser/outbox"
	"github.com/quorumglass/quorumglass/internal/organiser/post"
)

// addPaceFlags adds those that decide how long invitations take.
func addPaceFlags(flags *pflag.FlagSet, m *outbox.Mail) {
	flags.StringVar(&m.Host, "smtp-host", "", "the `name` of the mail server for invitations")
	flags.StringVar(&m.User, "smtp-user", "", "your user name there")
	flags.IntVar(&m.PerMinute, "per-minute", outbox.DefaultRate, "how many messages may go in a minute")
	flags.IntVar(&m.PerDay, "per-day", 0, "how many of this poll's may go in any 24 hours (default Google's or Microsoft's limit at their servers, and otherwise none)")
}

func addOAuthFlags(flags *pflag.FlagSet, o *post.OAuth) {
	flags.StringVar(&o.Provider, "smtp-oauth", "", "log in by OAuth with this `provider`: google, microsoft or other")
	flags.StringVar(&o.ClientID, "smtp-client-id", "", "the `ID` of the application that you have registered there")
	flags.StringVar(&o.ClientSecret, "smtp-client-secret", "", "its secret, if it has one; set QUORUMGLASS_SMTP_CLIENT_SECRET")
	flags.StringVar(&o.Tenant, "smtp-tenant", "", "for microsoft: your directory's `ID`")
	flags.StringVar(&o.AuthURL, "smtp-auth-url", "", "for other: the `URL` at which to sign in")
	flags.StringVar(&o.TokenURL, "smtp-token-url", "", "for other: the `URL` that gives tokens")
	flags.StringVar(&o.Scope, "smtp-scope", "", "for other: the scopes to ask for")
}

func authoriseMailCommand() *cobra.Command {
	var server post.Server
	cmd := &cobra.Command{
		Use:   "mail-token",
		Short: "Sign in to Microsoft 365 or Google, for a token with which to send mail",
		Long: `Sign in to your mail provider, in a browser on this computer, and print a refresh token.
Keep it as you would the password. "poll invite" and "poll remind" take it from
QUORUMGLASS_SMTP_REFRESH_TOKEN, with the same flags as here.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			consent, err := server.OAuth.Ask(server.User)
			if err != nil {
				return command.UsageError{Err: err}
			}
			fmt.Fprintf(cmd.ErrOrStderr(), "Open this address, and sign in:\n\n  %s\n\n", consent.URL)
			return consent.Await(cmd.Context(), func(token string) error {
				_, err := fmt.Fprintln(cmd.OutOrStdout(), token)
				return err
			})
		},
	}
	cmd.Flags().SortFlags = false
	cmd.Flags().StringVar(&server.User, "smtp-user", "", "your user name at the mail server")
	addOAuthFlags(cmd.Flags(), &server.OAuth)
	return cmd
}
