package replica

import (
	"context"
	"crypto/ed25519"
	"net/http"
	"time"
)

const (
	// clientsPerPeer is how many a session takes: one for messages, and one for bulk.
	clientsPerPeer   = 2
	earlyDialTimeout = 10 * time.Second
)

// dialEarly starts connecting to the peers, so that the handshakes pass while the
// data folder is read: after a power cut the whole ledger waits for both. It returns
// a NewClient that hands those clients out first. The folder may hold newer addresses
// than the settings, and a client then simply dials again.
func dialEarly(ctx context.Context, cfg Config, self int) func(ed25519.PublicKey) *http.Client {
	dialed := map[string]chan *http.Client{}
	for i, member := range cfg.Members {
		if i == self || member.Barred {
			continue
		}
		clients := make(chan *http.Client, clientsPerPeer)
		dialed[string(member.Identity)] = clients
		for range clientsPerPeer {
			client := cfg.NewClient(member.Identity)
			clients <- client
			go func() {
				knock(ctx, client, member.Address)
				context.AfterFunc(ctx, client.CloseIdleConnections)
			}()
		}
	}
	return func(peer ed25519.PublicKey) *http.Client {
		select {
		case client := <-dialed[string(peer)]:
			return client
		default:
			return cfg.NewClient(peer)
		}
	}
}

// knock makes a request for the sake of its connection. Any answer will do, or none.
func knock(ctx context.Context, client *http.Client, address string) {
	ctx, cancel := context.WithTimeout(ctx, earlyDialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+address+"/", nil)
	if err != nil {
		return
	}
	if response, err := client.Do(request); err == nil {
		response.Body.Close()
	}
}
