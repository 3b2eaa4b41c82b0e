package main

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab/sim"
)

func simulateCommand() *cobra.Command {
	var first, count uint64
	var trace, harsh, long bool
	cmd := &cobra.Command{
		Use:   "simulate",
		Short: "Run the whole network under seeded faults, in simulated time",
		Long: `Run the whole network under seeded faults, in simulated time.

Each seed stands for one schedule of polls, faults and dishonest parties, and always
plays out in the same way. To see why one fails, run it alone with --trace.`,
		Example: "  quorumglass-lab simulate --count 10000\n  quorumglass-lab simulate --seed 42 --trace",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Runs keep little and throw away much.
			defer debug.SetGCPercent(debug.SetGCPercent(1600))
			sum, began := &simulated{out: cmd.OutOrStdout()}, time.Now()
			draw := sim.Draw
			if harsh {
				draw = sim.DrawHarsh
			}
			if long {
				draw = sim.WithLongWindows(draw)
			}
			if trace {
				schedule := draw(first)
				fmt.Fprint(sum.out, schedule)
				sum.add(schedule, sim.Run(schedule, sum.out))
			} else {
				sim.Sweep(cmd.Context(), draw, first, count, sum.add)
			}
			fmt.Fprintf(sum.out, "%d schedules in %.0f s, of which %d failed\n", sum.schedules, time.Since(began).Seconds(), sum.failed)
			fmt.Fprintf(sum.out, "%d polls, %d complete and %d cut short; %d receipts; %d valid ballots lost, %d of them owed; %d events\n",
				sum.polls, sum.complete, sum.cutShort, sum.receipts, sum.lost, sum.lostOwed, sum.events)
			if sum.failed > 0 {
				return errDoesNotCount
			}
			return cmd.Context().Err()
		},
	}
	cmd.Flags().Uint64Var(&first, "seed", 1, "the first seed")
	cmd.Flags().Uint64Var(&count, "count", 1000, "how many seeds")
	// Shows why a seed fails. Off, because it runs only one. Turn it on for a seed that has failed. There is no
	// gain to measure (journal/simulation.md).
	cmd.Flags().BoolVar(&trace, "trace", false, "run one seed, and print all that happens")
	// Draws faults that the plain schedules lack; how much more it finds was not measured. Off, so that a seed
	// keeps the faults that it has always had. Turn it on for a second run, after a change to a core
	// (journal/simulating-the-fixes.md).
	cmd.Flags().BoolVar(&harsh, "harsh", false, "add long faults, hung disks, lagging replicas, wrong clocks and false answers")
	// Only such windows leave a seal time for doubt. Off, so that a seed keeps its poll. Turn it on after a change
	// to the seal (journal/simulation.md).
	cmd.Flags().BoolVar(&long, "long-windows", false, "give polls from 90 s to an hour to decrypt, and not 30 s at most")
	cmd.MarkFlagsMutuallyExclusive("count", "trace")
	return cmd
}

// simulated adds up results, and prints those that fail.
type simulated struct {
	out io.Writer

	schedules, failed, events int
	polls, complete, cutShort int
	receipts, lost, lostOwed  int
}

func (s *simulated) add(schedule *sim.Schedule, result sim.Result) {
	s.schedules++
	s.events += result.Events
	for _, p := range result.Polls {
		s.polls++
		s.receipts, s.lost, s.lostOwed = s.receipts+len(p.Acknowledged), s.lost+p.Lost, s.lostOwed+p.LostOwed
		if p.Complete() {
			s.complete++
		}
		if p.Record != nil && p.Record.CutShort {
			s.cutShort++
		}
	}
	if len(result.Violations) > 0 {
		s.failed++
		fmt.Fprint(s.out, schedule)
	}
	for _, violation := range result.Violations {
		fmt.Fprintf(s.out, "  FAIL %d: %s\n", schedule.Seed, violation)
	}
}
