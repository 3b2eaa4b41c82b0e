package party

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/keeper"
	"github.com/quorumglass/quorumglass/internal/net/rendezvous"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/founding"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// Command returns "party", with all its commands.
func Command() *cobra.Command {
	return command.Group("party", "Found and keep a network with three to six other organisations",
		foundCommand(), joinCommand(), runCommand(), checkCommand(), replaceCommand(), admitCommand())
}

// meeting gives cmd a limit on its wait for the other parties.
func meeting(cmd *cobra.Command, run func(ctx context.Context, w io.Writer, args []string) error) *cobra.Command {
	wait := cmd.Flags().Duration("wait", time.Hour, "how long to wait for the other parties")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx, cancel := context.WithTimeout(cmd.Context(), *wait)
		defer cancel()
		err := run(ctx, cmd.OutOrStdout(), args)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("the other parties were not done within %v (--wait)", *wait)
		}
		return err
	}
	return cmd
}

// newParty gives cmd the flags of a site, and has it make the folder of its first argument.
func newParty(cmd *cobra.Command, join func(ctx context.Context, w io.Writer, s site, f folder, m member, args []string) error) *cobra.Command {
	var s site
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVar(&s.name, "name", "", "your organisation's name, which voters see")
	flags.StringVar(&s.address, "replica", "", "the `HOST:PORT` at which the other parties reach this machine")
	flags.StringVar(&s.url, "url", "", "the `URL` at which voters reach it")
	flags.StringVar(&s.cert, "tls-cert", "", "a certificate `file` for that URL; without one the gateway asks Let's Encrypt, and accepts its terms")
	flags.StringVar(&s.certKey, "tls-key", "", "the certificate's key `file`")
	flags.StringVar(&s.authority, "tls-ca", "", "a private authority's certificate `file`, if one has signed the gateways' certificates")
	flags.StringVar(&s.bind, "bind", "", "the one `IP` address to listen on (default all)")
	flags.StringVar(&s.admin, "admin", "127.0.0.1:9400", "the private `address` of the replica's metrics; the operator and the gateway take the next two ports")
	for _, name := range []string{"name", "replica", "url"} {
		cmd.MarkFlagRequired(name)
	}
	return meeting(cmd, func(ctx context.Context, w io.Writer, args []string) error {
		f, err := folderAt(args[0])
		if err != nil {
			return err
		}
		s.name, s.url = strings.TrimSpace(s.name), strings.TrimSuffix(s.url, "/")
		if err := s.create(f, func(m member) error { return join(ctx, w, s, f, m, args) }); err != nil {
			return err
		}
		fmt.Fprintf(w, "Move %s off this machine, and keep an offline copy of %s.\n", f.path(keeperKey), f.keys(ledger))
		return nil
	})
}

// host listens at the replica's port, which is open to the others and not yet in use.
func (s site) host(w io.Writer, size int, admit rendezvous.Admit, verb string) (rendezvous.Exchange, error) {
	listener, err := net.Listen("tcp", s.replicaListens())
	if err != nil {
		return nil, err
	}
	invitation := rendezvous.Invite(s.address)
	fmt.Fprintf(w, "Give this invitation to the other %d parties, for \"quorumglass party %s\":\n\n    %s\n\n", size-1, verb, invitation)
	return rendezvous.Host(listener, invitation, size, admit), nil
}

func visit(w io.Writer, text string) (rendezvous.Exchange, error) {
	invitation, err := rendezvous.ParseInvitation(text)
	if err != nil {
		return nil, command.UsageError{Err: err}
	}
	fmt.Fprintln(w, "Waiting for all the parties to come.")
	return rendezvous.Join(invitation, waitNotes(w)), nil
}

func finishFounding(ctx context.Context, w io.Writer, exchange rendezvous.Exchange, f folder, own hello) error {
	done, err := found(ctx, exchange, f, own)
	if exchange.End(err); err != nil {
		return command.WithHint(err, "nothing was kept; if the host is still waiting, run this again, and otherwise all begin again")
	}
	if err := cmp.Or(f.submitNames(done), f.writeNetwork(done.genesis, done.genesis.Gateways)); err != nil {
		return err
	}
	done.write(w)
	return nil
}

func foundCommand() *cobra.Command {
	var t terms
	var funds []string
	cmd := newParty(&cobra.Command{
		Use:   "found FOLDER --network NAME --parties N --name NAME --replica HOST:PORT --url URL",
		Short: "Host the founding of a network, and write your party's folder",
		Long: `Host the founding of a network. This prints an invitation, with which every other party
runs "quorumglass party join". It ends when all have come, and prints the network's id.
The host is trusted for nothing, provided that all compare that id by voice.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, w io.Writer, s site, f folder, m member, _ []string) (err error) {
		if t.Parties < fewestParties || t.Parties > genesis.MaxReplicas {
			return command.Usagef("--parties must be from %d to %d; with fewer, one party could fork the ledger or stop it", fewestParties, genesis.MaxReplicas)
		}
		if t.Funds, err = keeper.ParseFunds(funds); err != nil {
			return err
		}
		trial := t.plan([]member{m})
		trial.Replicas = slices.Repeat([]genesis.Replica{{Address: m.Address}}, t.Parties)
		if err := cmp.Or(m.check(t.AllowPrivate), genesis.CheckName(t.Network), founding.CheckPlan(trial)); err != nil {
			return command.UsageError{Err: err}
		}
		exchange, err := s.host(w, t.Parties, t.admitting(w), "join")
		if err != nil {
			return err
		}
		return finishFounding(ctx, w, exchange, f, hello{m, &t})
	})
	flags := cmd.Flags()
	flags.StringVar(&t.Network, "network", "", "the network's name")
	flags.IntVar(&t.Parties, "parties", 0, "how many parties there are, with you: 4 to 7")
	flags.StringSliceVar(&funds, "fund", nil, "an opening balance besides the parties' own, as `KEY=AMOUNT`")
	flags.StringVar(&t.Profile, "profile", "standard", "standard, or toy, which is insecure")
	flags.BoolVar(&t.AllowPrivate, "allow-private", false, "let gateways have http URLs") // as for "found plan"
	cmd.MarkFlagRequired("network")
	cmd.MarkFlagRequired("parties")
	return cmd
}

func joinCommand() *cobra.Command {
	return newParty(&cobra.Command{
		Use:   "join FOLDER INVITATION --name NAME --replica HOST:PORT --url URL",
		Short: "Take part in a founding that another party hosts, and write your party's folder",
		Args:  cobra.ExactArgs(2),
	}, func(ctx context.Context, w io.Writer, _ site, f folder, m member, args []string) error {
		exchange, err := visit(w, args[1])
		if err != nil {
			return err
		}
		return finishFounding(ctx, w, exchange, f, hello{Member: m})
	})
}

func runCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "run FOLDER",
		Short: "Run your replica, gateway and operator in the foreground, without systemd or Compose",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			f, _, err := open(args[0])
			if err != nil {
				return err
			}
			return f.run(cmd.Context(), cmd.ErrOrStderr())
		},
	}
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check FOLDER", Short: "Examine your three nodes, and list the parties", Args: cobra.ExactArgs(1)}
	wait := cmd.Flags().Duration("wait", 30*time.Second, "how long to wait for all to be well")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, g, err := open(args[0])
		if err != nil {
			return err
		}
		return f.check(cmd.Context(), cmd.OutOrStdout(), g, *wait)
	}
	return cmd
}

func replaceCommand() *cobra.Command {
	var genesisPath string
	var seat int
	cmd := newParty(&cobra.Command{
		Use:   "replace FOLDER --seat N --name NAME --replica HOST:PORT --url URL",
		Short: "As a newcomer, take the seat of a party that is lost or leaves, and write your party's folder",
		Long: `Take a party's seat in a running network. This prints an invitation, with which every
party that stays runs "quorumglass party admit". The one that goes takes no part.
Compare the id that it prints with all of them by voice, and start your nodes when it ends.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, w io.Writer, s site, f folder, m member, _ []string) error {
		g, err := genesis.Load(genesisPath)
		if err != nil {
			return command.WithHint(err, `name the network's genesis file with --genesis, or get it with "quorumglass genesis fetch"`)
		}
		n, err := readNetwork(ctx, g)
		if err != nil {
			return err
		}
		own := claim{n.id(), seat, &m, time.Now().UnixMilli()}
		if _, err := n.plan(own); err != nil {
			return command.UsageError{Err: err}
		}
		key, err := keyfile.Read(f.path(keeperKey))
		if err := cmp.Or(err, f.setStake(n.inForce.MinStake)); err != nil {
			return err
		}
		exchange, err := s.host(w, len(n.present().Replicas), n.admitting(w), "admit")
		if err != nil {
			return err
		}
		r, err := n.draft(ctx, exchange, f, own)
		if err == nil {
			r.write(w, n)
			fmt.Fprintln(w, "Read all of that id to the others, by voice or face to face. Waiting for them to sign.")
			err = r.vouch(ctx, exchange, key)
		}
		if exchange.End(err); err != nil {
			return command.WithHint(err, "nothing was kept, and the network is as it was; all may begin again")
		}
		if err := f.writeNetwork(n.eras.Published(), r.To.Gateways); err != nil {
			return err
		}
		fmt.Fprintln(w, "All have signed. Start your nodes now: the others are waiting for your replica.")
		return nil
	})
	cmd.Flags().IntVar(&seat, "seat", 0, `the number of the party that goes, as "quorumglass party check" lists it`)
	cmd.Flags().StringVar(&genesisPath, "genesis", genesisFile, "the network's genesis `file`")
	cmd.MarkFlagRequired("seat")
	return cmd
}

func admitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "admit FOLDER [INVITATION]",
		Short: "Give a party's seat to the newcomer who has invited you, while your nodes run",
		Long: `Give a party's seat to a newcomer. This shows the new list of parties and an id, and
signs only when you say that the newcomer and all the others have the same id. It then
waits for the newcomer's nodes, hands over, and gives the newcomer some coins.

If it is stopped after it has signed, run it again with no invitation.`,
		Args: cobra.RangeArgs(1, 2),
	}
	keyPath := cmd.Flags().String("keeper-key", "", "the `file` of your keeper's key (default keeper.key in the folder)")
	now := cmd.Flags().Bool("now", false, "do not wait, for up to ten minutes, for a moment when no poll is closing")
	return meeting(cmd, func(ctx context.Context, w io.Writer, args []string) error {
		f, g, err := open(args[0])
		if err != nil {
			return err
		}
		if len(args) == 2 {
			if err := f.approve(ctx, cmd.InOrStdin(), w, g, cmp.Or(*keyPath, f.path(keeperKey)), args[1]); err != nil {
				return err
			}
		} else if !home.Exists(f.path(handoverFolder, signedFile)) {
			return command.Usagef("no replacement is under way; give the newcomer's invitation")
		}
		patience := handover.LullPatience
		if *now {
			patience = 0
		}
		return command.WithHint(f.seat(ctx, w, g, patience), "to go on, run this again with no invitation")
	})
}

// approve takes the part of a party that stays, up to the signatures.
func (f folder) approve(ctx context.Context, in io.Reader, w io.Writer, g *genesis.Genesis, keyPath, invitation string) error {
	key, err := keyfile.Read(keyPath)
	if err != nil {
		return command.WithHint(err, "name your keeper's key with --keeper-key")
	}
	n, err := readNetwork(ctx, g)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(n.present().Replicas, func(r genesis.Replica) bool { return bytes.Equal(r.Keeper, keyfile.Public(key)) })
	if at < 0 {
		return command.Usagef("%s is not the key of any of this network's keepers", keyPath)
	}
	exchange, err := visit(w, invitation)
	if err != nil {
		return err
	}
	r, err := n.draft(ctx, exchange, f, claim{Network: n.id(), Seat: at + 1})
	if err == nil {
		r.write(w, n)
		r.writeOpenPolls(ctx, w, n)
		err = confirm(ctx, in, w)
	}
	if err == nil {
		err = command.WithHint(r.sign(ctx, exchange, f, key), "this party may have signed; if the others go on, run this again with no invitation")
	}
	exchange.End(err)
	return err
}

func confirm(ctx context.Context, in io.Reader, w io.Writer) error {
	fmt.Fprintln(w, "Have the newcomer and every other party confirmed all of that id, by voice or face to face? Type yes to sign.")
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(in).ReadString('\n') // with no line, the answer is no
		answer <- strings.TrimSpace(line)
	}()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case line := <-answer:
		if !strings.EqualFold(line, "yes") {
			return errors.New("the id was not confirmed, so this party has signed nothing")
		}
		return nil
	}
}
