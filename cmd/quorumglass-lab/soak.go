package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/soak"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
)

const (
	soakRetention = 2 * time.Minute
	readEvery     = 10 * time.Second
)

func soakCommand() *cobra.Command {
	var r runner
	var shape soak.Shape
	var length time.Duration
	cmd := &cobra.Command{
		Use:   "soak",
		Short: "Run one network for half an hour under random faults, and test it for leaks",
		Long: `Run one network for half an hour under random faults, and test it for leaks.

The seed is fresh unless --seed is given, and the retention is two minutes. It takes
about three cores and 3 GB of disk. With --report NAME.json, what each node held is
written to NAME.readings.jsonl as the run goes on.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			shape.Seconds, shape.Seed = length.Seconds(), cmp.Or(r.seed, rand.Uint64N(1e9))
			r.Retention = cmp.Or(r.Retention, soakRetention)
			return r.soak(cmd, shape)
		},
	}
	r.addFlags(cmd)
	cmd.Flags().DurationVar(&length, "length", 30*time.Minute, "for how long polls are requested")
	cmd.Flags().IntVar(&shape.Polls, "polls", 3000, "how many polls")
	cmd.Flags().IntVar(&shape.Operators, "operators", 60, "how many operators")
	cmd.Flags().StringVar(&shape.Profile, "profile", "toy", "toy or standard")
	return cmd
}

func (r *runner) soak(cmd *cobra.Command, shape soak.Shape) error {
	out, w := cmd.OutOrStdout(), shape.Workload()
	if err := w.Check(); err != nil {
		return err
	}
	fmt.Fprintf(out, "seed %d: %d polls and %d faults\n", w.Seed, w.PollCount(), len(w.Faults))
	log := io.Discard
	if r.reportPath != "" {
		file, err := os.Create(beside(r.reportPath, ".readings.jsonl"))
		if err != nil {
			return err
		}
		defer file.Close()
		log = file
	}

	var readings []soak.Reading
	h, err := r.play(cmd, w, func(ctx context.Context, w *workload.Workload, options lab.Options) error {
		var gauges soak.Gauges
		options.Flags = func(node *devnet.Node) []string { return append(r.flagsOf(node), gauges.Flags(node)...) }
		reading, stop := context.WithCancel(ctx)
		var reader sync.WaitGroup
		defer reader.Wait()
		defer stop()
		reader.Go(func() { readings = gauges.Run(reading, readEvery, log) })
		return lab.Run(ctx, w, options)
	})
	if err != nil {
		return err
	}

	err = judge(out, h, r.reportPath)
	switch {
	case shape.Steady() < soak.ShortestSteady:
		fmt.Fprintf(out, "\nLeaks were NOT TESTED: the %d readings cover too short a time.\n", len(readings))
	case soak.WriteLevels(out, shape.Levels(h.Run.Start, readings)):
		fmt.Fprintln(out, "\nPASS: memory, goroutines, open files and disk level off.")
	default:
		fmt.Fprintln(out, "\nFAIL: not everything was seen to level off.")
		err = errors.Join(err, errDoesNotCount)
	}
	return err
}
