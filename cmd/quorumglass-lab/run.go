package main

import (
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
)

func runCommand() *cobra.Command {
	var s settings
	var reportPath string
	var keep bool
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.json",
		Short: "Start a network on this machine, play a workload, check it and clean up",
		Long: `Start a network on this machine, play a workload, check it and clean up.

With --report NAME.json it also writes NAME.html, a page with plots, and
NAME.history.jsonl, which "check" can judge again.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			w, err := s.workload(cmd, args[0])
			if err != nil {
				return err
			}
			options, err := s.options(cmd)
			if err != nil {
				return err
			}
			if keep && reportPath == "" {
				options.KeepLogs = w.Name + ".logs"
			} else if keep {
				options.KeepLogs = beside(reportPath, ".logs")
			}
			file, err := historyFile(reportPath)
			if err != nil {
				return err
			}
			defer file.Close()
			options.History = file
			if err := lab.Run(cmd.Context(), w, options); err != nil {
				return err
			}
			if _, err := file.Seek(0, io.SeekStart); err != nil {
				return err
			}
			h, err := history.Read(file)
			if err != nil {
				return err
			}
			return judge(cmd.OutOrStdout(), h, reportPath)
		},
	}
	s.addFounding(cmd)
	s.addNodes(cmd)
	cmd.Flags().StringVar(&reportPath, "report", "", "write the report to this JSON `file`")
	cmd.Flags().BoolVar(&keep, "keep", false, "keep the nodes' logs, in a folder NAME.logs")
	return cmd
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
