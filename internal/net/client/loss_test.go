package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAPaymentThatWasRefusedIsNotMadeAfterALoss(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		account, payer, _ := ed25519.GenerateKey(nil)
		payee, _, _ := ed25519.GenerateKey(nil)
		must(0, n.Client.Transfer(n.Context(), n.Treasury, account, 100))
		funded := n.CopyLedger()
		must(0, n.Client.Transfer(n.Context(), payer, keyfile.Public(n.Treasury), 90))
		payment := must(n.Client.SignTransfer(n.Context(), payer, payee, 50))
		if _, err := n.Client.Settle(n.Context(), payment); api.ReasonOf(err) != api.Reason_REASON_INSUFFICIENT_FUNDS {
			t.Fatalf("before the loss: %v", err)
		}
		n.ResetTo(funded)
		n.Start()
		_, err := n.Client.Settle(n.Context(), payment)
		if left := must(n.Client.Balance(n.Context(), account)); api.ReasonOf(err) != api.Reason_REASON_EXPIRED || left != 100 {
			t.Errorf("after the loss it gives %v, and leaves %d", err, left)
		}
	})
}

func TestAWatchThatResumesAtAGatewayIsToldOfThePollsThatALossFailed(t *testing.T) {
	bubble.Run(t, bubble.Config{}, func(t *testing.T, n *bubble.Network) {
		gateway := apiconnect.NewLedgerServiceClient(n.NewHTTPClient(), n.Genesis.Gateways[0].URL)
		catchUp := func(after uint64) (last *api.Job, reached uint64) {
			stream := must(gateway.WatchJobs(n.Context(), &api.WatchJobsRequest{AfterRevision: after}))
			defer stream.Close()
			for stream.Receive() {
				for _, update := range stream.Msg().Updates {
					last = update.Job
				}
				if stream.Msg().Synced {
					break
				}
			}
			return last, must(stream.Msg().Revision, stream.Err())
		}
		n.Request(n.Spec(time.Hour))
		old := n.CopyLedger()
		n.Request(n.Spec(time.Hour))
		time.Sleep(time.Minute)
		_, reached := catchUp(0)
		n.ResetTo(old)
		n.Start()
		n.Await(func(ctx context.Context) error { // a gateway ends its watches as it enters an era
			eras, err := gateway.GetEras(ctx, new(api.GetErasRequest))
			if err == nil && len(eras.Records) == 0 {
				err = errors.New("the gateway is still in the first era")
			}
			return err
		})
		if job, _ := catchUp(reached); job.GetFinal().GetFailure() != api.Failure_FAILURE_LEDGER_RESET {
			t.Errorf("after revision %d it is told of %v", reached, job)
		}
	})
}
