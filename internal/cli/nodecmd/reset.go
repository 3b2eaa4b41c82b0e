package nodecmd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/node/ledger/ceremony"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// stoppedCommand is userCommand for work on the folders of a replica that is not running.
func stoppedCommand(cmd *cobra.Command, run func(s *command.Session, g *genesis.Genesis, replica *ceremony.Stopped, args []string) error) *cobra.Command {
	keys := cmd.Flags().String("keys", "keys", "the replica's keys `folder`")
	data := cmd.Flags().String("data", "data", "the replica's data `folder`")
	command.User(cmd, func(_ context.Context, s *command.Session, args []string) error {
		g, err := genesis.Load(s.GenesisPath)
		if err != nil {
			return command.WithHint(err, "name the network's genesis file with --genesis")
		}
		log := slog.New(slog.NewTextHandler(s.Notes, &slog.HandlerOptions{Level: slog.LevelWarn}))
		replica, err := ceremony.OpenStopped(g, *keys, *data, log)
		if err != nil {
			return err
		}
		return run(s, g, replica, args)
	})
	for _, unused := range []string{"gateway", "key", "timeout"} {
		cmd.Flags().MarkHidden(unused)
	}
	return cmd
}

func WithResetTools(node *cobra.Command) *cobra.Command {
	node.AddCommand(command.Group("reset", "Start a stuck network again from one copy of the ledger; read the runbook first",
		resetFloorCommand(), resetPlanCommand(), resetSignCommand(), resetApplyCommand()))
	return node
}

func resetFloorCommand() *cobra.Command {
	var restored bool
	cmd := stoppedCommand(&cobra.Command{
		Use:   "floor FILE",
		Short: "Write down the last log that this replica signed, for the other keepers",
		Args:  cobra.ExactArgs(1),
	}, func(s *command.Session, _ *genesis.Genesis, replica *ceremony.Stopped, args []string) error {
		report, err := replica.Report(restored)
		if err != nil {
			return err
		}
		if err := saveIndented(args[0], report); err != nil {
			return err
		}
		return s.Print(floorView{report})
	})
	// Keeps a plan from trusting a floor that may be too low; there is no gain to measure. Off, because an unknown
	// floor leaves a plan less to prove. Turn it on whenever the keys folder is from a copy (journal/reset.md).
	cmd.Flags().BoolVar(&restored, "restored", false, "say that the keys folder is from a backup, so the replica may have signed more")
	return cmd
}

func resetPlanCommand() *cobra.Command {
	var rosterPath string
	cmd := stoppedCommand(&cobra.Command{
		Use:   "plan FILE FLOOR...",
		Short: "Check this replica's copy, propose to start from it, and say what that would lose",
		Args:  cobra.MinimumNArgs(2),
	}, func(s *command.Session, g *genesis.Genesis, replica *ceremony.Stopped, args []string) error {
		reports := make([]reset.Report, len(args)-1)
		for i, path := range args[1:] {
			if err := loadJSON(path, &reports[i]); err != nil {
				return err
			}
		}
		var seating *genesis.Genesis
		if rosterPath != "" {
			var err error
			if seating, err = genesis.Load(rosterPath); err != nil {
				return err
			}
		}
		plan, err := replica.Plan(reports, seating)
		if err != nil {
			return command.WithHint(err, "another replica's copy may do")
		}
		verdict, err := plan.Judge(g)
		if err != nil {
			return err
		}
		if err := saveIndented(args[0], plan); err != nil {
			return err
		}
		return s.Print(viewOfPlan(plan, verdict))
	})
	cmd.Flags().StringVar(&rosterPath, "roster", "", "make it a loss, after which the replicas, signers, beacon and shards are those of this genesis `file`")
	return cmd
}

func resetSignCommand() *cobra.Command {
	return command.User(&cobra.Command{
		Use:   "sign PLAN",
		Short: "Sign the charter of a plan with loss, with the keeper's key of --key; this needs no network",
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
		plan, err := loadPlan(args)
		if err != nil {
			return err
		}
		verdict, err := plan.Judge(g)
		if err != nil {
			return err
		}
		if err := plan.SignCharter(verdict, key); err != nil {
			return command.UsageError{Err: err}
		}
		if err := saveIndented(args[0], plan); err != nil {
			return err
		}
		return s.Print(viewOfPlan(plan, verdict))
	})
}

// loadPlan joins the signatures in some copies of one plan.
func loadPlan(paths []string) (plan reset.Plan, err error) {
	if err := loadJSON(paths[0], &plan); err != nil {
		return plan, err
	}
	for _, path := range paths[1:] {
		var other reset.Plan
		if err := loadJSON(path, &other); err != nil {
			return plan, err
		}
		if err := plan.Merge(other); err != nil {
			return plan, command.Usagef("%s and %s: %v", paths[0], path, err)
		}
	}
	return plan, nil
}

func resetApplyCommand() *cobra.Command {
	var consent ceremony.Consent
	cmd := stoppedCommand(&cobra.Command{
		Use:   "apply PLAN...",
		Short: "Check a plan, and ready this replica's folders to start as it says",
		Args:  cobra.MinimumNArgs(1),
	}, func(s *command.Session, g *genesis.Genesis, replica *ceremony.Stopped, args []string) error {
		plan, err := loadPlan(args)
		if err != nil {
			return err
		}
		verdict, err := replica.Apply(plan, consent)
		if errors.Is(err, era.ErrUnsigned) {
			return command.WithHint(err, `have the keepers run "quorumglass ledger reset sign", and give every signed copy of the plan`)
		}
		if errors.Is(err, ceremony.ErrUnsignedState) {
			viewOfPlan(plan, verdict).WriteText(s.Notes)
			return command.WithHint(err, "look for a copy that has one; failing that, agree with the other keepers to give --accept-unsigned-state")
		}
		if _, soon := errors.AsType[*ceremony.TooSoonError](err); soon {
			return command.WithHint(err, "apply the same plan again once that time has passed")
		}
		if errors.Is(err, ceremony.ErrMayLose) {
			viewOfPlan(plan, verdict).WriteText(s.Notes)
			return command.WithHint(err, "look for a better copy or more floors; failing that, have the keepers sign the plan, and give --accept-loss")
		}
		if err != nil {
			return err
		}
		view := viewOfPlan(plan, verdict)
		view.Applied = true
		return s.Print(view)
	})
	// Restarts a network when no copy can be proved whole; there is no gain to measure. Off, because what was
	// confirmed may then be lost. Turn it on only when no better copy is left (journal/reset.md).
	cmd.Flags().BoolVar(&consent.Loss, "accept-loss", false, "go on even if what was confirmed may be lost")
	// Restarts from a copy whose signed snapshot is gone; there is no gain to measure. Off, because its balances
	// and sums then rest on one keeper's word. Turn it on only if no other copy loses nothing
	// (journal/bugs/only-snapshot-damaged.md).
	cmd.Flags().BoolVar(&consent.UnsignedState, "accept-unsigned-state", false, "go on even if the copy has lost its signed snapshot")
	return cmd
}

// saveIndented replaces only a file of the same kind. With a name left out, the next is that of a floor.
func saveIndented[T any](path string, value T) error {
	old, _ := os.ReadFile(path) // one that cannot be read is of no kind
	decoder := json.NewDecoder(bytes.NewReader(old))
	decoder.DisallowUnknownFields()
	if err := command.CheckAbsent(path); err != nil && decoder.Decode(new(T)) != nil {
		return err
	}
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(text, '\n'), 0o644)
}

func loadJSON(path string, value any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

type floorView struct{ reset.Report }

func (v floorView) WriteText(w io.Writer) {
	fmt.Fprintf(w, "Replica %d last signed a log of size %d. Keep it stopped until the reset is applied.\n", v.Replica, v.Floor.Size)
	if v.Restored {
		fmt.Fprintln(w, "It counts as restored from a copy, so it may have signed more. If its floor is the latest after all, see \"Restore a machine\" in the runbook.")
	}
}
