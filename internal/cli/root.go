// Package cli is the quorumglass command.
package cli

import (
	"context"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/inconshreveable/mousetrap"
	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/auditcmd"
	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/cli/electioncmd"
	"github.com/quorumglass/quorumglass/internal/cli/nodecmd"
	"github.com/quorumglass/quorumglass/internal/cli/party"
	"github.com/quorumglass/quorumglass/internal/cli/pollcmd"
	"github.com/quorumglass/quorumglass/internal/cli/votecmd"
	"github.com/quorumglass/quorumglass/internal/display"
)

// Main runs the command line and returns the exit code, with which the process must end at once.
func Main() int {
	ctx, end := command.WithEnding(untilSignalled())

	root := newRoot()
	// On Windows, a double click opens the console, where cobra would send the person to a terminal.
	cobra.MousetrapHelpText = ""
	if len(os.Args) == 1 && mousetrap.StartedByExplorer() {
		root.SetArgs([]string{"console"})
	}
	var ran bool
	noteRun(root, &ran)
	explainArgs(root)
	cmd, err := root.ExecuteContextC(ctx)
	if ended := end.Finish(); err == nil {
		err = ended
	}
	if err == nil {
		return 0
	}
	if !ran {
		// Cobra's suggestions come on lines of their own.
		err = command.WithHint(command.Usagef("%s", strings.Join(strings.Fields(err.Error()), " ")), `see "%s --help"`, cmd.CommandPath())
	}
	v := command.Judge(err)
	if asJSON, _ := cmd.Flags().GetBool(command.JsonFlag); asJSON {
		command.WriteJSON(os.Stderr, v)
	} else {
		v.WriteText(os.Stderr)
	}
	return v.Code
}

// untilSignalled returns a context that ends when the process is asked to stop.
// Catching signals takes three threads, half of an idle operator's, so those who
// run thousands on one machine can do without: any node may be killed safely.
//
// QUORUMGLASS_NO_GRACE does that. With it, 5,000 operators had 3.5 threads each, and 250 without it had
// 6.5 (journal/idle-operators.md). It is off because a node that is asked to stop then dies at once, and a
// gateway does not serve its line first. Turn it on only for thousands of operators on one machine.
func untilSignalled() context.Context {
	if os.Getenv("QUORUMGLASS_NO_GRACE") != "" {
		return context.Background()
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	return ctx
}

// noteRun makes every command set ran as it starts. Cobra has no other way to
// tell its own complaints about the command line from a command's errors.
func noteRun(cmd *cobra.Command, ran *bool) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			*ran = true
			return run(cmd, args)
		}
	}
	for _, child := range cmd.Commands() {
		noteRun(child, ran)
	}
}

// explainArgs replaces the likes of "accepts 1 arg(s)" with what the arguments are.
func explainArgs(cmd *cobra.Command) {
	if check := cmd.Args; check != nil && !cmd.HasSubCommands() {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if check(cmd, args) != nil {
				return command.Usagef("got %s; the usage is: %s", display.Count(len(args), "argument"), cmd.UseLine())
			}
			return nil
		}
	}
	for _, child := range cmd.Commands() {
		explainArgs(child)
	}
}

// release is set by the Makefile, from git.
var release string

func version() string { return "4.1 (" + build() + ")" }

// build is a tag, or a commit.
func build() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}

func newRoot() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:   "quorumglass",
		Short: "Polls over encrypted ballots, tallied by a committee of strangers",
		Long: "Polls over encrypted ballots, tallied by a committee of strangers.\n\n" +
			command.SettingsHelp + "\n\n" + command.ExitHelp,
		Version:           version(),
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return command.ApplySettings(cmd) },
	}
	root.PersistentFlags().String(command.ConfigFlag, "", "read settings from this `file`")
	addSection(root, "Try it:", demoCommand(), devnetCommand())
	addSection(root, "Run a poll:", pollcmd.ConsoleCommand(), pollcmd.RollCommand(), pollcmd.PollCommand(), electioncmd.Command(), pollcmd.SigninCommand(), pollcmd.ResultsCommand(), pollcmd.CountCommand(), pollcmd.OddsCommand())
	addSection(root, "Vote:", votecmd.VoteCommand(), votecmd.ReceiptCommand(), votecmd.BallotCommand())
	addSection(root, "Audit:", auditcmd.AuditCommand(), auditcmd.ExportCommand(), auditcmd.CheckpointCommand(), auditcmd.PagesCommand())
	addSection(root, "Keys and money:", genesisCommand(), keyCommand(), balanceCommand(), transferCommand())
	addSection(root, "Run a network:", party.Command(), nodecmd.FoundCommand(), nodecmd.AmendCommand(), nodecmd.HandoverCommand(), nodecmd.WithResetTools(nodecmd.LedgerCommand()), nodecmd.BoxCommand(), nodecmd.WithOperatorTools(nodecmd.OperatorCommand()), nodecmd.GatewayCommand(), nodecmd.DoctorCommand())
	command.ReadInBaseTen(root)
	return root
}

func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}
