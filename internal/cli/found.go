package cli

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/net/drand"
	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func foundCommand() *cobra.Command {
	g := genesis.New("quorumglass", "standard")
	var replicas, gateways, funds, relays []string
	var retention, awayAfter, minWindow time.Duration
	cmd := &cobra.Command{
		Use:   "found FOLDER --replica ADDRESS... --fund KEY=AMOUNT...",
		Short: "Found a network: write its genesis file and its replicas' folders",
		Long: `Found a network. This writes FOLDER/genesis.json, which everybody needs, and a
secret folder for each replica, to be moved to that replica's machine.

Do it once. A replica with an empty disk never founds a network by itself, since
that would look just like the loss of everything.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			g.RetentionMs, g.AwayAfterMs = retention.Milliseconds(), awayAfter.Milliseconds()
			g.MinWindowMs = minWindow.Milliseconds()
			if err := checkReplicas(replicas); err != nil {
				return err
			}
			if g.Accounts, err = parseFunds(funds); err != nil {
				return err
			}
			if g.Gateways, err = parseGateways(gateways); err != nil {
				return err
			}
			if g.Drand, err = drand.Describe(cmd.Context(), http.DefaultClient, relays); err != nil {
				return err
			}
			if err := ledger.Found(args[0], g, replicas); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Founded network %x\nIts genesis file is %s\n", g.ID(), filepath.Join(args[0], "genesis.json"))
			for i, address := range replicas {
				fmt.Fprintf(cmd.OutOrStdout(), "Move %s, which is secret, to %s\n", filepath.Join(args[0], fmt.Sprint("replica-", i+1)), address)
			}
			return nil
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&g.Name, "name", g.Name, "the network's name")
	flags.StringVar(&g.Profile, "profile", g.Profile, "standard, or toy, which is insecure")
	flags.StringSliceVar(&replicas, "replica", nil, "a replica's host:port; give 1 to 7")
	flags.IntVar(&g.Signers, "signers", 0, "how many replicas must agree; a majority by default")
	flags.StringArrayVar(&gateways, "gateway", nil, "a gateway, as `KEY,URL,ADDRESS`: its public key, its URL for voters, and its host:port for members")
	flags.BoolVar(&g.AllowPrivate, "allow-private", false, "let members dial gateways at loopback and private addresses")
	flags.StringSliceVar(&funds, "fund", nil, "an opening balance, as `KEY=AMOUNT`")
	flags.Uint64Var(&g.DrawCharge, "draw-charge", g.DrawCharge, "what each request costs, beside its fee")
	flags.Uint64Var(&g.MinStake, "min-stake", g.MinStake, "the least that an operator may stake")
	flags.DurationVar(&awayAfter, "away-after", genesis.DefaultAwayAfter, "how long an operator may be silent before it is left out of draws")
	flags.DurationVar(&minWindow, "min-window", genesis.DefaultMinWindow, "the least key or decryption window of a poll; with less, sound members get blamed")
	flags.DurationVar(&retention, "retention", genesis.DefaultRetention, "how long ballots and proofs are kept after a poll ends")
	flags.StringSliceVar(&relays, "drand", nil, "draw committees with the drand chain served at this `URL`; give several relays")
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
			return usagef("two replicas have the address %s", address)
		}
	}
	return nil
}

func parseGateways(texts []string) ([]genesis.Gateway, error) {
	var gateways []genesis.Gateway
	for _, text := range texts {
		parts := strings.Split(text, ",")
		if len(parts) != 3 {
			return nil, usagef("--gateway %s: want KEY,URL,ADDRESS", text)
		}
		key, err := keyfile.ParsePublic(parts[0])
		if err != nil {
			return nil, fmt.Errorf("--gateway: %w", err)
		}
		gateways = append(gateways, genesis.Gateway{Key: genesis.Hex(key), URL: strings.TrimSuffix(parts[1], "/"), Address: parts[2]})
	}
	return gateways, nil
}

func parseFunds(funds []string) ([]genesis.Account, error) {
	var accounts []genesis.Account
	for _, fund := range funds {
		keyText, amountText, _ := strings.Cut(fund, "=")
		key, err := keyfile.ParsePublic(keyText)
		if err != nil {
			return nil, fmt.Errorf("--fund: %w", err)
		}
		amount, err := strconv.ParseUint(amountText, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("--fund %s: want KEY=AMOUNT, with a whole amount", fund)
		}
		accounts = append(accounts, genesis.Account{Key: genesis.Hex(key), Balance: amount})
	}
	return accounts, nil
}
