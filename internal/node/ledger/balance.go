package ledger

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// betweenBalances spreads the readings over half a second, so that those of replicas far apart overlap.
	betweenBalances = 5 * time.Millisecond
	// quietReadings in a row with no change show that an account is not busy.
	quietReadings = 20
)

func (n *node) GetAccount(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	if err := checkKey("account", request.Account); err != nil {
		return nil, err
	}
	if err := n.barrier(ctx); err != nil {
		return nil, err
	}
	last := n.state.Balance(request.Account)
	response := &api.GetAccountResponse{Balance: last}
	if !request.WithLater {
		return response, nil
	}
	limit.Work(ctx, 10*limit.PerRequest)
	for readings, quiet := 0, 0; readings < rpc.MaxLaterBalances && quiet < quietReadings; readings++ {
		if err := sleep.For(ctx, betweenBalances); err != nil {
			return nil, named(err)
		}
		quiet++
		if balance := n.state.Balance(request.Account); balance != last {
			response.Later, last, quiet = append(response.Later, balance), balance, 0
		}
	}
	return response, nil
}
