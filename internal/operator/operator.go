// Package operator is the node that sits on committees.
package operator

import (
	"context"
	"errors"
)

// Run runs an operator until ctx ends or it has left the network.
func Run(ctx context.Context, config Config) error {
	config.withDefaults().Listener.Close()
	return errors.New("operator: not written yet")
}
