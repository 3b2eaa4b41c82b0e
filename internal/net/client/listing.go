package client

import (
	"context"
	"sync"
	"time"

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

	lookedAt time.Time
	looked   chan struct{}
}

func (l *listing) note(leaf uint64, settings Settings) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if settings.Number > l.number { // a reset can take the leaf back, but not the number
		l.number, l.after, l.gateways = settings.Number, leaf+1, settings.Gateways
	}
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

// LookForGateways has [Client.NetworkURLs] brought up to date, and does not wait for that.
func (c *Client) LookForGateways(ctx context.Context) { c.lookForGateways(ctx) }

// lookForGateways has the listing brought up to date, and returns a channel that is closed when it is.
// All who call within witnessWait share one look, since voters in trouble come in crowds.
func (c *Client) lookForGateways(ctx context.Context) <-chan struct{} {
	l := &c.listing
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(l.lookedAt) >= witnessWait {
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
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	c.Settings(ctx) // each answer reaches the listing as it is proved
}
