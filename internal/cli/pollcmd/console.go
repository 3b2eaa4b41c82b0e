package pollcmd

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client/election"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/organiser"
	"github.com/quorumglass/quorumglass/internal/organiser/console"
	"github.com/quorumglass/quorumglass/internal/organiser/store"
	"github.com/quorumglass/quorumglass/internal/resultview"
	"github.com/quorumglass/quorumglass/internal/sys/durable"
)

func ConsoleCommand() *cobra.Command {
	var dir string
	var port int
	var noBrowser bool
	var sharing sharingFlags
	var linkTo []string
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Run polls from your browser",
		Long: `Serve the organiser's web app to this computer, until Ctrl-C. It writes polls,
imports voters, sends invitations and reminders, and publishes results.

Its keys, drafts and rolls stay in one folder here. Mail goes out only while it
runs; what falls due while it is shut is done at its next start.

Its keys and mail password are encrypted, with a key from the system's key store.
Where there is none, or if QUORUMGLASS_PASSPHRASE is set at its first start, they
are encrypted with a passphrase.

With --share URL a team shares it, each in a role. Register that URL, with /callback added,
at your OpenID provider.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secret := newPassphrase(cmd)
			return WithDesk(dir, secret.keys(), func(desk *organiser.Desk, dir string) error {
				if desk.LinkTo(linkTo); len(linkTo) > 0 { // whoever serves those pages can read the links
					if err := desk.LogAction("", "had links lead to "+strings.Join(linkTo, " and "), ""); err != nil {
						return err
					}
				}
				if sharing.Signin.URL != "" {
					return sharing.serve(cmd, desk, dir, secret.text)
				}
				app, err := console.Listen(desk, port, nil)
				if err != nil {
					return command.WithHint(err, "choose another --port")
				}
				app.SetPassphrase(secret.text)
				fmt.Fprintf(cmd.OutOrStdout(), "The console is at this address, which is new at each start. Share it with nobody.\n\n  %s\n\n", app.URL())
				fmt.Fprintf(cmd.OutOrStdout(), "Its data is in %s. Leave this running while it sends mail. Ctrl-C stops it.\n", dir)
				if !noBrowser && command.IsTerminal(cmd.OutOrStdout()) {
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
	addLinkTo(cmd.Flags(), &linkTo)
	sharing.addTo(cmd)
	cmd.AddCommand(backupCommand(&dir), restoreCommand(&dir))
	return cmd
}

func backupCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a stopped console's keys, drafts and rolls to a new, encrypted file",
		Long: `Save a stopped console's keys, drafts and rolls to a new file. It is encrypted with
QUORUMGLASS_PASSPHRASE, or the console's own passphrase, or one that you are asked for.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			secret := newPassphrase(cmd)
			nothing := func(dir string) error {
				return command.WithHint(fmt.Errorf("the console in %s has no account, so there is nothing to back up", dir), "if yours is in another folder, name that with --dir")
			}
			if path, err := consolePath(*dir); err != nil || command.CheckAbsent(path) == nil {
				return cmp.Or(err, nothing(filepath.Dir(path)))
			}
			return WithDesk(*dir, secret.keys(), func(desk *organiser.Desk, dir string) error {
				if network, err := desk.Network(); err == nil && network == nil {
					return nothing(dir)
				}
				text, err := secret.get("the backup", true)
				if err != nil {
					return err
				}
				var backup bytes.Buffer
				if err := desk.Backup(&backup, text); err != nil {
					return err
				}
				return command.ExplainExisting(durable.CreateFile(args[0], backup.Bytes(), 0o600), args[0])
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
			return WithDesk(*dir, newPassphrase(cmd).keys(), func(desk *organiser.Desk, _ string) error {
				saved, err := desk.Restore(backup, func() (string, error) { return newPassphrase(cmd).get("the backup", false) })
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "Restored. What the console had before is in %s.\n", saved)
				}
				return err
			})
		},
	}
}

// consolePath returns that of the console's store in a folder, or in the default one.
func consolePath(dir string) (string, error) {
	if dir == "" {
		settings, err := os.UserConfigDir()
		if err != nil {
			return "", command.WithHint(err, "name a folder with --dir")
		}
		dir = filepath.Join(settings, "quorumglass")
	}
	return filepath.Abs(filepath.Join(dir, "console.sqlite"))
}

func WithDesk(dir string, keys store.Keys, use func(desk *organiser.Desk, dir string) error) error {
	path, err := consolePath(dir)
	if err != nil {
		return err
	}
	desk, err := organiser.Open(organiser.Config{Path: path, Keys: keys, Render: renderResult, RenderElection: renderElection})
	if err != nil {
		return err
	}
	defer desk.Close()
	return use(desk, filepath.Dir(path))
}

// renderResult gives what "quorumglass results" prints, in each format.
func renderResult(result *observing.Result) (map[string][]byte, error) {
	v := resultview.New(result)
	var asJSON, asCSV, asHTML, asLine bytes.Buffer
	err := errors.Join(command.WriteJSON(&asJSON, v), v.WriteCSV(&asCSV), resultview.WriteReport(&asHTML, result), command.WriteJSON(&asLine, resultview.Certify(result)))
	forms := map[string][]byte{"json": asJSON.Bytes(), "csv": asCSV.Bytes(), "html": asHTML.Bytes(), resultview.CertifiedForm: asLine.Bytes()}
	if result.Precincts != nil {
		var asBLT bytes.Buffer
		err = errors.Join(err, resultview.WriteBLT(&asBLT, result))
		forms["blt"] = asBLT.Bytes()
	}
	return forms, err
}

func renderElection(e *election.Election, results []*observing.Result, failure error) (map[string][]byte, error) {
	v := resultview.NewElectionResult(e, results, failure)
	var asCSV, asHTML bytes.Buffer
	err := errors.Join(v.WriteCSV(&asCSV), v.WriteReport(&asHTML))
	return map[string][]byte{"csv": asCSV.Bytes(), "html": asHTML.Bytes()}, err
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
