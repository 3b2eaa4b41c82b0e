package nodecmd

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/node/box"
	"github.com/quorumglass/quorumglass/internal/sys/heappace"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func BoxCommand() *cobra.Command {
	config := box.Config{Tunables: box.Defaults()}
	var keys string
	cmd := &cobra.Command{
		Use:   "box",
		Short: "Run a ballot box apart from its keeper's replica",
		Long: `Run a ballot box, which checks, keeps and adds up the ballots of one shard. Each replica
has one inside it already, so this is for networks that need more. It waits until the
network's settings list its key.

Its data folder may be old or empty: it takes ballots at once, and fetches what it lacks.
It counts as a lost disk until it is ready.`,
	}
	flags := cmd.Flags()
	flags.StringVar(&keys, "keys", "keys", "the `folder` that holds identity.key")
	flags.StringVar(&config.Dir, "data", "data", "the `folder` for its ballots")
	flags.StringSliceVar(&config.Ledgers, "ledgers", nil, ledgersHelp)
	flags.DurationVar(&config.Tunables.ScrubRest, "scrub-rest", config.Tunables.ScrubRest, "the time between two checks of every stored ballot")
	reserve := flags.Uint16("reserve-gib", uint16(config.Tunables.MostReserve>>30), "take no ballot with less disk free than this, or than a tenth of the disk if that is less")
	return serveNode(cmd, ":7403", func(ctx context.Context, n node) (err error) {
		if config.Tunables.ScrubRest <= 0 {
			return command.Usagef("--scrub-rest must be above zero")
		}
		if config.Tunables.MostReserve = uint64(*reserve) << 30; *reserve == 0 {
			return command.Usagef("--reserve-gib must be above zero")
		}
		if config.Identity, err = readIdentity(keys); err != nil {
			return err
		}
		config.Genesis, config.Proxy, config.Log, config.Metrics = n.genesis, n.proxy, n.log, n.metrics
		b, err := box.New(config)
		if err != nil {
			return err
		}
		n.readyAndThrifty(ctx)(b.Ready)
		go heappace.Run(ctx, box.HeapCeiling)
		return b.Serve(ctx, n.listener)
	})
}

func readIdentity(keysDir string) (ed25519.PrivateKey, error) {
	identity, err := keyfile.Read(filepath.Join(keysDir, "identity.key"))
	if err != nil {
		return nil, fmt.Errorf("%w; make one with `quorumglass key new`, and name its folder with --keys", err)
	}
	return identity, nil
}
