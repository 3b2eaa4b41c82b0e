package client

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// relistAfter is how long the network's list of gateways is relied on, by a
// client that needs it, before it is fetched again.
const relistAfter = time.Minute

// witnesses tells which of a client's addresses are distinct gateways. What a
// gateway says of itself is never asked.
//
// An address that the network's settings list counts as the key that they give
// it. Any other may be a second name of one of those, and so is no witness. Only
// if none is listed does the user's word count, who named each as a gateway.
type witnesses struct {
	mu sync.Mutex
	// keys has, by site, the gateways of the latest settings that have been proved.
	keys     map[string]string
	number   uint64
	listedAt time.Time
	// dropped has the sites that only earlier settings listed. They may be listed
	// again, so they go unasked only for a while after notedAt.
	dropped map[string]bool
	notedAt time.Time
}

// siteOf reduces an address to what its usual variants have in common.
func siteOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address
	}
	host := strings.TrimPrefix(strings.TrimSuffix(strings.ToLower(u.Hostname()), "."), "www.")
	port := u.Port()
	if port == "80" || port == "443" {
		port = ""
	}
	return host + ":" + port + strings.TrimRight(u.Path, "/")
}

// note takes the gateways of the genesis, or of the latest settings that any gateway proves.
func (w *witnesses) note(number uint64, gateways []genesis.Gateway) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.notedAt = time.Now()
	if w.keys != nil && number <= w.number {
		return
	}
	if w.dropped == nil {
		w.dropped = map[string]bool{}
	}
	for site := range w.keys {
		w.dropped[site] = true
	}
	w.number, w.keys = number, map[string]string{}
	for _, g := range gateways {
		w.keys[siteOf(g.URL)] = string(g.Key)
		delete(w.dropped, siteOf(g.URL))
	}
}

// suffice reports whether some of a client's gateways, which say the same, are to
// be believed: they are two distinct ones, or all that there are to ask.
func (w *witnesses) suffice(some, all []*Gateway) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	heard := map[string]bool{}
	for _, g := range some {
		heard[siteOf(g.URL)] = true
	}
	awaited := w.current(all)
	if time.Since(w.notedAt) > relistAfter {
		awaited = all
	}
	return w.countDistinct(some, all) >= 2 || !slices.ContainsFunc(awaited, func(g *Gateway) bool { return !heard[siteOf(g.URL)] })
}

// areTwo is suffice for what one gateway is not believed on, even if it is the only one.
func (w *witnesses) areTwo(some, all []*Gateway) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.countDistinct(some, all) >= 2
}

func (w *witnesses) current(all []*Gateway) []*Gateway {
	current := slices.DeleteFunc(slices.Clone(all), func(g *Gateway) bool { return w.dropped[siteOf(g.URL)] })
	if len(current) == 0 {
		return all
	}
	return current
}

func (w *witnesses) countDistinct(some, all []*Gateway) int {
	current, distinct := w.current(all), map[string]bool{}
	anyListed := slices.ContainsFunc(current, func(g *Gateway) bool { return w.keys[siteOf(g.URL)] != "" })
	for _, g := range some {
		site := siteOf(g.URL)
		if key := w.keys[site]; key != "" || (!anyListed && slices.Contains(current, g)) {
			distinct[cmp.Or(key, site)] = true
		}
	}
	return len(distinct)
}

// due reports, at most once in relistAfter, that the list should be fetched.
func (w *witnesses) due() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.listedAt) < relistAfter {
		return false
	}
	w.listedAt = time.Now()
	return true
}

// relist looks for gateways that the keepers have added or dropped, unless it has
// lately. One gateway could show old settings that drop the others, so it takes only those that are sure.
func (c *Client) relist(ctx context.Context) (looked bool) {
	if c.network == nil || !c.witnesses.due() {
		return false
	}
	if latest, sure := c.SettingsInForce(context.WithoutCancel(ctx)); sure {
		c.witnesses.note(latest.Number, latest.Gateways)
	}
	return true
}

// AreWitnesses reports whether the word of some gateways is enough for an answer that has no proof.
func (c *Client) AreWitnesses(some []*Gateway) bool { return c.witnesses.suffice(some, c.gateways) }

// AreTwo is [Client.AreWitnesses] for what is not taken on one gateway's word, even if there is no other.
func (c *Client) AreTwo(some []*Gateway) bool { return c.witnesses.areTwo(some, c.gateways) }
