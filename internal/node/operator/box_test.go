package operator

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
)

func TestAClosedJobIsRefusedWithoutKeepingItsKey(t *testing.T) {
	c := newCertifier(nil, nil) // with no ledger to ask
	open := c.addBox(7)
	open.poll = new(ballot.Poll)
	open.remember(ballot.Entry{Serial: 1})
	close(open.loaded)

	c.close(7)
	c.close(7)
	if _, err := c.box(t.Context(), 7); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
		t.Errorf("after the close: %v", err)
	}
	if kept := c.boxes[7]; kept.poll != nil || len(kept.recent) > 0 {
		t.Error("the job's key or ballots are still held")
	}
}
