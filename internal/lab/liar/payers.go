package liar

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// misleadAuthors answers true writes falsely. Gateways take the replicas in turn,
// so the authors go on until the liars have been asked some times, and each has one gateway.
func (t *town) misleadAuthors(ctx context.Context) error {
	const enough = 4
	author, err := t.newClient(ctx, t.GatewayURLs()[1])
	if err != nil {
		return err
	}
	var lies atomic.Int64
	defer tell(&t.lies.toCallers, func(_ context.Context, request any, truth func() (any, error)) error {
		submit, _ := request.(*api.SubmitRequest)
		if opened(submit.GetWrite()).Write.GetTransfer() == nil {
			return nil
		}
		lies.Add(1)
		truth()
		return api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "so says a dishonest replica")
	})()

	payee := keyfile.Public(t.accomplice())
	before, err := t.client.Balance(ctx, payee)
	if err != nil {
		return err
	}
	var confirmed, refused uint64
	err = until(ctx, "the liars have been sent transfers", func() (bool, error) {
		// Or each transfer might take a whole round of turns, and begin at the same replica.
		for range rand.IntN(t.Replicas) {
			author.Leaves(ctx, 0)
		}
		if author.Transfer(ctx, t.Treasury, payee, 1) == nil {
			confirmed++
		} else {
			refused++
		}
		return lies.Load() >= enough, nil
	})
	if err != nil {
		return err
	}
	after, err := t.client.Balance(ctx, payee)
	t.Expect(refused == 0 && after == before+confirmed, "a transfer is made, and its author told that it was refused",
		"after %d such answers, %d transfers were made, %d confirmed and %d refused", lies.Load(), after-before, confirmed, refused)
	return err
}
