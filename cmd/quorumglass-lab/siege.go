package main

import (
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab/check"
	"github.com/quorumglass/quorumglass/internal/lab/report"
	"github.com/quorumglass/quorumglass/internal/lab/siege"
)

func siegeCommand() *cobra.Command {
	var r runner
	var options siege.Options
	var compare bool
	cmd := &cobra.Command{Use: "siege", Short: "Have strangers, an operator and a requester use up all they can, beside honest polls", Args: cobra.NoArgs}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if options.Addresses < 1 || options.Length < 15*time.Second {
			return errors.New("a siege needs an address, and 15 seconds")
		}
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
	r.addFlags(cmd)
	flags := cmd.Flags()
	flags.StringVar(&options.Profile, "profile", "standard", "standard or toy")
	flags.DurationVar(&options.Length, "length", 2*time.Minute, "how long the siege lasts")
	flags.IntVar(&options.Addresses, "addresses", 256, "how many loopback addresses the strangers have")
	flags.IntVar(&options.Idle, "idle", 17, "idle connections from each address to each port; the lab needs three descriptors for each")
	flags.BoolVar(&options.Read, "read", false, "have the attackers read all that they ask for")
	flags.BoolVar(&compare, "compare", true, "first play the polls with no attack, and compare the waits for a receipt")
	return cmd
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
