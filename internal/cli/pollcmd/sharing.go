package pollcmd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/node/gateway/certificate"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/console"
	"github.com/quorumglass/quorumglass/internal/organiser/signin"
	"github.com/quorumglass/quorumglass/internal/organiser/staff"
)

// addProviderFlags is for a site at which people sign in.
func addProviderFlags(flags *pflag.FlagSet, config *signin.Config) {
	flags.StringVar(&config.Issuer, "oidc-issuer", "", "your provider's `URL`")
	flags.StringVar(&config.ClientID, "oidc-client-id", "", "this site's `ID` there")
	flags.StringVar(&config.ClientSecret, "oidc-client-secret", "", "its secret; set QUORUMGLASS_OIDC_CLIENT_SECRET, which other users cannot see")
	flags.StringSliceVar(&config.Scopes, "oidc-scope", nil, "ask for these `scopes` besides openid and email")
}

// sharingFlags open a console to a team.
type sharingFlags struct {
	console.Sharing
	certificate certificate.Config
	owner       string
}

func (f *sharingFlags) addTo(cmd *cobra.Command) {
	flags := cmd.Flags()
	// Shares the console. Off, because it needs a provider and a certificate. Turn it on for colleagues or scrutineers. See journal/a-team.md.
	flags.StringVar(&f.Signin.URL, "share", "", "share it with a team, who reach it at this `URL` and sign in by OpenID Connect")
	flags.StringVar(&f.owner, "owner", "", "the `address` of its first owner, who gives the other roles; passed over once it has one")
	flags.StringVar(&f.Listen, "listen", "127.0.0.1:8000", "the `address` on which to serve the team")
	flags.StringVar(&f.certificate.CertFile, "tls-cert", "", "serve HTTPS with this certificate `file`, read again when it is renewed (default leave that to a proxy)")
	flags.StringVar(&f.certificate.KeyFile, "tls-key", "", "the certificate's key `file`")
	addProviderFlags(flags, &f.Signin)
	flags.StringVar(&f.Signin.Claim, "oidc-claim", "", "know the team by this `claim`, such as sub or oid (default their verified address)")
	cmd.MarkFlagsMutuallyExclusive("share", "port")
}

// serve returns when the command is stopped.
func (f *sharingFlags) serve(cmd *cobra.Command, desk *organiser.Desk, dir, passphrase string) error {
	if f.Signin.Issuer == "" || f.Signin.ClientID == "" {
		return command.WithHint(errors.New("a shared console needs an OpenID provider"), "give --oidc-issuer and --oidc-client-id")
	}
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	f.Signin.Log = slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil))
	source, err := certificate.New(f.certificate)
	if err != nil {
		return err
	}
	if source != nil {
		f.TLS = source.TLS()
		go source.Run(ctx, f.Signin.Log)
	}
	switch hasOwner, err := desk.HasOwner(); {
	case err != nil:
		return err
	case !hasOwner && f.owner == "":
		return command.WithHint(errors.New("nobody could sign in, since the console has no owner"), "give your address with --owner")
	case !hasOwner:
		if err := desk.GiveRole(staff.Person{Name: f.owner, Role: staff.Owner}); err != nil {
			return err
		}
	}
	app, err := console.Share(ctx, desk, f.Sharing)
	if err != nil {
		return err
	}
	app.SetPassphrase(passphrase)
	team, err := desk.Team()
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "Its team can sign in to the console at this address. It listens on %s.\n\n  %s\n\n", f.Listen, app.URL())
	for _, c := range team {
		if c.Role == staff.Owner {
			fmt.Fprintf(out, "%s is an owner.\n", c.Name)
		}
	}
	fmt.Fprintf(out, "Its data is in %s. Ctrl-C stops it. To change the owners without signing in, start it without --share.\n", dir)
	return app.Serve(ctx)
}
