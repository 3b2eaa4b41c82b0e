package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/node/ledger"
	"github.com/quorumglass/quorumglass/internal/node/ledger/reset"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

// stoppedCommand is userCommand for work on the folders of a replica that is not running.
func stoppedCommand(cmd *cobra.Command, run func(s *session, g *genesis.Genesis, replica *ledger.Stopped, args []string) error) *cobra.Command {
	keys := cmd.Flags().String("keys", "keys", "the replica's keys `folder`")
	data := cmd.Flags().String("data", "data", "the replica's data `folder`")
	userCommand(cmd, func(_ context.Context, s *session, args []string) error {
		g, err := genesis.Load(s.genesisPath)
		if err != nil {
			return withHint(err, "name the network's genesis file with --genesis")
		}
		log := slog.New(slog.NewTextHandler(s.notes, &slog.HandlerOptions{Level: slog.LevelWarn}))
		replica, err := ledger.OpenStopped(g, *keys, *data, log)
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

func withResetTools(node *cobra.Command) *cobra.Command {
	node.AddCommand(group("reset", "Start a stuck network again from one copy of the ledger; read the runbook first",
		resetFloorCommand(), resetPlanCommand(), resetApplyCommand()))
	return node
}

func resetFloorCommand() *cobra.Command {
	var restored bool
	cmd := stoppedCommand(&cobra.Command{
		Use:   "floor FILE",
		Short: "Write down the last log that this replica signed, for the other keepers",
		Args:  cobra.ExactArgs(1),
	}, func(s *session, _ *genesis.Genesis, replica *ledger.Stopped, args []string) error {
		report, err := replica.Report(restored)
		if err != nil {
			return err
		}
		if err := saveIndented(args[0], report); err != nil {
			return err
		}
		return s.print(floorView{report})
	})
	// Keeps a plan from trusting a floor that may be too low; there is no gain to measure. Off, because an unknown
	// floor leaves a plan less to prove. Turn it on whenever the keys folder is from a copy (journal/reset.md).
	cmd.Flags().BoolVar(&restored, "restored", false, "say that the keys folder is from a backup, so the replica may have signed more")
	return cmd
}

func resetPlanCommand() *cobra.Command {
	return stoppedCommand(&cobra.Command{
		Use:   "plan FILE FLOOR...",
		Short: "Check this replica's copy, propose to start from it, and say what that would lose",
		Args:  cobra.MinimumNArgs(2),
	}, func(s *session, g *genesis.Genesis, replica *ledger.Stopped, args []string) error {
		reports := make([]reset.Report, len(args)-1)
		for i, path := range args[1:] {
			if err := loadJSON(path, &reports[i]); err != nil {
				return err
			}
		}
		plan, err := replica.Plan(reports)
		if err != nil {
			return withHint(err, "another replica's copy may do")
		}
		verdict, err := plan.Judge(g)
		if err != nil {
			return err
		}
		if err := saveIndented(args[0], plan); err != nil {
			return err
		}
		return s.print(viewOfPlan(g, plan, verdict))
	})
}

func resetApplyCommand() *cobra.Command {
	var consent ledger.Consent
	cmd := stoppedCommand(&cobra.Command{
		Use:   "apply PLAN",
		Short: "Check a plan, and ready this replica's folders to start as it says",
		Args:  cobra.ExactArgs(1),
	}, func(s *session, g *genesis.Genesis, replica *ledger.Stopped, args []string) error {
		var plan reset.Plan
		if err := loadJSON(args[0], &plan); err != nil {
			return err
		}
		verdict, err := replica.Apply(plan, consent)
		view := viewOfPlan(g, plan, verdict)
		view.Applied = err == nil
		if errors.Is(err, ledger.ErrUnsignedState) {
			view.writeText(s.notes)
			return withHint(err, "look for a copy that has one; failing that, agree with the other keepers to give --accept-unsigned-state")
		}
		if _, soon := errors.AsType[*ledger.TooSoonError](err); soon {
			return withHint(err, "apply the same plan again once that time has passed")
		}
		if errors.Is(err, ledger.ErrMayLose) {
			view.writeText(s.notes)
			return withHint(err, "look for a better copy or more floors; failing that, give --accept-loss")
		}
		if err != nil {
			return err
		}
		return s.print(view)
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
	if err := checkAbsent(path); err != nil && decoder.Decode(new(T)) != nil {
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

func (v floorView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Replica %d last signed a log of size %d. Keep it stopped until the reset is applied.\n", v.Replica, v.Floor.Size)
}

type planView struct {
	Source int        `json:"source"`
	Copy   reset.Head `json:"copy"`
	reset.Verdict
	// NotBefore is when the writes have expired whose refusals the copy may lack.
	NotBefore time.Time `json:"not_before,omitzero"`
	Unsigned  bool      `json:"unsigned_state"`
	Applied   bool      `json:"applied"`
}

func viewOfPlan(g *genesis.Genesis, plan reset.Plan, verdict reset.Verdict) planView {
	view := planView{Source: plan.Source, Copy: plan.Copy, Verdict: verdict, Unsigned: plan.Restart.Unsigned != nil}
	if waits := plan.Waits(g); len(waits) > 0 {
		view.NotBefore = waits[0].Until
	}
	return view
}

func (v planView) writeText(w io.Writer) {
	fmt.Fprintf(w, "Replica %d's copy has a log of size %d, with root %s.\n", v.Source, v.Copy.Size, v.Copy.Root)
	fmt.Fprintf(w, "Floors on it: %v. Off it: %v. Unknown: %v.\n", v.On, v.Off, v.Unknown)
	switch {
	case v.Liars >= 0:
		fmt.Fprintf(w, "Nothing that was confirmed is lost, unless more than %d of the replicas on it have lied.\n", v.Liars)
	case v.FurthestOff > v.Copy.Size:
		fmt.Fprintf(w, "WHAT WAS CONFIRMED MAY BE LOST: a replica signed a log of size %d.\n", v.FurthestOff)
	default:
		fmt.Fprintln(w, "WHAT WAS CONFIRMED MAY BE LOST: those off it or unknown are enough to have confirmed another log.")
	}
	if !v.NotBefore.IsZero() {
		fmt.Fprintf(w, "The copy may lack refusals of writes, so the plan can be applied only from %s. Those refusals then hold, if nothing is lost and no replica lies.\n", v.NotBefore.Format(time.RFC3339))
	}
	if v.Unsigned {
		fmt.Fprintf(w, "THE COPY HAS NO SIGNED SNAPSHOT: its log is checked, but balances and running sums are as replica %d has them.\n", v.Source)
	}
	if v.Applied {
		fmt.Fprint(w, "Start this replica")
		for _, absent := range v.Absent {
			fmt.Fprintf(w, " --bar %d", absent)
		}
		fmt.Fprintln(w, " once the others have applied the same plan.")
	}
}
