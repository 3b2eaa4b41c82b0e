package ledger

import (
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/authority"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// That is how a write fares if a handover is logged between its attestation and itself.
func TestAnAuthorIsNotBlamedForAPastReplicasAttestation(t *testing.T) {
	t.Parallel()
	c, opened := foundCluster(t, 1, nil), make(chan *node, 1)
	c.replicas[0].opened = func(n *node) { opened <- n }
	c.start(0)
	n, m := <-opened, c.newMember()
	c.accept(c.signed(c.treasury, transfer(m.key, 10), nil))

	request := c.signed(m.key, registration(m.public.Bytes()), m.public.Bytes())
	w := openedWrite(request.Write, must(records.OpenWrite(request.Write, n.network.ID)))
	w.Attestations = []*rulespb.Attestation{authority.Attest(newKey(), 1, must(n.checker.Statement(w, nil)))}
	if _, err := n.commit(t.Context(), w); !api.ReasonOf(err).Retryable() {
		t.Errorf("the author is told %v", err)
	}
	c.accept(request)
}
