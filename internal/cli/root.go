// Package cli is the quorumglass command.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command line and returns the exit code.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	if err := newRoot().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "quorumglass: error:", err)
		return 1
	}
	return 0
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "quorumglass",
		Short: "Polls over encrypted ballots, tallied by a committee of strangers",
		Long: `Polls over encrypted ballots, tallied by a committee of strangers.

` + settingsHelp,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return applySettings(cmd.Flags()) },
	}
	root.PersistentFlags().String(configFlag, "", "read settings from this `file`")
	root.AddCommand(foundCommand(), ledgerCommand(), operatorCommand(), gatewayCommand(), devnetCommand())
	return root
}
