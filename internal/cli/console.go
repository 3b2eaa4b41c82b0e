package cli

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/console"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func consoleCommand() *cobra.Command {
	var dir string
	var port int
	var noBrowser bool
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Run polls from your browser",
		Long: `Serve the organiser's web app to this computer only, until Ctrl-C. It writes polls,
imports voters, sends invitations and reminders, and publishes results.

Its keys, drafts and rolls stay in one folder here. Mail goes out only while it
runs; what falls due while it is shut is done at its next start.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return withDesk(dir, func(desk *organiser.Desk, dir string) error {
				app, err := console.Listen(desk, port, nil)
				if err != nil {
					return withHint(err, "choose another --port")
				}
				fmt.Fprintf(cmd.OutOrStdout(), "The console is at this address, which is new at each start. Share it with nobody.\n\n  %s\n\n", app.URL())
				fmt.Fprintf(cmd.OutOrStdout(), "Its data is in %s. Leave this running while it sends mail. Ctrl-C stops it.\n", dir)
				if !noBrowser && isTerminal(cmd.OutOrStdout()) {
					openBrowser(dir, app.URL())
				}
				return app.Serve(cmd.Context())
			})
		},
	}
	cmd.PersistentFlags().StringVar(&dir, "dir", "", "the `folder` for its keys, drafts, rolls and archives (default one in your user's settings)")
	cmd.Flags().IntVar(&port, "port", 0, "its port on 127.0.0.1 (default any free one)")
	// Opens no window. Off, because the console is used through one. Turn it on where there is no screen, or to
	// choose the browser. Not measured, and no journal entry.
	cmd.Flags().BoolVar(&noBrowser, "no-browser", false, "do not open a browser")
	cmd.AddCommand(backupCommand(&dir), restoreCommand(&dir))
	return cmd
}

func backupCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a stopped console's keys, drafts and rolls to a new file",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			return withDesk(*dir, func(desk *organiser.Desk, dir string) error {
				if network, err := desk.Network(); err == nil && network == nil { // it may have been made just now
					return withHint(fmt.Errorf("the console in %s has no account, so there is nothing to back up", dir), "if yours is in another folder, name that with --dir")
				}
				var backup bytes.Buffer
				if err := desk.Backup(&backup); err != nil {
					return err
				}
				return explainExisting(durable.CreateFile(args[0], backup.Bytes(), 0o600), args[0])
			})
		},
	}
}

func restoreCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "restore FILE",
		Short: "Replace a stopped console's data with a backup",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			backup, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			return withDesk(*dir, func(desk *organiser.Desk, _ string) error {
				saved, err := desk.Restore(backup)
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "Restored. What the console had before is in %s.\n", saved)
				}
				return err
			})
		},
	}
}

// withDesk opens the console's desk in a folder, or in the default one.
func withDesk(dir string, use func(desk *organiser.Desk, dir string) error) error {
	if dir == "" {
		settings, err := os.UserConfigDir()
		if err != nil {
			return withHint(err, "name a folder with --dir")
		}
		dir = filepath.Join(settings, "quorumglass")
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	desk, err := organiser.Open(organiser.Config{Path: filepath.Join(dir, "console.sqlite"), Render: renderResult})
	if err != nil {
		return err
	}
	defer desk.Close()
	return use(desk, dir)
}

// renderResult gives what "quorumglass results" prints, in each format.
func renderResult(result *client.Result) (map[string][]byte, error) {
	v := newResultView(result)
	var asJSON, asCSV, asHTML bytes.Buffer
	err := errors.Join(writeJSON(&asJSON, v), v.writeCSV(&asCSV), writeReport(&asHTML, result))
	return map[string][]byte{"json": asJSON.Bytes(), "csv": asCSV.Bytes(), "html": asHTML.Bytes()}, err
}

// openBrowser goes by way of a private file, since other users can see a command's
// arguments. If it fails, the address has been printed all the same.
func openBrowser(dir, url string) {
	path := filepath.Join(dir, "open-console.html")
	page := fmt.Sprintf(`<!doctype html><title>Quorumglass</title><meta http-equiv="refresh" content="0;url=%s">`, url)
	if durable.WriteFile(path, []byte(page), 0o600) != nil {
		return
	}
	opener := "xdg-open"
	switch runtime.GOOS {
	case "darwin":
		opener = "open"
	case "windows":
		opener = "explorer"
	}
	go exec.Command(opener, path).Run()
}
