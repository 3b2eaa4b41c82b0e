package liar

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"strings"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/checkpoint/checkpointtest"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// A front is a gateway of the liars', which has one answer.
type front struct {
	apiconnect.UnimplementedLedgerServiceHandler
	answer *api.GetJobResponse
}

func (f front) GetJob(context.Context, *api.GetJobRequest) (*api.GetJobResponse, error) {
	return f.answer, nil
}

// foolVoters shows a voter the long poll with a key that hides nothing, and a receipt for a ballot that was dropped.
func (t *town) foolVoters(ctx context.Context) error {
	log, err := t.copyLog(ctx)
	if err != nil {
		return err
	}
	job := t.long.Job
	key := make([]byte, t.long.Crypto().Job.Params().Profile.KeySize())
	keyDigest, ballotDigest := bfv.KeyDigest(key), hashOf([]byte("a ballot that was dropped"))
	keyed := log.add(job.Id, &api.Event{Kind: &api.Event_Keyed{Keyed: &api.Keyed{KeyDigest: keyDigest[:], Dealings: job.Keyed.Dealings}}})
	rows := intake.NewRowTree([]*api.Row{{Job: job.Id, Serial: freeSerial, Weight: 1, Digest: ballotDigest}})
	counted := log.add(0, &api.Event{Kind: &api.Event_Bundled{Bundled: &api.Bundled{Holders: 1<<t.Signers - 1, Rows: 1, Root: rows.Root()}}})

	try := func(checkpoint string) (opening, receipt error) {
		opening = t.openThrough(ctx, &api.GetJobResponse{Job: job, Key: key, Proof: log.Prove(checkpoint, job.Leaves[0], job.Leaves[1], keyed[0])})
		_, receipt = voting.CheckReceipt(t.Genesis, &api.Receipt{Job: job.Id, Serial: freeSerial, BallotDigest: ballotDigest, Row: rows.Prove(counted[0], 0), Proof: log.Prove(checkpoint, counted...)})
		return opening, receipt
	}
	sign := func(keys []ed25519.PrivateKey) string { return checkpointtest.Sign(t.Genesis, log.Head(), keys...) }
	own, quorum := sign(t.liarKeys()), sign(t.quorumKeys())
	lastLine := strings.TrimPrefix(own, checkpointtest.DropSigner(own))
	for _, attack := range []struct{ what, checkpoint string }{
		{"E: a gateway shows a false key and receipt, signed by the liars", own},
		{"  the same, with a liar's signature repeated up to Q", own + strings.Repeat(lastLine, t.Signers-t.Liars)},
		{"  the same, with Q - 1 signatures", checkpointtest.DropSigner(quorum)},
	} {
		opening, receipt := try(attack.checkpoint)
		t.Expect(errors.Is(opening, client.ErrFalseAnswer) && receipt != nil, attack.what, "the poll is opened: %v; the receipt: %v", opening == nil, receipt)
	}
	t.expectControl("the same, signed by Q", errors.Join(try(quorum)))
	return nil
}

// openThrough has a new voter open the long poll through a gateway that gives this answer.
func (t *town) openThrough(ctx context.Context, answer *api.GetJobResponse) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	mux := http.NewServeMux()
	mux.Handle(apiconnect.NewLedgerServiceHandler(front{answer: answer}, rpc.HandlerOptions()))
	address, err := serve(ctx, "127.0.0.1:0", mux, nil)
	if err != nil {
		return err
	}
	voter, err := t.newClient(ctx, "http://"+address)
	if err == nil {
		_, err = voting.New(voter).Open(ctx, t.long.Job.Id)
	}
	return err
}
