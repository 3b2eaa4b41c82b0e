package operator

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
)

func TestAClosedJobIsRefusedWithoutKeepingItsKey(t *testing.T) {
	n := new(node) // with no ledger to ask
	n.links = &links{node: n, polls: map[uint64]linkedPoll{}}
	c, gateway := newCertifier(n, nil), []byte{1}
	c.addBox(7)

	n.links.jobChanged(&api.Job{Id: 7, Stage: api.Stage_STAGE_DECRYPTING, Requested: &api.Requested{Gateways: []*api.Gateway{{Key: gateway}}}})
	c.close(7)
	c.close(7)
	if _, err := n.links.mayCertify(7, gateway); api.ReasonOf(err) != api.Reason_REASON_TOO_LATE {
		t.Errorf("after the seal: %v", err)
	}
	if len(c.boxes) > 0 {
		t.Error("the job's key or ballots are still held")
	}
}
