// Package ledger is the ledger node.
package ledger

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorumglass/quorumglass/internal/genesis"
)

// Config describes one replica.
type Config struct {
	Genesis *genesis.Genesis
	// KeysDir holds the replica's secrets, as Found wrote them. It cannot be
	// recovered from the other replicas; DataDir can.
	KeysDir string
	DataDir string
	// Listener serves clients and the other replicas alike. Run closes it.
	Listener net.Listener
	// Advertise is where others reach this replica, if that is no longer its
	// address in the genesis.
	Advertise string
	// Proxy, if set, carries the connections to the other replicas.
	Proxy *url.URL
	// Log defaults to slog.Default.
	Log *slog.Logger
	// Metrics, if set, is given the replica's metrics.
	Metrics prometheus.Registerer
	// Ready, if set, is called once with a check that returns nil while the
	// replica can serve, and otherwise says why it cannot.
	Ready func(check func() error)
}

// Found makes a network with one replica at each address.
func Found(dir string, g *genesis.Genesis, addresses []string) error {
	return errors.New("ledger: not implemented yet")
}

// Run serves until ctx ends, and then returns nil.
func Run(ctx context.Context, cfg Config) error {
	return errors.New("ledger: not implemented yet")
}
