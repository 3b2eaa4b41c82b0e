package track

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/erawatch"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
)

// A Ledger reaches whichever replicas are the present ones. It is safe for concurrent use.
type Ledger struct {
	eras    *erawatch.Watch
	options ledgerclient.Options

	mu      sync.Mutex
	clients map[*erawatch.Era]*ledgerclient.Client
}

// NewLedger asks nobody for later eras: whoever begins one must give its record to the watch.
func NewLedger(eras *erawatch.Watch, options ledgerclient.Options) *Ledger {
	return &Ledger{eras: eras, options: options, clients: map[*erawatch.Era]*ledgerclient.Client{}}
}

// Present returns the client of the present era.
func (l *Ledger) Present() *ledgerclient.Client { return l.in(l.eras.Present()) }

func (l *Ledger) in(era *erawatch.Era) *ledgerclient.Client {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.clients[era] == nil {
		l.clients[era] = era.Ledger(l.options)
	}
	return l.clients[era]
}

// Watch is [ledgerclient.Client.Watch], resumed in each new era. It changes the request.
func (l *Ledger) Watch(ctx context.Context, request *api.WatchJobsRequest, take func(*api.WatchJobsResponse) error) error {
	for {
		var refused error
		era := l.eras.Present()
		during, cancel := era.During(ctx)
		err := l.in(era).Watch(during, proto.CloneOf(request), func(response *api.WatchJobsResponse) error {
			request.AfterRevision, refused = max(request.AfterRevision, response.Revision), take(response)
			return refused
		})
		if cancel(); refused != nil || ctx.Err() != nil || !era.Ended() {
			return err
		}
	}
}

// Close closes every era's client.
func (l *Ledger) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, client := range l.clients {
		client.Close()
	}
}
