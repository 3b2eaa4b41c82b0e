package nodecmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/eras"
	"github.com/quorumglass/quorumglass/internal/node/ledger/handover"
	"github.com/quorumglass/quorumglass/internal/node/ledger/home"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func HandoverCommand() *cobra.Command {
	return command.Group("handover", "Replace or add keepers while the network runs; read the runbook first",
		handoverPlanCommand(), handoverJoinCommand(), handoverSignCommand(), handoverSubmitCommand(), handoverFinishCommand())
}

// seatFlags are the lists of NUMBER=VALUE that describe a handover.
type seatFlags struct{ seats, boxes, moved []string }

func (f seatFlags) parse() (handover.Wish, error) {
	wish := handover.Wish{Newcomers: map[int]handover.Newcomer{}, Moved: map[int]string{}}
	return wish, errors.Join(
		eachNumbered("seat", f.seats, func(number int, address string) error {
			if _, twice := wish.Newcomers[number]; twice {
				return command.Usagef("--seat %d is given twice", number)
			}
			wish.Newcomers[number] = handover.Newcomer{Address: address}
			return checkAddress("seat", address)
		}),
		eachNumbered("box", f.boxes, func(number int, line string) error {
			newcomer, isNew := wish.Newcomers[number]
			if !isNew {
				return command.Usagef("--box %d has no --seat %d", number, number)
			}
			boxes, err := parseBoxes("box", []string{line})
			newcomer.Boxes = append(newcomer.Boxes, boxes...)
			wish.Newcomers[number] = newcomer
			return err
		}),
		eachNumbered("moved", f.moved, func(number int, address string) error {
			wish.Moved[number] = address
			return checkAddress("moved", address)
		}))
}

func eachNumbered(flag string, texts []string, take func(number int, value string) error) error {
	for _, text := range texts {
		digits, value, _ := strings.Cut(text, "=")
		number, err := strconv.Atoi(digits)
		if err != nil {
			return command.Usagef("--%s %s: want a replica's number before the = sign", flag, text)
		}
		if err := take(number, value); err != nil {
			return err
		}
	}
	return nil
}

func handoverPlanCommand() *cobra.Command {
	var given seatFlags
	cmd := &cobra.Command{
		Use:   "plan FOLDER --seat NUMBER=ADDRESS...",
		Short: "Write the plan of the next roster, for its keepers to join",
		Args:  cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&given.seats, "seat", nil, "a newcomer's replica, as `NUMBER=ADDRESS`: it replaces the keeper of that number, or takes the next")
	flags.StringArrayVar(&given.boxes, "box", nil, "a newcomer's box, as `NUMBER=LINE` from settings sign-box; give one for each shard that runs apart, in order")
	flags.StringArrayVar(&given.moved, "moved", nil, "where a replica that stays is now, as `NUMBER=ADDRESS`, if it has moved")
	signers := flags.Int("signers", 0, "how many replicas must agree (default as now, or more than two thirds if the roster grows)")
	return command.Network(cmd, func(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
		path := filepath.Join(args[0], handover.PlanName)
		wish, err := given.parse()
		if err := errors.Join(err, command.CheckAbsent(path)); err != nil {
			return err
		}
		wish.Signers = *signers
		inForce, err := c.Settings(ctx)
		if err = cmp.Or(err, inForce.CheckWhole()); err != nil {
			return err
		}
		plan, err := handover.Plan(c.Evidence().Eras(), inForce, wish, time.Now())
		if err != nil {
			return command.UsageError{Err: err}
		}
		planned, err := plan.Ceremony(c.Genesis())
		if err != nil {
			return err
		}
		if err := durable.MkdirAll(args[0]); err != nil {
			return err
		}
		if err := plan.Write(path); err != nil {
			return err
		}
		view := viewOfHandover(c.Evidence().Eras().Present().Network, planned)
		view.Next = fmt.Sprintf("Send %s to each of these keepers, with their number.", path)
		return s.Print(view)
	})
}

func handoverJoinCommand() *cobra.Command {
	var founder ceremony.Founder
	cmd := &cobra.Command{
		Use:   "join FOLDER --number N --keys FOLDER --data FOLDER",
		Short: "Take one keeper's part in making the next roster's keys, on that replica's machine",
		Long: `Take one keeper's part in the ceremony that FOLDER/plan.json describes. Every keeper of
the next roster runs it, up to three times, just like "quorumglass found join". A replica
that stays keeps running meanwhile. Nothing in FOLDER is secret.

The last time it writes FOLDER/charter.json, and prints the new era's id. Compare that
with every other keeper's, by voice or face to face, before anybody signs.`,
		Args: cobra.ExactArgs(1),
	}
	keeper := addFounderFlags(cmd, &founder)
	return command.User(cmd, func(_ context.Context, s *command.Session, args []string) error {
		g, err := s.Genesis()
		if err != nil {
			return err
		}
		if founder.Folder = args[0]; *keeper != "" {
			if founder.Keeper, err = keyfile.ParsePublic(*keeper); err != nil {
				return command.Usagef("--keeper: %w", err)
			}
		}
		progress, err := founder.JoinHandover(g)
		if errors.Is(err, ceremony.ErrFounded) {
			return command.Usagef("%s has already finished this ceremony", founder.KeysDir)
		} else if err != nil {
			return command.WithHint(err, "check the folders, the flags and the files that were copied, and run this again; if a card or a deal is still blamed, begin again with a new plan")
		}
		view := joinView{Folder: founder.Folder, Wrote: progress.Wrote, Awaits: progress.Awaits, keysDir: founder.KeysDir}
		if progress.Genesis != nil {
			view.Era = fmt.Sprintf("%x", progress.Genesis.EraID())
		}
		return s.Print(view)
	})
}

func openHandover(s *command.Session, paths []string) (handover.Change, error) {
	g, err := s.Genesis()
	if err != nil {
		return handover.Change{}, err
	}
	paper, err := handover.Read(paths...)
	if err != nil {
		return handover.Change{}, err
	}
	return paper.Open(g)
}

func handoverSignCommand() *cobra.Command {
	return command.User(&cobra.Command{
		Use:   "sign CHARTER",
		Short: "Sign a charter, with a present keeper's key as --key; this needs no network",
		Args:  cobra.ExactArgs(1),
	}, func(_ context.Context, s *command.Session, args []string) error {
		change, err := openHandover(s, args)
		if err != nil {
			return err
		}
		key, err := s.Key()
		if err != nil {
			return err
		}
		if err := change.Sign(key); err != nil {
			return command.Usagef("%s: %w", s.KeyPath, err)
		}
		if err := change.Write(args[0]); err != nil {
			return err
		}
		view := viewOfHandover(change.From, change.To)
		view.Next = fmt.Sprintf("Signed. This copy has %d of the %d signatures that it takes. Check all of the above before you pass it on.", len(change.Era.Signatures), change.From.Signers)
		return s.Print(view)
	})
}

// replicasCommand is userCommand for one that calls the replicas itself.
func replicasCommand(cmd *cobra.Command, run func(ctx context.Context, s *command.Session, dialer transport.Dialer, args []string) error) *cobra.Command {
	proxyText := cmd.Flags().String("proxy", "", proxyHelp)
	return command.User(cmd, func(ctx context.Context, s *command.Session, args []string) error {
		proxy, err := parseProxy(*proxyText)
		if err != nil {
			return err
		}
		return run(ctx, s, transport.Dialer{Proxy: proxy}, args)
	})
}

func handoverSubmitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "submit CHARTER...",
		Short: "Begin the new era once all its replicas are ready, given copies that enough keepers have signed",
		Long: `Begin the new era once all its replicas are ready, given copies that enough keepers
have signed.

That holds receipts up for some seconds. So it first waits for a moment at which no
poll is closing, or the fewest are: for up to ten minutes, or half of any --timeout.`,
		Args: cobra.MinimumNArgs(1),
	}
	now := cmd.Flags().Bool("now", false, "do not wait for polls that are closing")
	return replicasCommand(cmd, func(ctx context.Context, s *command.Session, dialer transport.Dialer, paths []string) error {
		patience, timeout := handover.LullPatience, s.Timeout
		switch {
		case *now:
			patience = 0
		case cmd.Flags().Changed("timeout"):
			patience = min(patience, timeout/2)
		default:
			timeout += patience
		}
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		change, err := openHandover(s, paths)
		if err != nil {
			return err
		}
		view := viewOfHandover(change.From, change.To)
		if view.MustCopy > 0 {
			size, _ := handover.Level(ctx, dialer, change.To) // all are still in the present era, and give its size
			s.Warn("the ledger will pause until %d of the newcomers have copied about %d MiB each", view.MustCopy, size>>20+1)
		}
		var last string
		_, err = change.SubmitInLull(ctx, dialer, patience, func(why error) {
			if why.Error() != last && !s.JSON {
				s.Note("Waiting for %v", why)
			}
			last = why.Error()
		})
		if errors.Is(err, era.ErrUnsigned) {
			return command.WithHint(err, `have the keepers run "quorumglass handover sign", and give every signed copy`)
		} else if err != nil && ctx.Err() != nil {
			return command.WithHint(fmt.Errorf("%w: %s", err, last), "it is safe to run this again")
		} else if err != nil {
			return err
		}
		view.Next = `The era has begun. Keep every leaver running until "quorumglass handover finish" succeeds.`
		return s.Print(view)
	})
}

func handoverFinishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Once every replica and box is level, erase this machine's keys of past eras",
		Args:  cobra.NoArgs,
	}
	keys := cmd.Flags().String("keys", "keys", "the replica's keys `folder`")
	ledgers := cmd.Flags().StringSlice("ledgers", nil, "the present replicas' `addresses` in order, if they have moved")
	return replicasCommand(cmd, func(ctx context.Context, s *command.Session, dialer transport.Dialer, _ []string) error {
		g, err := s.Genesis()
		if err != nil {
			return err
		}
		chain, err := eras.Known(g, *keys)
		if err != nil {
			return err
		}
		filed, err := era.Open(g)
		if err != nil {
			return err
		}
		_, _ = chain.Take(filed.Records()...) // for a replica that was down; its own come first, and may rule these out
		present := *chain.Present().Network
		if present.Charter() == nil {
			return command.Usagef("the replica with the keys in %s knows of no handover", *keys)
		}
		present.Replicas = slices.Clone(present.Replicas)
		if len(*ledgers) != 0 && len(*ledgers) != len(present.Replicas) {
			return command.Usagef("%d addresses are given for %d replicas", len(*ledgers), len(present.Replicas))
		}
		for i, address := range *ledgers {
			present.Replicas[i].Address = address
		}
		ctx, cancel := context.WithTimeout(ctx, s.Timeout)
		defer cancel()
		if _, err := handover.Level(ctx, dialer, &present); err != nil {
			return command.WithHint(api.Refuse(api.Reason_REASON_UNAVAILABLE, "nothing was erased: %v", err), "run this again later, and keep every leaver running meanwhile")
		}
		erased, err := home.At(*keys, "").ErasePast(chain)
		if err != nil {
			return err
		}
		return s.Print(erasedView{erased})
	})
}

type erasedView struct {
	Erased []string `json:"erased"`
}

func (v erasedView) WriteText(w io.Writer) {
	fmt.Fprintln(w, "Every replica and box is level, so leavers may stop.")
	for _, path := range v.Erased {
		fmt.Fprintf(w, "Erased %s. Erase its offline copy too.\n", path)
	}
}
