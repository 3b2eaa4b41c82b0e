package main

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/history"
)

func prepareCommand() *cobra.Command {
	var s settings
	var ledgers, boxes, gateways, operators []string
	var port int
	cmd := &cobra.Command{
		Use:   "prepare WORKLOAD.json FOLDER --ledgers HOST,... --gateways HOST,... --operators HOST,...",
		Short: "Found a workload's network for a run on many machines",
		Long: `Found a workload's network for a run on many machines. The nodes of each kind
are dealt out in turn among its hosts.

Copy FOLDER to every machine, then run "host" on those that keep nodes and "play" on
those that vote, all with the same --start, and "check" their histories together.
FOLDER holds every key of the network, and serves for any number of runs.`,
		Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := s.workload(cmd, args[0])
			if err != nil {
				return err
			}
			options, err := s.options(cmd)
			if err != nil {
				return err
			}
			hosts := map[devnet.Kind][]string{devnet.Ledger: ledgers, devnet.Box: boxes, devnet.Gateway: gateways, devnet.Operator: operators}
			return lab.Prepare(w, args[1], lab.Placement{Hosts: hosts, FirstPort: port}, options)
		},
	}
	s.addFounding(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&ledgers, "ledgers", nil, "the `hosts` of the ledger's replicas")
	flags.StringSliceVar(&boxes, "boxes", nil, "the `hosts` of the boxes, if the workload has shards")
	flags.StringSliceVar(&gateways, "gateways", nil, "the `hosts` of the gateways")
	flags.StringSliceVar(&operators, "operators", nil, "the `hosts` of the operators")
	flags.IntVar(&port, "port", 10000, "each host's nodes take ports from this one up")
	return cmd
}

// asPart makes cmd run one machine's part of a run.
func asPart(cmd *cobra.Command, s *settings, run func(args []string, start time.Time, options lab.Options) error) *cobra.Command {
	var startText, historyPath string
	flags := cmd.Flags()
	flags.StringVar(&startText, "start", "", "the workload's time zero, the same on every machine: Unix seconds or RFC 3339")
	flags.StringVar(&historyPath, "history", "", "write this part's history to this `file`, compressed if its name ends in .zst")
	// Takes the lab's relay out of what is measured; the gain was not measured by itself. Off, because the
	// workload's round trip is then not kept. Turn it on to measure the machines' own links
	// (journal/version-1-many-machines.md).
	flags.BoolVar(&s.RealLatency, "real-latency", false, "leave round_trip_ms to the real network, and add no delay")
	cmd.MarkFlagRequired("start")
	cmd.MarkFlagRequired("history")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		start, err := parseStart(startText)
		if err != nil {
			return err
		}
		options, err := s.options(cmd)
		if err != nil {
			return err
		}
		return writeFile(historyPath, func(w io.Writer) error {
			options.History = history.Packed(w, historyPath)
			return run(args, start, options)
		})
	}
	return cmd
}

func parseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start is %q, which is neither Unix seconds nor like 2027-01-04T10:00:00Z", text)
	}
	return start, nil
}

func hostCommand() *cobra.Command {
	var s settings
	var data string
	cmd := &cobra.Command{
		Use:   "host FOLDER HOST --start TIME --history FILE",
		Short: "Run one machine's nodes of a prepared network, and strike and measure them",
		Long: `Run the nodes that "prepare" placed on HOST, deliver their share of the workload's
faults, and measure them. Start it early enough for every operator to register
before --start. It keeps the nodes up until it is stopped: do that once every part of
"play" has ended.`,
		Args: cobra.ExactArgs(2),
	}
	s.addBinary(cmd)
	s.addNodes(cmd)
	cmd.Flags().StringVar(&data, "data", "", "keep the nodes' data in this `folder` for good, and carry on from it if it has been used, as after a power cut")
	// Lets a run count though the clock is set; there is no gain to measure. Off, because a machine that was
	// really suspended then goes unnoticed. Turn it on to play a clock's jump
	// (journal/version-1-many-machines.md).
	cmd.Flags().BoolVar(&s.ClockJumps, "clock-jumps", false, "this machine's clock will be set during the run, so do not take that for a suspension")
	cmd.Flags().StringVar(&s.KeepLogs, "keep", "", "keep the nodes' logs in this `folder`")
	return asPart(cmd, &s, func(args []string, start time.Time, options lab.Options) error {
		return lab.Host(cmd.Context(), args[0], lab.Machine{Host: args[1], Data: data}, start, options)
	})
}

func playCommand() *cobra.Command {
	var s settings
	var partText string
	cmd := &cobra.Command{
		Use:   "play FOLDER --part I/N --start TIME --history FILE",
		Short: "Run one machine's share of the voters against a prepared network",
		Long: `Run one machine's share of the voters against a prepared network, and observe and
audit its share of the polls. Part 0 also requests them, and questions the replicas.`,
		Args: cobra.ExactArgs(1),
	}
	cmd.Flags().StringVar(&partText, "part", "0/1", "this machine's part `I/N` of the voters, with I from 0 to N-1")
	s.addAdmin(cmd)
	s.addAudits(cmd)
	return asPart(cmd, &s, func(args []string, start time.Time, options lab.Options) error {
		var part, parts int
		if _, err := fmt.Sscanf(partText, "%d/%d", &part, &parts); err != nil {
			return fmt.Errorf("--part is %q, and not like 0/4", partText)
		}
		return lab.Play(cmd.Context(), args[0], part, parts, start, options)
	})
}
