package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type keyView struct {
	PublicKey hexBytes `json:"public_key"`
}

func (v keyView) writeText(w io.Writer) { fmt.Fprintln(w, v.PublicKey) }

func keyCommand() *cobra.Command {
	create := userCommand(&cobra.Command{
		Use:   "new FILE",
		Short: "Make a key, and print its public half, which names its account",
		Args:  cobra.ExactArgs(1),
	}, func(_ context.Context, s *session, args []string) error {
		key, err := keyfile.Generate(args[0])
		if err != nil {
			return explainExisting(err, args[0])
		}
		return s.print(keyView{hexBytes(keyfile.Public(key))})
	})
	show := userCommand(&cobra.Command{
		Use:   "show [FILE]",
		Short: "Print a key's public half",
		Args:  cobra.MaximumNArgs(1),
	}, func(_ context.Context, s *session, args []string) error {
		if len(args) == 1 {
			s.keyPath = args[0]
		}
		key, err := s.key()
		if err != nil {
			return err
		}
		return s.print(keyView{hexBytes(keyfile.Public(key))})
	})
	return group("key", "Make and show the keys of accounts, registrars and operators", create, show)
}

// explainExisting rewords the refusal to replace a file that cannot be made again.
func explainExisting(err error, path string) error {
	if errors.Is(err, fs.ErrExist) {
		return withHint(fmt.Errorf("%s exists already", path), "name another file, or move that one away")
	}
	return err
}

func checkAbsent(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return explainExisting(fs.ErrExist, path)
	}
	return nil
}

// publicKey returns the key that args name or, if they name none, the session's.
func (s *session) publicKey(args []string) (ed25519.PublicKey, error) {
	if len(args) == 0 {
		key, err := s.key()
		if err != nil {
			return nil, err
		}
		return keyfile.Public(key), nil
	}
	key, err := keyfile.ParsePublic(args[0])
	if err != nil {
		return nil, usageError{err}
	}
	return key, nil
}

type balanceView struct {
	Account hexBytes `json:"account"`
	Balance uint64   `json:"balance"`
}

func (v balanceView) writeText(w io.Writer) { fmt.Fprintln(w, v.Balance) }

func balanceCommand() *cobra.Command {
	return networkCommand(&cobra.Command{
		Use:               "balance [ACCOUNT]",
		Short:             "Print what an account holds; by default that of --key",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, func(ctx context.Context, s *session, c *client.Client, args []string) error {
		account, err := s.publicKey(args)
		if err != nil {
			return err
		}
		balance, err := c.Balance(ctx, account)
		if err != nil {
			return err
		}
		return s.print(balanceView{hexBytes(account), balance})
	})
}

type transferView struct {
	To     hexBytes `json:"to"`
	Amount uint64   `json:"amount"`
	// Resumed says that an earlier run of the command had begun it.
	Resumed bool `json:"resumed,omitempty"`
}

func (v transferView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Transferred %d to %s\n", v.Amount, v.To)
}

func transferCommand() *cobra.Command {
	var paying paymentFlags
	cmd := &cobra.Command{
		Use:   "transfer ACCOUNT AMOUNT",
		Short: "Pay an account from that of --key",
		Long: `Pay an account from that of --key.

If the outcome is not known, it exits with 4. After that, or after a crash, run the
same command again: it settles the first transfer, and does not make a second.`,
		Args:              cobra.ExactArgs(2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	paying.add(cmd.Flags())
	return userCommand(cmd, func(ctx context.Context, s *session, args []string) error {
		to, err := s.publicKey(args)
		if err != nil {
			return err
		}
		amount, err := strconv.ParseUint(args[1], 10, 64)
		if err != nil {
			return usagef("%q is not an amount: want a whole number", args[1])
		}
		return transfer(ctx, s, paying, to, amount)
	})
}

func transfer(ctx context.Context, s *session, paying paymentFlags, to ed25519.PublicKey, amount uint64) error {
	c, err := s.connect()
	if err != nil {
		return err
	}
	key, err := s.key()
	if err != nil {
		return err
	}
	paying.about = to
	payment, err := s.beginPayment(ctx, c, key, paying, "transfer", to, amount)
	if err != nil {
		return err
	}
	defer payment.unlock()
	_, err = payment.pay(ctx, s, c, func() ([]byte, error) {
		ctx, cancel := s.limit(ctx)
		defer cancel()
		return c.SignTransfer(ctx, key, to, amount)
	})
	if err != nil {
		return err
	}
	if err := s.print(transferView{hexBytes(to), amount, payment.resumed}); err != nil {
		return err
	}
	return payment.conclude(ctx)
}

type genesisView struct {
	ID      hexBytes `json:"id"`
	Name    string   `json:"name"`
	Profile string   `json:"profile"`
	// Unchanged says that a fetch found no era that the file lacked.
	Unchanged bool `json:"unchanged,omitempty"`
}

func newGenesisView(g *client.Genesis) genesisView {
	id := g.ID()
	return genesisView{ID: id[:], Name: plain(g.Name), Profile: g.Profile}
}

func (v genesisView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Network %q, %s profile\n%s\n", v.Name, v.Profile, v.ID)
}

func genesisCommand() *cobra.Command {
	show := userCommand(&cobra.Command{
		Use:   "show",
		Short: "Print the name and id of the network that --genesis founds",
		Args:  cobra.NoArgs,
	}, func(_ context.Context, s *session, _ []string) error {
		g, err := s.genesis()
		if err != nil {
			return err
		}
		return s.print(newGenesisView(g))
	})
	fetch := userCommand(&cobra.Command{
		Use:   "fetch [ID]",
		Short: "Download a gateway's genesis file to the path in --genesis",
		Long: `Download a gateway's genesis file to the path in --genesis. Everything else is
checked against this file, so give the network's ID, from a source that you trust.

If the file is there already, this adds the records of the network's later eras to it.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, fetchGenesis)
	update := userCommand(&cobra.Command{
		Use:   "update FILE",
		Short: "Add the records of later eras to the genesis file, from a replica's or an archive's eras.json",
		Args:  cobra.ExactArgs(1),
	}, updateGenesis)
	return group("genesis", "Get and show the one file that you must trust", show, fetch, update)
}

func fetchGenesis(ctx context.Context, s *session, args []string) error {
	if len(s.gateways) == 0 {
		return errNoGateway
	}
	g, err := s.genesisFromAny(ctx, args)
	if err != nil {
		return err
	}
	s.gatherEras(ctx, g)
	if had, err := s.genesis(); err == nil && had.ID() == g.ID() {
		return s.addOfferedEras(had, g.Eras)
	}
	eras, err := era.Open(g)
	if err != nil {
		return checkError{err}
	}
	if err := durable.CreateFile(s.genesisPath, eras.Published().Marshal(), 0o644); err != nil {
		return explainExisting(err, s.genesisPath)
	}
	if len(args) == 0 {
		s.note("This is only the gateway's word. Compare the id with one from a source that you trust.")
	}
	return s.print(newGenesisView(g))
}

// genesisFromAny asks the gateways in their order, and the next as well if one is slow.
func (s *session) genesisFromAny(ctx context.Context, args []string) (g *client.Genesis, err error) {
	health, left := hedge.NewHealth(len(s.gateways), nil), len(s.gateways)
	ended := hedge.Run(ctx, hedge.Call[*client.Genesis]{
		Peers:    health.From(0),
		Health:   health,
		Patience: min(quietFor, s.timeout/time.Duration(2*left)),
		Ask: func(ctx context.Context, i int) (*client.Genesis, error) {
			return s.genesisFrom(ctx, s.gateways[i], args)
		},
		Weigh: func(_ int, offered *client.Genesis, failure error) hedge.Verdict {
			if g, err = offered, failure; err == nil {
				return hedge.Done
			}
			if left--; left > 0 {
				s.warn("%v; trying another gateway", err)
			}
			return hedge.Drop
		},
	})
	return g, cmp.Or(err, ended)
}

// gatherEras gives g the true eras that any gateway has. Just after a handover, some have yet to learn of it.
func (s *session) gatherEras(ctx context.Context, g *client.Genesis) {
	ctx, cancel := context.WithTimeout(ctx, quietFor)
	defer cancel()
	id := []string{newGenesisView(g).ID.String()}
	offers := make([]*client.Genesis, len(s.gateways))
	var asking sync.WaitGroup
	for i, gateway := range s.gateways {
		asking.Go(func() { offers[i], _ = s.genesisFrom(ctx, gateway, id) }) // one has answered already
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
func (s *session) genesisFrom(ctx context.Context, gateway string, args []string) (*client.Genesis, error) {
	ctx, cancel := s.limit(ctx)
	defer cancel()
	g, err := client.FetchGenesis(ctx, gateway)
	if err != nil {
		return nil, err
	}
	if id := newGenesisView(g).ID; len(args) == 1 && args[0] != id.String() {
		return nil, checkError{fmt.Errorf("the gateway offers network %s, not %s", id, args[0])}
	}
	return g, nil
}
