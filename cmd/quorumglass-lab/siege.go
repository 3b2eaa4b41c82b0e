package main

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/report"
	"github.com/quorumglass/quorumglass/internal/lab/siege"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
)

// pollsPart is the siege proper, which comes before the raids.
const pollsPart = "polls"

// raidDisk is a generous guess at what one raid's network writes.
const raidDisk = 3 << 30

func siegeCommand() *cobra.Command {
	var r runner
	var options siege.Options
	var compare bool
	var parts []string
	all := []string{pollsPart}
	for _, raid := range siege.Raids {
		all = append(all, raid.Name)
	}
	cmd := &cobra.Command{Use: "siege", Short: "Have strangers, an operator and a requester use up all they can, beside honest polls", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if options.Addresses < 1 || options.Length < 15*time.Second {
			return errors.New("a siege needs an address, and 15 seconds")
		}
		if slices.ContainsFunc(parts, func(part string) bool { return !slices.Contains(all, part) }) {
			return fmt.Errorf("there is no such part; see %s --help", cmd.CommandPath())
		}
		if slices.Contains(parts, pollsPart) {
			err = r.besiege(cmd, options, compare)
		}
		for _, raid := range siege.Raids {
			if slices.Contains(parts, raid.Name) && cmd.Context().Err() == nil {
				err = errors.Join(err, r.raid(cmd, raid))
			}
		}
		return err
	}
	r.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&options.Profile, "profile", "standard", "standard or toy")
	flags.DurationVar(&options.Length, "length", 2*time.Minute, "how long the siege lasts")
	flags.IntVar(&options.Addresses, "addresses", 256, "how many loopback addresses the strangers have")
	flags.IntVar(&options.Idle, "idle", 17, "idle connections from each address to each port; the lab needs three descriptors for each")
	// Attacks the nodes' output; its one run passed, and how much more it finds was not measured.
	// Off, because replies that go unread are what tries their memory. Turn it on for a second run
	// (journal/limits.md).
	flags.BoolVar(&options.Read, "read", false, "have the attackers read all that they ask for")
	flags.BoolVar(&compare, "compare", true, "first play the polls with no attack, and compare the waits for a receipt")
	flags.StringSliceVar(&parts, "parts", all, "play only these. All but the first are raids, which have one size")
	return cmd
}

func (r *runner) besiege(cmd *cobra.Command, options siege.Options, compare bool) error {
	t := siege.New(options)
	if !compare {
		return r.try(cmd, t)
	}
	calm := siege.Calm(options)
	h, err := r.play(cmd, calm.Workload, calm.Run)
	if err != nil {
		return err
	}
	before, review := report.New(h), t.Review
	t.Review = func(j *check.Judgement) {
		review(j)
		during := report.ReceiptWait(j)
		t.Expect(before.OK, "the same polls pass with no attack", "%d violations", len(before.Violations))
		t.Expect(during.P99 < 2*before.ReceiptWait.P99, "receipts take under twice as long at p99",
			"%.3f s, against %.3f s; the medians are %.3f s and %.3f s", during.P99, before.ReceiptWait.P99, during.P50, before.ReceiptWait.P50)
		slowest := slowestCheck(j)
		t.Expect(slowest < checkWithin, "observers at one address check their results", "the slowest took %.3f s", slowest)
	}
	return r.try(cmd, t)
}

func (r *runner) raid(cmd *cobra.Command, raid siege.Raid) error {
	binary, err := findProduct(r.Binary)
	if err != nil {
		return err
	}
	dir, remove, err := lab.Scratch(r.Dir, raidDisk)
	if err != nil {
		return err
	}
	defer remove()
	var findings trial.Trial
	if err := raid.Run(cmd.Context(), binary, dir, &findings); err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	fmt.Fprintln(out)
	if !findings.Conclude(out, nil) {
		fmt.Fprintln(out, "FAIL: the raid", raid.Name)
		return errDoesNotCount
	}
	fmt.Fprintln(out, "PASS: the raid", raid.Name)
	return nil
}

// checkWithin is in seconds. With an even share among the attackers, the observers would need half a minute.
const checkWithin = 3

// slowestCheck returns the longest time from a poll's end until its observer had verified the result.
func slowestCheck(j *check.Judgement) (slowest float64) {
	for _, p := range j.Polls {
		if !p.Complete() || p.Tally == nil {
			return math.Inf(1)
		}
		slowest = max(slowest, p.Tally.At-*p.Record.Ended)
	}
	return slowest
}
