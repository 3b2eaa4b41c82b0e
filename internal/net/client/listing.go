package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A listing has the gateways of the latest settings that have been proved. It needs no witness:
// a poll goes by it only if it is later than the poll's request, and so than any other list that is known.
type listing struct {
	mu sync.Mutex
	// after is the number of leaves up to and with the settings'. It is zero for the genesis's.
	after    uint64
	number   uint64
	gateways []genesis.Gateway
	changed  chan struct{}

	lookedAt time.Time
	looked   chan struct{}
}

func (l *listing) note(leaf uint64, settings Settings) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if settings.Number > l.number { // a reset can take the leaf back, but not the number
		l.number, l.after, l.gateways = settings.Number, leaf+1, settings.Gateways
		if l.changed != nil {
			close(l.changed)
			l.changed = nil
		}
	}
}

// nextChange returns a channel that is closed when later settings are noted.
func (l *listing) nextChange() <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// since returns the network's gateways, if the settings have changed since a leaf.
func (l *listing) since(leaf uint64) (_ []genesis.Gateway, changed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.gateways, l.after > leaf
}

// NetworkURLs returns those of the network's gateways, by the latest settings that this client has seen proved.
func (c *Client) NetworkURLs(known Settings) (urls []string) {
	c.listing.mu.Lock()
	defer c.listing.mu.Unlock()
	gateways := known.Gateways
	if c.listing.number > known.Number {
		gateways = c.listing.gateways
	}
	for _, gateway := range gateways {
		urls = append(urls, gateway.URL)
	}
	return urls
}

// ListingNumber is that of the latest settings that this client has seen proved. Of two lists of gateways, it tells which is the later.
func (c *Client) ListingNumber() uint64 {
	c.listing.mu.Lock()
	defer c.listing.mu.Unlock()
	return c.listing.number
}

// Relisted returns a channel that is closed when the client next learns of later settings.
func (c *Client) Relisted() <-chan struct{} { return c.listing.nextChange() }

// LookForGateways has the listing brought up to date, and returns a channel that is closed when it is.
// All who call within witnessWait share one look, since voters in trouble come in crowds.
func (c *Client) LookForGateways(ctx context.Context) <-chan struct{} {
	l := &c.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lookedAt) >= WitnessWait {
		l.lookedAt, l.looked = time.Now(), make(chan struct{})
		go c.hearSettings(context.WithoutCancel(ctx), l.looked)
	}
	return l.looked
}

// hearSettings asks two gateways, since one may show old settings.
func (c *Client) hearSettings(ctx context.Context, heard chan<- struct{}) {
	defer close(heard)
	if c.castViaGateways {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, WitnessWait)
	defer cancel()
	Ask(ctx, c, Question[Settings]{First: rand.Uint64(), Mild: true, Brisk: true, Put: c.rememberedSettings, Doubt: Always[Settings]})
}

var errOldSettings = api.Refuse(api.Reason_REASON_UNAVAILABLE, "its settings may be out of date")

// rememberedSettings needs no ledger. Even an answer that may be old reaches the listing, but it is no reason to stop asking.
func (c *Client) rememberedSettings(ctx context.Context, g *Gateway) (Settings, error) {
	response, err := g.Ledger.GetSettings(ctx, &api.GetSettingsRequest{OrOld: true})
	if err != nil {
		return Settings{}, err
	}
	settings, err := c.provedSettings(ctx, g, response.GetProof())
	if err == nil && response.GetOld() {
		err = errOldSettings
	}
	return settings, err
}

// provedSettings checks those that a gateway has shown.
func (c *Client) provedSettings(ctx context.Context, g *Gateway, proof *api.LogProof) (settings Settings, err error) {
	err = c.Learning(ctx, g.URL, func() error {
		settings, err = c.noteListing(proof)
		return FalseAnswer(err)
	})
	return settings, err
}

// noteListing takes up the gateways of some settings, if their proof holds.
func (c *Client) noteListing(proof *api.LogProof) (Settings, error) {
	settings, err := c.network.Settings(proof)
	if err != nil {
		return Settings{}, err
	}
	for _, leaf := range proof.GetLeaves() {
		c.listing.note(leaf.GetIndex(), settings)
	}
	return settings, nil
}
