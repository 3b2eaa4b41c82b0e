package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/lockfile"
)

func devnetCommand() *cobra.Command {
	var config devnet.Config
	var operators, port int
	cmd := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole network on this machine, until Ctrl-C",
		Long: `Run ledger replicas, gateways and operators on this machine, each as a process of
its own, until Ctrl-C. If the folder holds a network already, that one is resumed
as it was founded.

This one machine is every party and holds every key, so it could read any ballot.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Binary, err = os.Executable(); err != nil {
				return err
			}
			config.Priced = true
			config.Stakes = devnet.EqualStakes(max(operators, 0))
			config.Address = devnet.FreePorts(loopback, port)
			unlock, err := lockDevnet(cmd.Context(), config.Dir)
			if err != nil {
				return err
			}
			defer unlock()
			network, err := devnet.New(config)
			if errors.Is(err, fs.ErrExist) {
				return command.WithHint(err, "an earlier founding there did not finish: delete what it left, or name another --dir")
			}
			if err != nil {
				return err
			}
			defer network.Stop()
			if err := network.Start(cmd.Context()); err != nil {
				return fmt.Errorf("%w; the nodes' logs are in %s", err, network.Dir)
			}
			describeDevnet(cmd.OutOrStdout(), network)
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "devnet", "the `folder` for keys, data and logs")
	flags.StringVar(&config.Profile, "profile", "standard", "standard, or toy, which is insecure")
	flags.IntVar(&config.Ledgers, "replicas", 3, "ledger replicas: 1 to 7")
	flags.IntVar(&config.Gateways, "gateways", 2, "how many gateways")
	flags.IntVar(&config.Shards, "shards", 0, "how many shards of ballot boxes run apart, in place of the one inside the replicas")
	flags.IntVar(&operators, "operators", 20, "how many operators")
	flags.IntVar(&port, "port", 8080, "the first gateway's port; the other nodes take the free ones after it")
	return cmd
}

// lockDevnet keeps a second command from starting the same nodes again.
func lockDevnet(ctx context.Context, dir string) (unlock func(), err error) {
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, "devnet")
	if lockfile.IsHeld(path) {
		return nil, command.WithHint(fmt.Errorf("the network in %s is running already", dir), "stop it, or name another --dir")
	}
	return lockfile.Lock(ctx, path)
}

func describeDevnet(w io.Writer, network *devnet.Network) {
	fmt.Fprintf(w, "The network is up: %d replicas, %d gateways, %d operators.\n",
		len(network.Ledgers), len(network.Gateways), len(network.Operators))
	writeExports(w, network)
	fmt.Fprintln(w)
}

// writeExports prints the settings with which other commands reach a network.
func writeExports(w io.Writer, network *devnet.Network) {
	fmt.Fprintf(w, "This one machine is every party, and holds every key. To give it commands from another terminal:\n\n")
	fmt.Fprintf(w, "  export QUORUMGLASS_GENESIS=%s\n", network.GenesisPath)
	fmt.Fprintf(w, "  export QUORUMGLASS_GATEWAY=%s\n", strings.Join(network.GatewayURLs(), ","))
	fmt.Fprintf(w, "  export QUORUMGLASS_KEY=%s\n", network.TreasuryPath)
}
