package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/rogue"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/workloads"
)

// staged lists the trials that need at most eleven operators, and some twenty seconds.
var staged = []struct {
	name, short string
	stage       func(profile string) *trial.Trial
}{
	{"dishonest-members", "Have five members of eleven forge, replay and fall silent", rogue.Members},
	{"dishonest-gateway", "Have a gateway lie to voters, readers, boxes and the ledger", rogue.Gateway},
	{"dishonest-box", "Have a ballot box sign and drop, forge, refuse and stall", rogue.Box},
	{"flood", "Have five members tie up every other node with stalled requests", rogue.Flood},
	{"secrecy", "Steal folders and logs, and try to open single ballots", trial.Secrecy},
	{"race", "Kill a combiner, and have three backups publish at the same instant", trial.Race},
	{"orphan", "Kill every member as soon as the last share is in", trial.Orphan},
	{"repair", "Vote with every member off; then wipe them and two boxes in turn, and audit", trial.Repair},
	{"loss", "Wipe every member and two boxes of three during the voting, and audit", trial.Loss},
}

func trialCommands() []*cobra.Command {
	var committees int
	whale := scaleCommand("whale", "Pause an operator that is on 40 or more committees", workloads.Whale,
		func(w *workload.Workload) *trial.Trial { return trial.Whale(w, committees) })
	whale.Flags().IntVar(&committees, "committees", 40, "how many committees the operator must be on")
	commands := []*cobra.Command{whale, scaleCommand("rush", "Start 300 polls in one second and close them in one second", workloads.Rush, trial.Rush), thresholdCommand(), replicaCommand(), upgradeCommand(), siegeCommand()}

	for _, s := range staged {
		var r runner
		var profile string
		cmd := &cobra.Command{Use: s.name, Short: s.short, Args: cobra.NoArgs}
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return r.try(cmd, s.stage(profile)) }
		r.addFlags(cmd)
		cmd.Flags().StringVar(&profile, "profile", "standard", "standard or toy")
		commands = append(commands, cmd)
	}
	return commands
}

func thresholdCommand() *cobra.Command {
	var r runner
	var profile string
	var window time.Duration
	cmd := &cobra.Command{Use: "threshold", Short: "Have exactly t members live, others in each window, and then one too few", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		return r.try(cmd, trial.Quorate(profile, window.Seconds()))
	}
	r.addFlags(cmd)
	cmd.Flags().StringVar(&profile, "profile", "standard", "standard or toy")
	cmd.Flags().DurationVar(&window, "window", 2*time.Second, "how long the live members of a poll that must fail have for their part")
	return cmd
}

// scaleCommand makes the command of a trial that judges a public workload, or another like it.
func scaleCommand(name, short string, public []byte, stage func(*workload.Workload) *trial.Trial) *cobra.Command {
	var r runner
	cmd := &cobra.Command{
		Use:   name + " [WORKLOAD.json]",
		Short: short,
		Long:  short + ".\n\nBy default it plays workloads/" + name + ".json, with 2,000 operators; that needs about 32 cores.",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := workload.Parse(public)
			if len(args) > 0 {
				w, err = workload.Load(args[0])
			}
			if err != nil {
				return err
			}
			return r.try(cmd, stage(w))
		},
	}
	r.addFlags(cmd)
	return cmd
}

// try plays a trial, and writes the checker's verdict and then the trial's own.
func (r *runner) try(cmd *cobra.Command, t *trial.Trial) error {
	if err := r.override(cmd, t.Workload); err != nil {
		return err
	}
	h, err := r.play(cmd, t.Workload, t.Run)
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	err = judge(out, h, r.reportPath)
	fmt.Fprintln(out)
	if !t.Conclude(out, check.History(h)) {
		err = errors.Join(err, errDoesNotCount)
	}
	fmt.Fprintf(out, "\n%s: %s\n", map[bool]string{true: "PASS", false: "FAIL"}[err == nil], cmd.Name())
	return err
}
