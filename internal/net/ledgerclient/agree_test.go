package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func (n notary) Submit(_ context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	time.Sleep(n.delay)
	refused := records.Refused{Era: n.network, Write: records.WriteID(request.Write), Reason: api.Reason_REASON_EXPIRED}
	signature := refused.Sign(n.key, n.number)
	return nil, rpc.Error(&api.Refusal{Reason: refused.Reason, Signatures: []*api.Refusal_Signature{signature}})
}

func TestALiarThatPassesOnAnothersRefusalDisplacesNobodys(t *testing.T) {
	g, c := notariesWithALiar(t)
	write := &api.SignedWrite{Write: []byte("a write"), Signer: make([]byte, ed25519.PublicKeySize)}
	_, err := c.SubmitToAll(t.Context(), &api.SubmitRequest{Write: write})
	if !records.IsFinalRefusal(g.ID(), g.Roster(), write, err) {
		t.Errorf("got %v", err)
	}
}
