package ledgerclient

import (
	"context"
	"sync/atomic"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// A BalanceReader finds a balance that Q replicas have seen an account hold since the first call of Read.
// Each reads at another moment, so those of a busy account never agree. Once two have differed,
// each is asked for all that it sees in a while, and these overlap. A median could be a sum that the account never held.
type BalanceReader struct {
	Client  *Client
	Account []byte
	// Call is Client's GetAccount, or wraps it.
	Call func(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error)

	first    atomic.Pointer[uint64]
	differed atomic.Bool
}

// Read is like [Agreed], and may be called again if that fails.
func (r *BalanceReader) Read(ctx context.Context) (*api.GetAccountResponse, error) {
	_, balance, err := agreedOnAny(ctx, r.Client, r.ask, func(response *api.GetAccountResponse) []uint64 {
		return append([]uint64{response.Balance}, response.Later[:min(len(response.Later), rpc.MaxLaterBalances)]...)
	})
	if err != nil {
		return nil, err
	}
	return &api.GetAccountResponse{Balance: balance}, nil
}

func (r *BalanceReader) ask(ctx context.Context) (*api.GetAccountResponse, error) {
	response, err := r.Call(ctx, &api.GetAccountRequest{Account: r.Account, WithLater: r.differed.Load()})
	if err == nil && !r.first.CompareAndSwap(nil, new(response.Balance)) && *r.first.Load() != response.Balance {
		r.differed.Store(true)
	}
	return response, err
}
