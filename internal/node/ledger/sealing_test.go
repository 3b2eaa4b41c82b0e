package ledger

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

func TestAMessageReleasesAPollOnce(t *testing.T) {
	c := newCluster(t, 1, nil)
	gateway := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: newKey()}})
	_, err := gateway.KeepHolds(c.ctx, &api.KeepHoldsRequest{Released: []*api.KeepHoldsRequest_Released{{Job: 1}, {Job: 2}, {Job: 1}}})
	wantRefusal(t, "a poll that is named twice", err, api.Reason_REASON_MALFORMED)
}
