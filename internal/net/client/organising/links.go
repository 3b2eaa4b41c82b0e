package organising

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/quorumglass/quorumglass/internal/net/client"
)

// VotePath leads to a gateway's voting page. The credential follows in the
// fragment, which browsers do not send to the server.
const VotePath = "/vote#"

// Link returns the link that opens a pass on a gateway's page.
func Link(gateway string, pass client.Pass) string {
	return strings.TrimRight(gateway, "/") + VotePath + pass.Text()
}

// NamedLink adds the holder's name to a link, for the voting page to show. Like the pass it is in the fragment, so no
// server gets it. It is for buttons and QR codes: a link that is given as text may go to a program, and stays plain.
func NamedLink(link, name string) string {
	if name == "" || !strings.Contains(link, VotePath) {
		return link
	}
	return link + "&name=" + escapedName(name)
}

// LinkIn has the voting page open in a language, unless its voter has chosen another there.
func LinkIn(link, language string) string {
	if language == "" || !strings.Contains(link, VotePath) {
		return link
	}
	return link + "&lang=" + url.QueryEscape(language)
}

func escapedName(name string) string {
	const longest = 60 // as much as the page shows
	return strings.ReplaceAll(url.QueryEscape(fmt.Sprintf("%.*s", longest, name)), "+", "%20")
}

// ProxyMark comes before each proxy in a link.
const ProxyMark = "&proxy="

// WithProxy adds a giver's pass and name to the link of its holder, whose page then casts them all. [ReadLink] undoes it.
func WithProxy(link string, pass client.Pass, giver string) string {
	if link == "" {
		return ""
	}
	const mostBytes = 100 // so that a few fit one QR code, in any script
	return link + ProxyMark + pass.Text() + "~" + escapedName(strings.ToValidUTF8(giver[:min(len(giver), mostBytes)], ""))
}

// A Proxy is one that a link holds.
type Proxy struct {
	Pass client.Pass
	// Giver is a name, and may be empty.
	Giver string
}

// ReadLink returns the pass of a link, and the proxies that it holds. It takes a bare pass too.
func ReadLink(link string) (own client.Pass, held []Proxy, err error) {
	parts := strings.Split(link[strings.LastIndex(link, "#")+1:], ProxyMark)
	text, _, _ := strings.Cut(parts[0], "&")
	if own, err = client.ParsePass(text); err != nil {
		return own, nil, err
	}
	for i, part := range parts[1:] {
		part, _, _ = strings.Cut(part, "&")
		text, name, _ := strings.Cut(part, "~")
		pass, err := client.ParsePass(text)
		if err != nil { // a link that was cut short must not lose a vote in silence
			return own, nil, fmt.Errorf("its proxy %d: %w", i+1, err)
		}
		name, _ = url.QueryUnescape(name) // without one, a giver is known by their number
		held = append(held, Proxy{pass, name})
	}
	return own, held, nil
}

// Links returns a pass's link, and a second for when that one's gateway is
// down, unless there is no other. Voters take the gateways in turn, and each
// gateway's voters take the others in turn.
func Links(gateways []string, pass client.Pass) (link, second string) {
	n, serial := uint64(len(gateways)), uint64(pass.Serial)
	first := (pass.RollID() + serial) % n
	if n > 1 {
		second = Link(gateways[(first+1+serial/n%(n-1))%n], pass)
	}
	return Link(gateways[first], pass), second
}
