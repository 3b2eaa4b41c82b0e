// Quorumglass-lab puts a Quorumglass network under load and faults, records what
// its clients see, and checks the record against the promises. See docs/lab.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// errDoesNotCount ends a command whose summary has already said why.
var errDoesNotCount = errors.New("the run does not count")

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	switch err := newRoot().ExecuteContext(ctx); {
	case errors.Is(err, errDoesNotCount):
		os.Exit(1)
	case err != nil:
		fmt.Fprintln(os.Stderr, "quorumglass-lab: error:", err)
		os.Exit(2)
	}
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:   "quorumglass-lab",
		Short: "Load, faults and the promise checker for Quorumglass",
		Long: `Load, faults and the promise checker for Quorumglass.

The exit code is 0 if the run counts, 1 if it breaks a promise or a rule, and 2 if
it could not be made.`,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(runCommand(), checkCommand(), prepareCommand(), hostCommand(), playCommand())
	root.AddCommand(append(trialCommands(), soakCommand(), restageCommand(), simulateCommand())...)
	return root
}
