package main

import (
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
)

func upgradeCommand() *cobra.Command {
	var r runner
	var profile, from, next string
	var spare time.Duration
	var course trial.Course
	var stragglers bool
	cmd := &cobra.Command{
		Use:   "upgrade",
		Short: "Upgrade one node at a time, under load: from version 3.1, or to a later edition of the rules",
		Args:  cobra.NoArgs,
	}
	r.addFlags(cmd)
	cmd.Flags().StringVar(&profile, "profile", "standard", "standard or toy")
	cmd.Flags().StringVar(&from, "from", "", "found the network with this `program` of version 3.1 or later, and upgrade it to that of --bin")
	cmd.Flags().StringVar(&next, "next", "", "the `binary` with one more edition; by default it is built from the source that this is run in")
	cmd.Flags().IntVar(&course.Shards, "shards", 0, "how many shards have their boxes apart")
	cmd.Flags().StringVar(&course.Order, "order", trial.Orders[0], fmt.Sprintf("the order of the nodes: one of %q", trial.Orders))
	cmd.Flags().BoolVar(&stragglers, "stragglers", false, "with --from: leave a gateway and five operators of eleven on it, and then strike the network; the other nodes get a build of this source that waits less for them")
	cmd.MarkFlagsMutuallyExclusive("from", "next")
	// Lets the trial finish where restarts are slow. Off, because it makes the trial longer, and less strict on
	// time. Turn it on for a crowded machine. The gain was not measured (journal/changed-tests.md).
	cmd.Flags().DurationVar(&spare, "spare", 0, "keep polls starting and closing for this much longer, for a machine on which nodes are slow to restart")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		today, err := findProduct(r.Binary)
		if err != nil {
			return err
		}
		if !slices.Contains(trial.Orders, course.Order) || (stragglers && from == "") {
			return fmt.Errorf("--order is one of %q, and --stragglers needs --from", trial.Orders)
		}
		dir, err := os.MkdirTemp("", "quorumglass-next-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		builds, stage := trial.Builds{Old: today, Next: next, Edition: rules.LatestEdition + 1}, trial.Upgrade
		if from != "" {
			if r.Binary, err = findProduct(from); err != nil {
				return err
			}
			builds = trial.Builds{Old: r.Binary, Next: today, Edition: rules.LatestEdition}
		}
		if stragglers {
			stage = trial.Stragglers
			builds.Next, err = trial.BuildImpatient(cmd.Context(), dir)
		} else if builds.Next == "" {
			builds.Next, err = trial.BuildNextEdition(cmd.Context(), dir)
		}
		if err != nil {
			return err
		}
		return r.try(cmd, stage(profile, builds, course, max(0, spare.Seconds())))
	}
	return cmd
}
