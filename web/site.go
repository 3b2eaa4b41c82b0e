package web

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// given is what a voting page is told. A gateway's has its key, and a static site's has the URLs of some gateways.
type given struct {
	Gateways []string `json:"gateways,omitempty"`
	Genesis  string   `json:"genesis"`
	Key      string   `json:"key,omitempty"`
	// Keepers come with the page, since a request for them would slow every voter's start.
	Keepers genesis.Keepers `json:"keepers"`
}

// Site returns the voting page as files that any site can serve, from any folder.
func Site(briefGenesis []byte, gateways []string, keepers genesis.Keepers) map[string][]byte {
	files := voterFiles()
	files["vote/index.html"] = votingPage(given{Gateways: gateways, Genesis: string(briefGenesis), Keepers: keepers})
	return files
}

// voterFiles are all that the voting page can load.
func voterFiles() map[string][]byte {
	files := map[string][]byte{}
	for _, name := range static().names {
		if base := path.Base(name); base != "console.js" && base != "explorer.js" {
			files[strings.TrimPrefix(static().folder, "/")+base] = read(name)
		}
	}
	return files
}

// votingPage carries its own policy if no gateway serves it.
func votingPage(g given) []byte {
	served := page("vote", "'none'", g)
	if g.Gateways == nil {
		return served.plain
	}
	policy, _, _ := strings.Cut(served.header.Get("Content-Security-Policy"), "; frame-ancestors") // which only a header can set
	const charset = `<meta charset="utf-8">`
	text := strings.Replace(string(served.plain), charset,
		charset+`<meta http-equiv="Content-Security-Policy" content="`+html.EscapeString(policy)+`"><meta name="referrer" content="no-referrer">`, 1)
	return []byte(strings.ReplaceAll(text, `"`+static().folder, `"..`+static().folder))
}

// ErrDiffers says that a site serves something else than this build's voting page.
var ErrDiffers = errors.New("it is not this version's voting page for this network")

var givenInPage = regexp.MustCompile(`<script type="application/json" id="given">(.*?)</script>`)

// CheckSite fetches the voting page of a gateway or a static site, and every file that it can load. Each must be this
// build's to the byte, and the page must name the gateways and keepers that [Site] would. It returns how many there are.
func CheckSite(ctx context.Context, transport http.RoundTripper, site string, briefGenesis []byte, gateways []string, keepers genesis.Keepers) (files int, _ error) {
	site = strings.TrimRight(site, "/")
	address, err := url.Parse(site + "/vote")
	if err != nil {
		return 0, err
	}
	served, address, err := fetch(ctx, transport, address, true)
	if err != nil {
		return 0, err
	}
	var g given
	found := givenInPage.FindSubmatch(served)
	if found == nil || json.Unmarshal(found[1], &g) != nil {
		return 0, fmt.Errorf("%w: %s is some other page", ErrDiffers, address)
	}
	root, want := "/", given{Genesis: string(briefGenesis), Key: g.Key, Keepers: keepers}
	if g.Gateways != nil {
		root, want.Gateways, want.Key = "../", gateways, ""
	}
	switch {
	case g.Genesis != want.Genesis:
		return 0, fmt.Errorf("%w: %s has another genesis", ErrDiffers, address)
	case !bytes.Equal(served, votingPage(g)):
		return 0, fmt.Errorf("%w: %s has been changed, or is of another version", ErrDiffers, address)
	case g.Gateways == nil && !slices.Contains(gateways, site):
		return 0, fmt.Errorf("%w: %s is a gateway's page, and the settings list no gateway at %s", ErrDiffers, address, site)
	case !bytes.Equal(served, votingPage(want)):
		return 0, fmt.Errorf("%w: %s has other keepers or gateways than the settings in force; if those have changed, export it again", ErrDiffers, address)
	}
	wanted := voterFiles()
	for _, name := range slices.Sorted(maps.Keys(wanted)) {
		served, from, err := fetch(ctx, transport, address.ResolveReference(&url.URL{Path: root + name}), false)
		if err != nil {
			return 0, err
		} else if !bytes.Equal(served, wanted[name]) {
			return 0, fmt.Errorf("%w: %s has been changed", ErrDiffers, from)
		}
	}
	return len(wanted) + 1, nil
}

// fetch follows no redirect but a folder's to its name with a slash. After any other, a browser would load files from where nobody has looked.
func fetch(ctx context.Context, transport http.RoundTripper, address *url.URL, mayBeFolder bool) ([]byte, *url.URL, error) {
	const longest = 8 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return nil, nil, err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", address, err)
	}
	defer response.Body.Close()
	to, err := response.Location()
	switch isRedirect := err == nil && response.StatusCode/100 == 3; {
	case isRedirect && mayBeFolder && to.String() == address.String()+"/":
		return fetch(ctx, transport, to, false)
	case isRedirect || response.Header.Get("Refresh") != "":
		return nil, nil, fmt.Errorf("%w: %s sends browsers elsewhere", ErrDiffers, address)
	case response.StatusCode == http.StatusNotFound:
		return nil, nil, fmt.Errorf("%w: %s is missing", ErrDiffers, address)
	case response.StatusCode != http.StatusOK:
		return nil, nil, fmt.Errorf("%s gives status %d", address, response.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, longest))
	return body, address, err
}
