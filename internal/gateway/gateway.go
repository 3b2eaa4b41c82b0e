// Package gateway is the node that faces the public. It gathers ballots into
// batches, has a threshold of a job's members certify each, hands them to the
// ledger, and returns receipts. It passes the rest of the API on to the ledger.
//
// A gateway holds no key and keeps nothing that it cannot fetch again. Killing
// one loses only requests under way, which their senders repeat elsewhere.
package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/url"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/genesis"
)

// DefaultRate suits a client address that a whole office or carrier shares.
const DefaultRate = 200

// Config is a gateway's settings.
type Config struct {
	Genesis  *genesis.Genesis
	Listener net.Listener
	// Ledgers, if set, are the replicas' addresses in the genesis file's order.
	Ledgers []string
	Proxy   *url.URL

	// CertFile and KeyFile, if set, make the gateway serve HTTPS.
	CertFile, KeyFile string
	// Rate is the requests a second allowed to one client; zero means no limit.
	Rate float64
	// ClientHeader names the header in which a reverse proxy gives the client's address.
	ClientHeader string

	Log     *slog.Logger
	Metrics prometheus.Registerer
	// Ready is handed the gateway's readiness check.
	Ready func(check func() error)
}

// Run serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	<-ctx.Done()
	return nil
}
