package ledger

import (
	"context"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// betweenBalances makes all the readings last longer than replicas that are far apart differ in when they are asked.
const betweenBalances = 5 * time.Millisecond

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
	for range rpc.MaxLaterBalances {
		if err := sleep.For(ctx, betweenBalances); err != nil {
			return nil, named(err)
		}
		if balance := n.state.Balance(request.Account); balance != last {
			response.Later, last = append(response.Later, balance), balance
		}
	}
	return response, nil
}
