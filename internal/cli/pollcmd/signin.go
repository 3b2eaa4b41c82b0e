package pollcmd

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/signin"
)

// doorFlags say whose members may sign in, and where their roll is.
type doorFlags struct {
	outreach
	poll, rollID uint64
	consoleDir   string
}

func SigninCommand() *cobra.Command {
	var f doorFlags
	var config signin.Config
	var listen string
	cmd := &cobra.Command{
		Use:   "signin",
		Short: "Serve a site at which members sign in by OpenID Connect, and get their links",
		Long: `Serve a site at which members sign in with your organisation's accounts. Each who is on
the roll gets their one voting link, however often they come.

Put it behind a proxy that serves HTTPS at --url, and register that URL, with /callback
added, at your provider. It reads a register, or with --console a console's folder.`,
		Args: cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&f.poll, "poll", 0, "the poll's `number`")
	flags.Uint64Var(&f.rollID, "roll-id", 0, "or a standing roll's `number`")
	flags.StringVar(&f.registerPath, "register", "", "its register `file` (default the one in this folder)")
	flags.StringVar(&f.issuer.registrarPath, "registrar", "", registrarHelp)
	flags.StringVar(&f.consoleDir, "console", "", "the `folder` of the console that has it, in place of a register")
	flags.StringVar(&listen, "listen", "127.0.0.1:8000", "the `address` to serve on")
	flags.StringVar(&config.URL, "url", "", "the `URL` at which members reach this site")
	addLinkTo(flags, &f.linkTo)
	addProviderFlags(flags, &config)
	flags.StringVar(&config.Claim, "oidc-claim", "", "know members by this `claim`, such as sub or oid, which the roll has as their name (default their verified address)")
	flags.StringVar(&config.Group, "oidc-group", "", "admit only members who also have this `group` in their claim of groups")
	for _, name := range []string{"url", "oidc-issuer", "oidc-client-id"} {
		cmd.MarkFlagRequired(name)
	}
	cmd.MarkFlagsOneRequired("poll", "roll-id")
	cmd.MarkFlagsMutuallyExclusive("poll", "roll-id")
	cmd.MarkFlagsMutuallyExclusive("console", "register")
	return command.User(cmd, func(ctx context.Context, s *command.Session, _ []string) error {
		door, err := f.open(ctx, s, newPassphrase(cmd))
		if err != nil {
			return err
		}
		defer door.Close()
		door.LinkTo(f.linkTo)
		stopFollowing := door.FollowSites(ctx)
		defer stopFollowing()
		config.Admit, config.Log = door.Admit, slog.New(slog.NewTextHandler(s.Notes, nil))
		site, err := signin.New(ctx, config)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", listen)
		if err != nil {
			return command.WithHint(err, "choose another address with --listen")
		}
		config.Log.Info("members can sign in", "url", config.URL, "listen", listener.Addr())
		return site.Serve(ctx, listener)
	})
}

func (f *doorFlags) open(ctx context.Context, s *command.Session, secret *passphrase) (*organiser.Door, error) {
	number := cmp.Or(f.poll, f.rollID)
	if f.consoleDir != "" {
		path, err := consolePath(f.consoleDir)
		if err != nil {
			return nil, err
		}
		return organiser.OpenDoor(organiser.Config{Path: path, Keys: secret.keys()}, number)
	}
	c, err := s.Connect()
	if err != nil {
		return nil, err
	}
	f.isForRoll = f.rollID != 0
	register, err := f.openRegister(ctx, s, c, fmt.Sprint(number), nil)
	if err != nil {
		return nil, err
	}
	door, err := register.Door()
	if err != nil {
		register.Close()
	}
	return door, command.WithHint(err, "name the register with --register")
}
