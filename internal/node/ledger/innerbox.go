package ledger

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"

	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

// serve answers on the replica's port until ctx ends.
func (l *limits) serve(ctx context.Context, cfg Config, identity ed25519.PrivateKey, own http.Handler) error {
	server := transport.NewServer(l.withBox(own, cfg.Box), identity)
	transport.QueueHandshakes(server, l.queue.Admit)
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	// A graceful end takes a second, for which the whole network would wait.
	defer context.AfterFunc(ctx, func() {
		if _, restarts := errors.AsType[laterEra](context.Cause(ctx)); restarts {
			server.Close()
		}
	})()
	return transport.Serve(ctx, server, limit.Listen(transport.Gatherable(cfg.Listener), l.connections[stranger]))
}

var boxServices = []string{apiconnect.BoxServiceName, apiconnect.HandInServiceName, apiconnect.WorkServiceName, apiconnect.ShareServiceName}

// withBox shares the replica's port with a ballot box, which has its own limits on all but connections.
func (l *limits) withBox(own, box http.Handler) http.Handler {
	if box == nil {
		return own
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if service, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/"); !slices.Contains(boxServices, service) {
			own.ServeHTTP(w, r)
			return
		}
		l.identify(r) // which keeps a known caller's connection
		box.ServeHTTP(w, r)
	})
}
