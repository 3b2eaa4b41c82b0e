package moduletest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A replica can sign so that only the equation with the cofactor holds. If the page
// took that and the audit did not, a liar's false receipts could never be held against it.
func TestTheAuditTakesEveryCheckpointThatThePageDoes(t *testing.T) {
	t.Parallel()
	g := genesis.New("test", "toy")
	keys := checkpointtest.Enrol(g, 2, 3)
	format := must(checkpoint.NewFormat(g.ID(), g.Roster()))
	var log checkpointtest.Log
	log.Append(must(proto.Marshal(batchEvent(1))))
	honest := checkpointtest.Sign(g, log.Head(), keys[0])
	unsigned := checkpointtest.DropSigner(honest)
	message := "cosignature/v1\ntime 0\n" + unsigned[:len(unsigned)-1]
	keyID := sha256.Sum256(append([]byte("replica-2\n\x04"), g.Replicas[1].Key...))

	var cases []object
	for i, twist := range curve.EIGHT_TORSION {
		signature := append(make([]byte, 8), signTwisted(keys[1], message, twist)...)
		signed := fmt.Sprintf("%s— replica-2 %s\n", honest, base64.StdEncoding.EncodeToString(slices.Concat(keyID[:4], signature)))
		if _, err := format.Open(signed); err != nil {
			t.Errorf("twist %d: %v", i, err)
		}
		// Outside witnesses leave out the cofactor, so a replica passes on only what they would take.
		if passedOn := format.Verify(1, log.Head(), signature); passedOn != twist.IsIdentity() {
			t.Errorf("twist %d: a replica's verdict is %v", i, passedOn)
		}
		receipt := &api.Receipt{Job: 1, BallotDigest: digestOf(10), Proof: log.Prove(signed, 0)}
		cases = append(cases, object{"genesis": string(g.Marshal()), "receipt": asJSON(receipt)})
	}
	for i, got := range ask[string](t, "receipt", cases) {
		if got.Error != "" {
			t.Errorf("twist %d: the page says %s", i, got.Error)
		}
	}
}

// signTwisted adds a point of small order to a signature's commitment.
func signTwisted(key ed25519.PrivateKey, message string, twist *curve.EdwardsPoint) []byte {
	expanded := sha512.Sum512(key.Seed())
	expanded[0], expanded[31] = expanded[0]&248, (expanded[31]&127)|64
	secret, nonce := must(scalar.NewFromBytesModOrder(expanded[:32])), scalar.NewFromUint64(7)
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce)
	commitment := must(point.Add(point, twist).MarshalBinary())
	hash := sha512.Sum512(slices.Concat(commitment, key[ed25519.SeedSize:], []byte(message)))
	response := must(scalar.NewFromBytesModOrderWide(hash[:]))
	return slices.Concat(commitment, must(response.Mul(response, secret).Add(response, nonce).MarshalBinary()))
}
