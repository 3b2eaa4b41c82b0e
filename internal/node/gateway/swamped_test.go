package gateway

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
)

func TestOneReplicaCannotHoldAGatewaysBatchesBack(t *testing.T) {
	saying := func(swamped bool) http.Handler {
		return connect.NewUnaryHandlerSimple(apiconnect.LedgerServiceGetStatusProcedure,
			func(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
				return &api.GetStatusResponse{Swamped: swamped}, nil
			})
	}
	swamped, well, down := saying(true), saying(false), refusing(api.Reason_REASON_UNAVAILABLE)
	for name, test := range map[string]struct {
		replicas []http.Handler
		believed bool
	}{
		"one":                    {[]http.Handler{swamped, well, well}, false},
		"one, with another down": {[]http.Handler{swamped, down, well}, false},
		"two":                    {[]http.Handler{swamped, well, swamped}, true},
	} {
		g := standIns(t, 2, test.replicas...)
		g.ledger.Pool.Warn(true)
		if believed := g.isLedgerSwamped(t.Context()); believed != test.believed {
			t.Errorf("the word of %s is believed: %v", name, believed)
		}
	}
}
