package nodecmd

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/amending"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func AmendCommand() *cobra.Command {
	show := command.Network(&cobra.Command{Use: "show", Short: "Show the settings that are in force", Args: cobra.NoArgs},
		func(ctx context.Context, s *command.Session, c *client.Client, _ []string) error {
			settings, err := c.Settings(ctx)
			if err != nil {
				return err
			}
			return s.Print(settingsView{settings})
		})
	return command.Group("settings", "Show or change the network's prices, limits, gateways and shards", show, signBoxCommand(), proposeCommand(), signProposalCommand(), submitProposalCommand())
}

type settingsView struct{ client.Settings }

func (v settingsView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Settings number %d\n\n", v.Number)
	writeSettings(w, v.Settings.Settings)
}

func proposeCommand() *cobra.Command {
	var added, dropped []string
	var shards shardChanges
	var parties partyChanges
	cmd := &cobra.Command{
		Use:   "propose FILE",
		Short: "Write the present settings, with some changes, for the keepers to sign",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Flags().SortFlags = false
	addSettingsFlags(cmd.Flags(), new(genesis.Settings))
	cmd.Flags().VisitAll(func(flag *pflag.Flag) { flag.DefValue = "0" }) // which shows no default
	cmd.Flags().StringArrayVar(&added, "add-gateway", nil, "a new gateway, as `KEY,URL`")
	cmd.Flags().StringArrayVar(&dropped, "drop-gateway", nil, "the `URL` of a gateway to take out of every poll, open ones too")
	shards.addFlags(cmd.Flags())
	parties.addFlags(cmd.Flags())
	return command.Network(cmd, func(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
		next, err := c.Settings(ctx)
		if err = cmp.Or(err, next.CheckWhole()); err != nil {
			return err
		}
		next.Number++
		flagsOf(&next.Settings).VisitAll(func(flag *pflag.Flag) {
			if given := cmd.Flags().Lookup(flag.Name); given.Changed {
				flag.Value.Set(given.Value.String()) // it has been parsed once
			}
		})
		before := next.Gateways
		if next.Gateways, err = changeGateways(before, added, dropped, c.Genesis().AllowPrivate); err != nil {
			return err
		}
		followGateways(&next.Settings, before)
		if next.Shards, err = shards.apply(next.Settings, c.Evidence().Era().Network.Roster()); err != nil {
			return err
		}
		if err := parties.apply(cmd.Flags(), &next.Settings, c.Evidence().Era().Network.Roster()); err != nil {
			return err
		}
		if err := cmp.Or(next.Check(), next.CheckFifth()); err != nil {
			return command.UsageError{Err: err}
		}
		id := c.Genesis().ID()
		p := &amending.Proposal{Network: id[:], Number: next.Number, Settings: next.Settings}
		if err := checkReplaceable(args[0], c.Genesis(), p.Number); err != nil {
			return err
		}
		if err := p.Write(args[0]); err != nil {
			return err
		}
		return s.Print(settingsView{next})
	})
}

// checkReplaceable lets a proposal take the place only of another, which is unsigned or can no longer be put in force.
func checkReplaceable(path string, g *genesis.Genesis, next uint64) error {
	old, err := amending.ReadProposal(path, g)
	if err == nil && (len(old.Signatures) == 0 || old.Number < next) {
		return nil
	}
	return command.CheckAbsent(path)
}

func changeGateways(gateways []genesis.Gateway, added, dropped []string, allowPrivate bool) ([]genesis.Gateway, error) {
	gateways = slices.Clone(gateways)
	for _, url := range dropped {
		at := slices.IndexFunc(gateways, func(g genesis.Gateway) bool { return g.URL == url })
		if at < 0 {
			return nil, command.Usagef("--drop-gateway %s: the network has no such gateway", url)
		}
		gateways = slices.Delete(gateways, at, at+1)
	}
	more, err := parseGateways(added, allowPrivate)
	return append(gateways, more...), err
}

func signProposalCommand() *cobra.Command {
	return command.User(&cobra.Command{
		Use:   "sign FILE",
		Short: "Add your signature to a proposal, with the keeper's key of --key; this needs no network",
		Args:  cobra.ExactArgs(1),
	}, func(_ context.Context, s *command.Session, args []string) error {
		g, err := s.Genesis()
		if err != nil {
			return err
		}
		key, err := s.Key()
		if err != nil {
			return err
		}
		eras, err := era.Open(g)
		if err != nil {
			return err
		}
		g = eras.Present().Network
		at := slices.IndexFunc(g.Replicas, func(r genesis.Replica) bool { return bytes.Equal(r.Keeper, keyfile.Public(key)) })
		if at < 0 {
			return command.Usagef(`%s is not the key of any of this network's keepers; if it came with a handover, first run "quorumglass genesis fetch"`, s.KeyPath)
		}
		p, err := amending.ReadProposal(args[0], g)
		if err != nil {
			return err
		}
		if p.Signatures == nil {
			p.Signatures = map[uint32]genesis.Hex{}
		}
		p.Signatures[uint32(at+1)] = ed25519.Sign(key, records.AmendmentMessage(g.ID(), p.Amendment()))
		if err := p.Write(args[0]); err != nil {
			return err
		}
		if !s.JSON {
			s.Note("Signed as the keeper of replica %d. This copy has %d of the %d signatures that it takes.", at+1, len(p.Signatures), g.Signers)
		}
		return s.Print(settingsView{client.Settings{Number: p.Number, Settings: p.Settings}})
	})
}

func submitProposalCommand() *cobra.Command {
	return command.Network(&cobra.Command{
		Use:   "submit FILE...",
		Short: "Put a proposal in force, given copies that enough keepers have signed between them",
		Args:  cobra.MinimumNArgs(1),
	}, func(ctx context.Context, s *command.Session, c *client.Client, paths []string) error {
		p, err := mergeProposals(paths, c.Genesis())
		if err != nil {
			return err
		}
		if err := c.Amend(ctx, p.Amendment()); err != nil {
			return err
		}
		// They are made, so a read that fails is no failure of this command.
		if now, err := c.Settings(ctx); err == nil && now.Number > p.Number {
			return api.Refuse(api.Reason_REASON_TOO_LATE, "settings number %d were made earlier, and number %d has replaced them since; nothing has changed now", p.Number, now.Number)
		}
		return s.Print(settingsView{client.Settings{Number: p.Number, Settings: p.Settings}})
	})
}

func mergeProposals(paths []string, g *genesis.Genesis) (*amending.Proposal, error) {
	merged := &amending.Proposal{Signatures: map[uint32]genesis.Hex{}}
	for i, path := range paths {
		p, err := amending.ReadProposal(path, g)
		switch {
		case err != nil:
			return nil, err
		case i > 0 && (p.Number != merged.Number || p.Settings.Text() != merged.Settings.Text()):
			return nil, command.Usagef("%s and %s are different proposals", paths[0], path)
		}
		merged.Number, merged.Settings = p.Number, p.Settings
		maps.Copy(merged.Signatures, p.Signatures)
	}
	return merged, nil
}
