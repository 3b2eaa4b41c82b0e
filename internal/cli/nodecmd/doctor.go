package nodecmd

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/doctor"
)

type doctorView []doctor.Finding

func (v doctorView) WriteText(w io.Writer) { doctor.Write(w, v) }

func DoctorCommand() *cobra.Command {
	config := doctor.Config{Now: time.Now}
	var proxy string
	cmd := command.User(&cobra.Command{
		Use:   "doctor",
		Short: "Look for an unreachable address, a wrong genesis, a wrong clock or a full disk",
		Long: `Look for what keeps a node from working. Run it on the node's machine, as its
user, and with its --config file or its --genesis, --keys and --data.`,
		Args: cobra.NoArgs,
	}, func(ctx context.Context, s *command.Session, _ []string) (err error) {
		if config.Genesis, err = s.Genesis(); err != nil {
			return err
		}
		if config.Dialer.Proxy, err = parseProxy(proxy); err != nil {
			return err
		}
		config.Gateways = s.Gateways
		findings := doctor.Examine(ctx, config)
		if err := s.Print(doctorView(findings)); err != nil {
			return err
		}
		if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return !f.OK }) {
			return command.CheckError{Err: errors.New("something is wrong; see above")}
		}
		return nil
	})
	flags := cmd.Flags()
	flags.StringVar(&config.KeysDir, "keys", "", "the node's keys `folder`")
	flags.StringVar(&config.DataDir, "data", "", "a replica's or an operator's data `folder`")
	flags.StringSliceVar(&config.Ledgers, "ledgers", nil, ledgersHelp)
	flags.StringVar(&config.CertFile, "tls-cert", "", "a gateway's certificate `file`")
	flags.StringVar(&config.KeyFile, "tls-key", "", "the certificate's key `file`")
	flags.StringVar(&proxy, "proxy", "", proxyHelp)
	flags.MarkHidden("key")
	flags.MarkHidden("timeout") // each check makes one short attempt
	return cmd
}
