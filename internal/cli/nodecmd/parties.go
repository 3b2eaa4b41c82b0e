package nodecmd

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/pflag"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// partyChanges are a proposal's changes to the settings that no genesis can have.
type partyChanges struct {
	names, operators, gateways []string
	only                       bool
	dormantAfter               millis
}

func (c *partyChanges) addFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&c.names, "party", nil, "the name of a replica's keeper, as `NUMBER=NAME`")
	flags.StringArrayVar(&c.operators, "party-operator", nil, "the operator that a named keeper runs, as `NUMBER=KEY`")
	flags.StringArrayVar(&c.gateways, "party-gateway", nil, "the gateway that a named keeper runs, as `NUMBER=URL`")
	flags.BoolVar(&c.only, "parties-only", false, "have every other operator leave, and make the least committee the default")
	flags.Var(&c.dormantAfter, "dormant-after", "how soon an absent operator leaves the draw, whatever its stake; 0s is three days")
}

func (c *partyChanges) apply(flags *pflag.FlagSet, s *genesis.Settings, roster genesis.Roster) error {
	if flags.Changed("parties-only") {
		s.PartiesOnly = c.only
	}
	if flags.Changed("dormant-after") {
		s.DormantAfterMs = int64(c.dormantAfter)
	}
	if len(c.names)+len(c.operators)+len(c.gateways) == 0 {
		return nil
	}
	var parties []genesis.Party
	for _, replica := range roster.Replicas {
		parties = append(parties, s.PartyOf(replica.Key))
	}
	each := func(flag string, texts []string, change func(party *genesis.Party, value string) error) error {
		return eachNumbered(flag, texts, func(number int, value string) error {
			if number < 1 || number > len(parties) {
				return command.Usagef("--%s: there is no replica %d", flag, number)
			}
			if err := change(&parties[number-1], value); err != nil {
				return command.Usagef("--%s %d: %w", flag, number, err)
			}
			return nil
		})
	}
	if err := each("party", c.names, func(party *genesis.Party, name string) error {
		party.Name = name
		return genesis.CheckName(name)
	}); err != nil {
		return err
	}
	err := each("party-operator", c.operators, func(party *genesis.Party, text string) error {
		if party.Name == "" {
			return fmt.Errorf("name that keeper too, with --party")
		}
		key, err := keyfile.ParsePublic(text)
		party.Operator = genesis.Hex(key)
		return err
	})
	err = cmp.Or(err, each("party-gateway", c.gateways, func(party *genesis.Party, url string) error {
		at := slices.IndexFunc(s.Gateways, func(g genesis.Gateway) bool { return g.URL == url })
		if party.Name == "" || at < 0 {
			return fmt.Errorf("that keeper needs a name, from --party, and the network a gateway at %s", url)
		}
		party.Gateway = s.Gateways[at].Key
		return nil
	}))
	s.Parties = slices.DeleteFunc(parties, func(p genesis.Party) bool { return p.Name == "" })
	return err
}

// followGateways gives a party whose gateway is dropped the one that takes its place: that which is added at
// the same URL, or the only one that is added for the only one that is dropped. A party's replacement drops that gateway.
func followGateways(s *genesis.Settings, before []genesis.Gateway) {
	without := func(all, some []genesis.Gateway) []genesis.Gateway {
		return slices.DeleteFunc(slices.Clone(all), func(g genesis.Gateway) bool {
			return slices.ContainsFunc(some, func(other genesis.Gateway) bool { return bytes.Equal(other.Key, g.Key) })
		})
	}
	dropped, added := without(before, s.Gateways), without(s.Gateways, before)
	s.Parties = slices.Clone(s.Parties)
	for _, old := range dropped {
		owner := slices.IndexFunc(s.Parties, func(p genesis.Party) bool { return bytes.Equal(p.Gateway, old.Key) })
		heir := slices.IndexFunc(added, func(g genesis.Gateway) bool { return g.URL == old.URL || len(dropped) == 1 && len(added) == 1 })
		if owner >= 0 && heir >= 0 {
			s.Parties[owner].Gateway = added[heir].Key
		}
	}
}

func writeParties(w io.Writer, s genesis.Settings) {
	for _, party := range s.Parties {
		fmt.Fprintf(w, "party\t%q, with the replica %x", party.Name, []byte(party.Replica))
		if party.Operator != nil {
			fmt.Fprintf(w, " and the operator %x", []byte(party.Operator))
		}
		if party.Gateway != nil {
			fmt.Fprintf(w, " and the gateway %x", []byte(party.Gateway))
		}
		fmt.Fprintln(w)
	}
	if s.PartiesOnly {
		fmt.Fprintln(w, "parties-only\ttrue")
	}
	if s.DormantAfterMs != 0 {
		fmt.Fprintf(w, "dormant-after\t%s\n", (*millis)(&s.DormantAfterMs))
	}
}
