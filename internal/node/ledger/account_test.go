package ledger

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

// An emptied account is no longer in memory, least of all after a restart.
func TestARefusalOfAnEmptiedAccountLasts(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	emptied := newKey()
	c.accept(c.signed(c.treasury, transfer(emptied, 5), nil))
	c.accept(c.signed(emptied, transfer(c.treasury, 5), nil))
	c.replicas[0].stop()
	c.start(0)

	unfunded := c.signed(emptied, transfer(c.treasury, 1), nil)
	_, err := c.submit(unfunded)
	wantRefusal(t, "with no money", err, api.Reason_REASON_INSUFFICIENT_FUNDS)
	c.accept(c.signed(c.treasury, transfer(emptied, 5), nil))
	_, err = c.submit(unfunded)
	wantRefusal(t, "the same write, once money has come", err, api.Reason_REASON_INSUFFICIENT_FUNDS)
}
