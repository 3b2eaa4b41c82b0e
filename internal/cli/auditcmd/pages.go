package auditcmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/quorumglass/quorumglass/internal/cli/command"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/web"
)

type pagesView struct {
	Files int    `json:"files"`
	Text  string `json:"-"`
}

func (v pagesView) WriteText(w io.Writer) { fmt.Fprintln(w, v.Text) }

func PagesCommand() *cobra.Command {
	export := command.Network(&cobra.Command{
		Use:   "export FOLDER",
		Short: "Write the voting page as static files, for a site of your own",
		Long: `Write the voting page as static files. Voters who get it from your site need trust no
gateway for its code. Give the site's URL as --link-to when you issue or send links.

Export it again after an upgrade, and when the keepers or the gateways have changed.`,
		Args: cobra.ExactArgs(1),
	}, exportPages)
	check := command.Network(&cobra.Command{
		Use:   "check URL",
		Short: "Check that a gateway or a site serves this version's voting page, for the network of --genesis",
		Long: `Check that a gateway or a site serves this version's voting page and scripts, to the byte,
and that the page names the keepers and gateways of the settings in force.
It shows what the site gave this machine just now. A site can give others something else.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}, checkPages)
	return command.Group("pages", "Serve the voting page from your own site, or check what a site serves", export, check)
}

// inForce returns what a voting page says of the network.
func inForce(ctx context.Context, c *client.Client) (gateways []string, keepers genesis.Keepers, _ error) {
	settings, err := c.Settings(ctx)
	if err != nil {
		return nil, keepers, err
	}
	for _, gateway := range settings.Gateways {
		gateways = append(gateways, strings.TrimRight(gateway.URL, "/"))
	}
	if len(gateways) == 0 {
		return nil, keepers, command.Usagef("the network's settings list no gateway")
	}
	return gateways, c.Evidence().Era().Network.KeepersUnder(settings.Settings), nil
}

func exportPages(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
	gateways, keepers, err := inForce(ctx, c)
	if err != nil {
		return err
	}
	files := web.Site(c.Genesis().Brief(), gateways, keepers)
	for name, data := range files {
		path := filepath.Join(args[0], filepath.FromSlash(name))
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, 0o644)); err != nil {
			return err
		}
	}
	return s.Print(pagesView{len(files), fmt.Sprintf("Wrote %d files to %s. Serve that folder over HTTPS, and give its URL as --link-to.", len(files), args[0])})
}

func checkPages(ctx context.Context, s *command.Session, c *client.Client, args []string) error {
	g := c.Genesis()
	site, _, _ := strings.Cut(args[0], "#") // a voting link will do
	site = strings.TrimSuffix(strings.TrimRight(site, "/"), "/vote")
	if !genesis.IsBaseURL(site) || (!g.AllowPrivate && !strings.HasPrefix(site, "https://")) {
		return command.Usagef("want a URL such as https://vote.example.org; over http, anyone on the way could change the page")
	}
	gateways, keepers, err := inForce(ctx, c)
	if err != nil {
		return err
	}
	files, err := web.CheckSite(ctx, http.DefaultTransport, site, g.Brief(), gateways, keepers)
	if errors.Is(err, web.ErrDiffers) {
		return command.CheckError{Err: err}
	} else if err != nil {
		return err
	}
	return s.Print(pagesView{files, fmt.Sprintf("%s served this version's voting page for this network: all %d files match.", site, files)})
}
