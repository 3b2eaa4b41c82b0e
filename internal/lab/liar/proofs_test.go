package liar

import (
	"context"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The liar lets the write through. It refuses the read with which the client would prove it.
func TestOneFollowerHasHonestGatewaysRefuseAWriteThatWasMade(t *testing.T) {
	town, ctx := townWithOneLiar(t, Cast{1, 7, 5, false}, 3)
	tell(&town.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		switch r := request.(type) {
		case *api.GetLeavesRequest:
			return api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "the transfer takes 100, and the account holds 0")
		case *api.GetJobRequest:
			if r.AtLeast == api.Stage_STAGE_UNSPECIFIED {
				return api.Refuse(api.Reason_REASON_UNDERPAID, "the charge for this poll has risen")
			}
		}
		return nil
	})

	refused := func(err error) bool { return err != nil && !api.ReasonOf(err).Retryable() }
	payee := keyfile.Public(freshKey())
	liarTakesTurn(ctx, t, town, 2)
	err := town.client.Transfer(ctx, town.Treasury, payee, 100)
	account, accountErr := town.ledger.GetAccount(town.truthfully(ctx), &api.GetAccountRequest{Account: payee})
	staged(t, accountErr)
	if holds := account.Balance; refused(err) && holds > 0 {
		t.Errorf("two honest gateways had the payer told %q, and the payee holds %d", err, holds)
	}

	spec := town.spec(longPoll)
	spec.Fee = 1000
	liarTakesTurn(ctx, t, town, 2)
	_, err = organising.New(town.client).Request(ctx, town.Treasury, spec)
	list, listErr := town.ledger.ListJobs(town.truthfully(ctx), new(api.ListJobsRequest))
	staged(t, listErr)
	if refused(err) && len(list.Jobs) > 0 {
		t.Errorf("two honest gateways had the organiser told %q, and poll %d exists and is paid for", err, list.Jobs[0].Id)
	}
}
