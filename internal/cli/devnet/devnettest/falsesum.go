package devnettest

import (
	"context"
	"crypto/ed25519"
	"errors"
	"path/filepath"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/crypto/field"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// CertifyFalseSum has members 1 to t of an open poll sign for a ballot that does
// not exist, and puts it in the log. It adds any amounts to the counters.
func CertifyFalseSum(ctx context.Context, network *devnet.Network, id uint64, serial uint32, amounts []int) error {
	c, err := client.New(client.Config{Genesis: network.Genesis, Gateways: network.GatewayURLs()})
	if err != nil {
		return err
	}
	poll, err := c.Open(ctx, id)
	if err != nil {
		return err
	}
	vote := make([]uint64, len(amounts))
	for i, amount := range amounts {
		vote[i] = uint64(field.Q+int64(amount)) % field.Q
	}
	crypto := poll.Crypto()
	forged := &ballot.Ballot{Entry: ballot.Entry{Serial: serial, Weight: 1, Digest: ballot.Digest([]byte("no such ballot"))}}
	forged.Ciphertext, err = crypto.Job.Encrypt(crypto.Key, vote, [bfv.SeedSize]byte{})
	if err != nil {
		return err
	}
	batch, sum, err := crypto.NewBatch([]*ballot.Ballot{forged})
	if err != nil {
		return err
	}
	identities, err := conspirators(network, poll.Job)
	if err != nil {
		return err
	}
	var signatures []ballot.Signature
	for i, identity := range identities {
		signatures = append(signatures, ballot.Signature{Member: i + 1, Bytes: ballot.SignBatch(identity, batch.ID())})
	}
	ledger := ledgerclient.New(network.Genesis, ledgerclient.Options{})
	defer ledger.Close()
	_, err = ledger.SubmitBatch(ctx, &api.SubmitBatchRequest{Job: id, Certificate: records.Certificate(batch, signatures), Sum: sum.Bytes()})
	return err
}

func conspirators(network *devnet.Network, job *api.Job) (identities []ed25519.PrivateKey, err error) {
	for _, member := range job.GetDrawn().GetCommittee()[:job.Spec().GetThreshold()] {
		identity, readErr := keyfile.Read(filepath.Join(network.Operator(member.GetOperator()).KeysDir, "identity.key"))
		identities, err = append(identities, identity), errors.Join(err, readErr)
	}
	return identities, err
}
