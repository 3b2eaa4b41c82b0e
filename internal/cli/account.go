package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/paying"
	"github.com/quorumglass/quorumglass/internal/display"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type keyView struct {
	PublicKey display.HexBytes `json:"public_key"`
}

func (v keyView) WriteText(w io.Writer) { fmt.Fprintln(w, v.PublicKey) }

func keyCommand() *cobra.Command {
	create := command.User(&cobra.Command{
		Use:   "new FILE",
		Short: "Make a key, and print its public half, which names its account",
		Args:  cobra.ExactArgs(1),
	}, func(_ context.Context, s *command.Session, args []string) error {
		key, err := keyfile.Generate(args[0])
		if err != nil {
			return command.ExplainExisting(err, args[0])
		}
		return s.Print(keyView{display.HexBytes(keyfile.Public(key))})
	})
	show := command.User(&cobra.Command{
		Use:   "show [FILE]",
		Short: "Print a key's public half",
		Args:  cobra.MaximumNArgs(1),
	}, func(_ context.Context, s *command.Session, args []string) error {
		if len(args) == 1 {
			s.KeyPath = args[0]
		}
		key, err := s.Key()
		if err != nil {
			return err
		}
		return s.Print(keyView{display.HexBytes(keyfile.Public(key))})
	})
	return command.Group("key", "Make and show the keys of accounts, registrars and operators", create, show)
}

type balanceView struct {
	Account display.HexBytes `json:"account"`
	Balance uint64           `json:"balance"`
}

func (v balanceView) WriteText(w io.Writer) { fmt.Fprintln(w, v.Balance) }

func balanceCommand() *cobra.Command {
	return command.Network(&cobra.Command{
		Use:               "balance [ACCOUNT]",
		Short:             "Print what an account holds; by default that of --key",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
		account, err := s.PublicKey(args)
		if err != nil {
			return err
		}
		balance, err := c.Balance(ctx, account)
		if err != nil {
			return err
		}
		return s.Print(balanceView{display.HexBytes(account), balance})
	})
}

type transferView struct {
	To     display.HexBytes `json:"to"`
	Amount uint64           `json:"amount"`
	// Resumed says that an earlier run of the command had begun it.
	Resumed bool `json:"resumed,omitempty"`
}

func (v transferView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Transferred %d to %s\n", v.Amount, v.To)
}

func transferCommand() *cobra.Command {
	var flags paying.Flags
	cmd := &cobra.Command{
		Use:   "transfer ACCOUNT AMOUNT",
		Short: "Pay an account from that of --key",
		Long: `Pay an account from that of --key.

If the outcome is not known, it exits with 4. After that, or after a crash before it
has printed its result, run the same command again: it settles the first transfer, and
does not make a second. In a script, give --reference.`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags.Add(cmd.Flags())
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		to, err := s.PublicKey(args)
		if err != nil {
			return err
		}
		amount, err := strconv.ParseUint(args[1], 10, 64)
		if err != nil {
			return command.Usagef("%q is not an amount: want a whole number", args[1])
		}
		return transfer(ctx, s, flags, to, amount)
	})
}

func transfer(ctx context.Context, s *command.Session, flags paying.Flags, to ed25519.PublicKey, amount uint64) error {
	c, err := s.Connect()
	if err != nil {
		return err
	}
	key, err := s.Key()
	if err != nil {
		return err
	}
	flags.About = to
	payment, err := paying.Begin(ctx, s, c, key, flags, "transfer", to, amount)
	if err != nil {
		return err
	}
	defer payment.Unlock()
	_, err = payment.Pay(ctx, s, c, func() ([]byte, error) {
		ctx, cancel := s.Limit(ctx)
		defer cancel()
		return c.SignTransferWith(ctx, key, to, amount, payment.Nonce())
	})
	if err != nil {
		return err
	}
	if err := s.Print(transferView{display.HexBytes(to), amount, payment.Resumed}); err != nil {
		return err
	}
	return payment.Conclude(ctx)
}

type genesisView struct {
	ID      display.HexBytes `json:"id"`
	Name    string           `json:"name"`
	Profile string           `json:"profile"`
	// Unchanged says that a fetch found no era that the file lacked.
	Unchanged bool `json:"unchanged,omitempty"`
}

func newGenesisView(g *client.Genesis) genesisView {
	id := g.ID()
	return genesisView{ID: id[:], Name: display.Plain(g.Name), Profile: g.Profile}
}

func (v genesisView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Network %q, %s profile\n%s\n", v.Name, v.Profile, v.ID)
}

func genesisCommand() *cobra.Command {
	show := command.User(&cobra.Command{
		Use:   "show",
		Short: "Print the name and id of the network that --genesis founds",
		Args:  cobra.NoArgs,
	}, func(_ context.Context, s *command.Session, _ []string) error {
		g, err := s.Genesis()
		if err != nil {
			return err
		}
		return s.Print(newGenesisView(g))
	})
	fetch := command.User(&cobra.Command{
		Use:   "fetch [ID]",
		Short: "Download a gateway's genesis file to the path in --genesis",
		Long: `Download a gateway's genesis file to the path in --genesis. Everything else is
checked against this file, so give the network's ID, from a source that you trust.

If the file is there already, this adds the records of the network's later eras to it.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, fetchGenesis)
	update := command.User(&cobra.Command{
		Use:   "update FILE",
		Short: "Add the records of later eras to the genesis file, from a replica's or an archive's eras.json",
		Args:  cobra.ExactArgs(1),
	}, updateGenesis)
	return command.Group("genesis", "Get and show the one file that you must trust", show, fetch, update)
}

func fetchGenesis(ctx context.Context, s *command.Session, args []string) error {
	if len(s.Gateways) == 0 {
		return command.ErrNoGateway
	}
	g, err := genesisFromAny(ctx, s, args)
	if err != nil {
		return err
	}
	gatherEras(ctx, s, g)
	if had, err := s.Genesis(); err == nil && had.ID() == g.ID() {
		return addOfferedEras(s, had, g.Eras)
	}
	eras, err := era.Open(g)
	if err != nil {
		return command.CheckError{Err: err}
	}
	if err := durable.CreateFile(s.GenesisPath, eras.Published().Marshal(), 0o644); err != nil {
		return command.ExplainExisting(err, s.GenesisPath)
	}
	if len(args) == 0 {
		s.Note("This is only the gateway's word. Compare the id with one from a source that you trust.")
	}
	return s.Print(newGenesisView(g))
}

// genesisFromAny asks the gateways in their order, and the next as well if one is slow.
func genesisFromAny(ctx context.Context, s *command.Session, args []string) (g *client.Genesis, err error) {
	health, left := hedge.NewHealth(len(s.Gateways), nil), len(s.Gateways)
	ended := hedge.Run(ctx, hedge.Call[*client.Genesis]{
		Peers:    health.From(0),
		Health:   health,
		Patience: min(command.QuietFor, s.Timeout/time.Duration(2*left)),
		Ask: func(ctx context.Context, i int) (*client.Genesis, error) {
			return genesisFrom(ctx, s, s.Gateways[i], args)
		},
		Weigh: func(_ int, offered *client.Genesis, failure error) hedge.Verdict {
			if g, err = offered, failure; err == nil {
				return hedge.Done
			}
			if left--; left > 0 {
				s.Warn("%v; trying another gateway", err)
			}
			return hedge.Drop
		},
	})
	return g, cmp.Or(err, ended)
}

// gatherEras gives g the true eras that any gateway has. Just after a handover, some have yet to learn of it.
func gatherEras(ctx context.Context, s *command.Session, g *client.Genesis) {
	ctx, cancel := context.WithTimeout(ctx, command.QuietFor)
	defer cancel()
	id := []string{newGenesisView(g).ID.String()}
	offers := make([]*client.Genesis, len(s.Gateways))
	var asking sync.WaitGroup
	for i, gateway := range s.Gateways {
		asking.Go(func() { offers[i], _ = genesisFrom(ctx, s, gateway, id) }) // one has answered already
	}
	asking.Wait()
	var sound [][]byte
	for _, offer := range append(offers, g) {
		if offer == nil {
			continue
		}
		// One gateway's false record must not keep the others' true ones out.
		if eras, err := era.Open(offer); err == nil {
			sound = append(sound, eras.Published().Eras...)
		}
	}
	g.Eras = sound
}

// genesisFrom wants the network whose id is in args, if one is.
func genesisFrom(ctx context.Context, s *command.Session, gateway string, args []string) (*client.Genesis, error) {
	ctx, cancel := s.Limit(ctx)
	defer cancel()
	g, err := client.FetchGenesis(ctx, gateway)
	if err != nil {
		return nil, err
	}
	if id := newGenesisView(g).ID; len(args) == 1 && args[0] != id.String() {
		return nil, command.CheckError{Err: fmt.Errorf("the gateway offers network %s, not %s", id, args[0])}
	}
	return g, nil
}
