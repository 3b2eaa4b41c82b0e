package nodecmd

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func FoundCommand() *cobra.Command {
	plan := planningCommand(&cobra.Command{
		Use:   "plan FOLDER --replica ADDRESS... --fund KEY=AMOUNT...",
		Short: "Write the plan of a network, for its keepers to found together",
		Long: `Write FOLDER/plan.json: a network's rules, its replicas' addresses, its gateways and
its opening funds. It holds no secret. Send it to every keeper, who reads it and runs
"quorumglass found join".`,
	}, planNetwork)
	var shards []string
	alone := &cobra.Command{
		Use:   "alone FOLDER --replica ADDRESS... --fund KEY=AMOUNT...",
		Short: "Found a network on one machine, which sees every replica's secrets",
		Long: `Found a network by playing every keeper's part. This writes FOLDER/genesis.json, which
everybody needs, and a secret folder for each replica.

This machine sees every key, so however many replicas there are, the network is only
as honest as whoever runs it. That suits trials. An organisation that keeps such a
network still needs at least four replicas, of which three must sign. Its name ends
in "(founded alone)", which voters see.`,
	}
	alone.Flags().StringArrayVar(&shards, "shard", nil, "the `ADDRESS,...` of each replica's box in a shard that runs apart; with any, no box is inside the replicas")
	planningCommand(alone, func(w io.Writer, folder string, g *genesis.Genesis, replicas []string) error {
		// A machine that runs every replica can read the ballots anyway. One that runs a single replica must not gain that.
		if !alone.Flags().Changed(wideFlag) {
			g.AllowWidePolls = onOneMachine(replicas)
		}
		return foundAlone(w, folder, g, replicas, shards)
	})
	found := command.Group("found", "Found a network", plan, joinCommand(), alone)
	found.Long = `Found a network by passing files round; "quorumglass party" does it over the network.

Do it once. A replica with an empty disk never founds a network by
itself, since that would look just like the loss of everything.`
	return found
}

func onOneMachine(addresses []string) bool {
	hosts := make(map[string]bool)
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		if net.ParseIP(host).IsLoopback() {
			host = "localhost"
		}
		hosts[host] = true
	}
	return len(hosts) == 1
}

func planNetwork(w io.Writer, folder string, g *genesis.Genesis, replicas []string) (err error) {
	if g.Signers == 0 {
		if g.Signers, err = safeSigners(len(replicas)); err != nil {
			return err
		}
	}
	if err := ceremony.Plan(folder, g, replicas); err != nil {
		return err
	}
	fmt.Fprintf(w, "Send %s to every keeper, with their number:\n", filepath.Join(folder, "plan.json"))
	for i, address := range replicas {
		fmt.Fprintf(w, "  %d  %s\n", i+1, address)
	}
	return nil
}

// safeSigners is more than two thirds of the keepers, so that no one of them can fork the ledger.
func safeSigners(keepers int) (int, error) {
	if keepers == 3 {
		return 0, command.WithHint(command.Usagef("three keepers must choose: with --signers 2 any one of them can fork the ledger, and with --signers 3 it stops while any one is down"),
			"four keepers have neither fault")
	}
	return genesis.TwoThirds(keepers), nil
}

func foundAlone(w io.Writer, folder string, g *genesis.Genesis, replicas, shardLists []string) error {
	shards, err := parseShards(shardLists)
	if err != nil {
		return err
	}
	// From four up, one break-in cannot fork the ledger. Three cannot have that and spare one, so they keep a majority.
	if g.Signers == 0 && len(replicas) > 3 {
		g.Signers, _ = safeSigners(len(replicas)) // it fails only for three
	}
	g.Name += genesis.AloneMark
	if err := keeper.Found(folder, g, replicas, shards); err != nil {
		return err
	}
	fmt.Fprintf(w, "Founded network %x\nIts genesis file is %s\n", g.ID(), filepath.Join(folder, "genesis.json"))
	if !g.AllowsWide(g.Settings) {
		fmt.Fprintf(w, "One replica could fork it, so it takes no poll of over 256 values without the setting %s\n", wideFlag)
	}
	for i, address := range replicas {
		fmt.Fprintf(w, "Move the keys and data in %s, which is secret, to %s\n", filepath.Join(folder, fmt.Sprint("replica-", i+1)), address)
	}
	for i, address := range slices.Concat(shards...) {
		fmt.Fprintf(w, "Move the keys in %s, which is secret, to %s\n", filepath.Join(folder, fmt.Sprint("box-", i+1)), address)
	}
	return nil
}

// planningCommand gives cmd the flags that describe a network, and makes it call run.
func planningCommand(cmd *cobra.Command, run func(w io.Writer, folder string, g *genesis.Genesis, replicas []string) error) *cobra.Command {
	g := genesis.ForUse("quorumglass", "standard")
	var replicas, gateways, funds []string
	var retention, awayAfter time.Duration
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		g.RetentionMs, g.AwayAfterMs = retention.Milliseconds(), awayAfter.Milliseconds()
		if err := checkReplicas(replicas); err != nil {
			return err
		}
		if g.Accounts, err = keeper.ParseFunds(funds); err != nil {
			return err
		}
		if g.Gateways, err = parseGateways(gateways, g.AllowPrivate); err != nil {
			return err
		}
		return run(cmd.OutOrStdout(), args[0], g, replicas)
	}
	flags := cmd.Flags()
	flags.StringVar(&g.Name, "name", g.Name, "the network's name")
	flags.StringVar(&g.Profile, "profile", g.Profile, "standard, or toy, which is insecure")
	flags.StringSliceVar(&replicas, "replica", nil, "a replica's host:port; give 1 to 7")
	flags.IntVar(&g.Signers, "signers", 0, "how many replicas must agree (default more than two thirds, or 2 of 3 if founded alone)")
	flags.StringArrayVar(&gateways, "gateway", nil, "a gateway, as `KEY,URL`: its public key, and its https URL for voters")
	// Lets a network run on one machine or a private network; there is no gain to measure. Off, because anyone
	// on the way to an http URL could change the voting page. Turn it on only for such a network. No journal entry.
	flags.BoolVar(&g.AllowPrivate, "allow-private", false, "let gateways have http URLs")
	flags.StringSliceVar(&funds, "fund", nil, "an opening balance, as `KEY=AMOUNT`")
	addSettingsFlags(flags, &g.Settings)
	flags.DurationVar(&awayAfter, "away-after", genesis.DefaultAwayAfter, "how long an operator may be silent before it is left out of draws")
	flags.DurationVar(&retention, "retention", genesis.DefaultRetention, "how long ballots and proofs are kept after a poll ends")
	cmd.MarkFlagRequired("replica")
	cmd.MarkFlagRequired("fund") // no money can be made later, and nothing runs without it
	return cmd
}

// checkReplicas catches now what could not be put right once it is in the genesis.
func checkReplicas(addresses []string) error {
	for i, address := range addresses {
		if err := checkAddress("replica", address); err != nil {
			return err
		}
		if slices.Contains(addresses[:i], address) {
			return command.Usagef("two replicas have the address %s", address)
		}
	}
	return nil
}

func parseGateways(texts []string, allowPrivate bool) ([]genesis.Gateway, error) {
	var gateways []genesis.Gateway
	for _, text := range texts {
		parts := strings.Split(text, ",")
		if len(parts) != 2 && len(parts) != 3 { // version 2 also needed an address for members
			return nil, command.Usagef("--gateway %s: want KEY,URL", text)
		}
		key, err := keyfile.ParsePublic(parts[0])
		if err != nil {
			return nil, fmt.Errorf("--gateway: %w", err)
		}
		if !allowPrivate && !strings.HasPrefix(parts[1], "https://") {
			return nil, command.WithHint(command.Usagef("the gateway's URL %s must begin with https://, or anyone on the way could change the voting page", parts[1]),
				"only a network founded with --allow-private may do without")
		}
		gateways = append(gateways, genesis.Gateway{Key: genesis.Hex(key), URL: strings.TrimSuffix(parts[1], "/")})
	}
	return gateways, nil
}
