package ledgerclient

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A notary signs for the settings of the genesis, and refuses every write.
type notary struct {
	apiconnect.UnimplementedLedgerServiceHandler
	network [32]byte
	key     ed25519.PrivateKey
	number  int
	delay   time.Duration
}

func (n notary) GetSettings(_ context.Context, request *api.GetSettingsRequest) (*api.GetSettingsResponse, error) {
	time.Sleep(n.delay)
	signature := records.InForce{Era: n.network, Challenge: request.Challenge}.Sign(n.key, n.number)
	return &api.GetSettingsResponse{Signatures: []*api.Refusal_Signature{signature}}, nil
}

// notariesWithALiar has two of three sign. The second gives the first's signature, and the third is slow.
func notariesWithALiar(t *testing.T) (*genesis.Genesis, *Client) {
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 2, 3)
	first, slow := notary{network: g.ID(), key: keys[0], number: 1}, notary{network: g.ID(), key: keys[2], number: 3, delay: 200 * time.Millisecond}
	c := clientOf(t, first, first, slow)
	c.network, c.roster, c.quorum = g.ID(), g.Roster(), g.Signers
	return g, c
}

func TestALiarThatPassesOnAnothersSignatureDisplacesNobodys(t *testing.T) {
	g, c := notariesWithALiar(t)
	checker, err := evidence.NewNetwork(g)
	if err != nil {
		t.Fatal(err)
	}
	challenge := make([]byte, records.ChallengeSize)
	response, err := c.SignedSettings(t.Context(), checker, challenge)
	if !checker.InForce(evidence.Settings{}, challenge, response) {
		t.Errorf("got %v, %v", response, err)
	}
	if checker.InForce(evidence.Settings{Number: 1}, challenge, response) || checker.InForce(evidence.Settings{}, []byte("another challenge"), response) {
		t.Error("the signatures hold for what was not signed")
	}
}
