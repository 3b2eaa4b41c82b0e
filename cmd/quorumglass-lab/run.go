package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/lab"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/report"
	"github.com/quorumglass/quorumglass/internal/lab/workload"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

func runCommand() *cobra.Command {
	var r runner
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Start a network on this machine, play a workload, check it and clean up",
		Long: `Start a network on this machine, play a workload, check it and clean up.

With --report NAME.json it also writes NAME.html, a page with plots, and
NAME.history.jsonl, which "check" can judge again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := r.workload(cmd, args[0])
			if err != nil {
				return err
			}
			h, err := r.play(cmd, w, lab.Run)
			if err != nil {
				return err
			}
			return judge(cmd.OutOrStdout(), h, r.reportPath)
		},
	}
	r.addFlags(cmd)
	r.addAudits(cmd)
	return cmd
}

// A runner holds the flags of a command that plays a workload on this machine.
type runner struct {
	settings
	reportPath string
	keep       bool
}

func (r *runner) addFlags(cmd *cobra.Command) {
	r.addFounding(cmd)
	r.addNodes(cmd)
	cmd.Flags().StringVar(&r.reportPath, "report", "", "write the report to this JSON `file`")
	// Keeps what explains a failure. Off, because the logs take room. Turn it on when a run has failed. Not
	// measured, and no journal entry.
	cmd.Flags().BoolVar(&r.keep, "keep", false, "keep the nodes' logs, in a folder NAME.logs")
}

// play plays a workload with run, which is lab.Run or something built on it, and
// returns the history.
func (r *runner) play(cmd *cobra.Command, w *workload.Workload, run func(context.Context, *workload.Workload, lab.Options) error) (*history.History, error) {
	options, err := r.options(cmd)
	if err != nil {
		return nil, err
	}
	if r.keep && r.reportPath == "" {
		options.KeepLogs = w.Name + ".logs"
	} else if r.keep {
		options.KeepLogs = beside(r.reportPath, ".logs")
	}
	file, err := historyFile(r.reportPath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	options.History = file
	if err := run(cmd.Context(), w, options); err != nil {
		return nil, err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	return history.Read(file)
}

// historyFile is beside the report. With no report it has no name, and so goes
// when the lab does.
func historyFile(reportPath string) (*os.File, error) {
	if reportPath != "" {
		return os.Create(beside(reportPath, ".history.jsonl"))
	}
	file, err := os.CreateTemp("", "quorumglass-history-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

func beside(reportPath, suffix string) string {
	return strings.TrimSuffix(reportPath, filepath.Ext(reportPath)) + suffix
}

func checkCommand() *cobra.Command {
	var reportPath string
	cmd := &cobra.Command{
		Use:   "check HISTORY.jsonl...",
		Short: "Judge the histories of one run against the promises",
		Long: `Judge the histories of one run against the promises. It needs no network.

Faults that were made by other means go in a file of their own, one on each line,
with Unix times or seconds from the start. Leave out "to" if it never ended:

  {"fault": {"do": "cut", "hosts": ["10.0.0.7"], "from": 478, "to": 518}}
  {"fault": {"do": "kill", "nodes": ["replica-2"], "from": 1799053200.5}}`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			h, err := history.Load(args...)
			if err != nil {
				return err
			}
			if h.Run.Edition < genesis.BoxEdition {
				return errors.New("this is a run of version 2, in which members kept the ballots; judge it with the lab of version 3.1")
			}
			return judge(cmd.OutOrStdout(), h, reportPath)
		},
	}
	cmd.Flags().StringVar(&reportPath, "report", "", "write the report to this JSON `file`, and a page with plots beside it")
	return cmd
}

func judge(out io.Writer, h *history.History, reportPath string) error {
	r := report.New(h)
	if err := r.WriteSummary(out); err != nil {
		return err
	}
	if reportPath != "" {
		writeJSON := func(w io.Writer) error {
			encoder := json.NewEncoder(w)
			encoder.SetIndent("", "  ")
			return encoder.Encode(r)
		}
		if err := errors.Join(writeFile(reportPath, writeJSON), writeFile(beside(reportPath, ".html"), r.WritePage)); err != nil {
			return err
		}
	}
	if !r.OK {
		return errDoesNotCount
	}
	return nil
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
