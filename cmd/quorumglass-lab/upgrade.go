package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab/trial"
)

func upgradeCommand() *cobra.Command {
	var r runner
	var profile, next string
	var spare time.Duration
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Upgrade one node at a time, under load, to a later edition of the rules",
		Args:  cobra.NoArgs,
	}
	r.addFlags(cmd)
	cmd.Flags().StringVar(&profile, "profile", "standard", "standard or toy")
	cmd.Flags().StringVar(&next, "next", "", "the `binary` with one more edition; by default it is built from the source that this is run in")
	// Lets the trial finish where restarts are slow. Off, because it makes the trial longer, and less strict on
	// time. Turn it on for a crowded machine. The gain was not measured (journal/changed-tests.md).
	cmd.Flags().DurationVar(&spare, "spare", 0, "keep polls starting and closing for this much longer, for a machine on which nodes are slow to restart")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		old, err := findProduct(r.Binary)
		if err != nil {
			return err
		}
		if next == "" {
			dir, err := os.MkdirTemp("", "quorumglass-next-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			if next, err = trial.BuildNextEdition(cmd.Context(), dir); err != nil {
				return err
			}
		}
		return r.try(cmd, trial.Upgrade(profile, old, next, max(0, spare.Seconds())))
	}
	return cmd
}
