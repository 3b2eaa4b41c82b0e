package ledgerclient

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// Besides a balance, a banker may give one of these.
const (
	denies = -iota - 1
	fails
	hangs
)

// A banker is a replica that gives the same answer about every account.
type banker struct {
	apiconnect.UnimplementedLedgerServiceHandler
	says int
}

func (r banker) GetAccount(ctx context.Context, _ *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	switch r.says {
	case denies:
		return nil, rpc.Error(api.Refuse(api.Reason_REASON_NOT_FOUND, "no"))
	case fails:
		return nil, rpc.Error(api.Refuse(api.Reason_REASON_OVERLOADED, "no"))
	case hangs:
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &api.GetAccountResponse{Balance: uint64(r.says)}, nil
}

func TestAgreedWantsAQuorumOfDistinctReplicas(t *testing.T) {
	for _, test := range []struct {
		name    string
		says    []int
		balance uint64
		reason  api.Reason
	}{
		{"all agree", []int{7, 7, 7, 7}, 7, 0},
		{"one lies", []int{9, 7, 7, 7}, 7, 0},
		{"one hangs", []int{hangs, 7, 7, 7}, 7, 0},
		{"a quorum refuses", []int{denies, denies, 7, denies}, 0, api.Reason_REASON_NOT_FOUND},
		{"a liar and one that it keeps stale", []int{denies, denies, 7, 7}, 0, api.Reason_REASON_UNAVAILABLE},
		{"a refusal is not a zero", []int{denies, 0, 0, fails}, 0, api.Reason_REASON_UNAVAILABLE},
		{"only one can be reached", []int{7, fails, fails, fails}, 0, api.Reason_REASON_UNAVAILABLE},
		{"waiting cannot help", []int{1, 2, 3, hangs}, 0, api.Reason_REASON_UNAVAILABLE},
	} {
		t.Run(test.name, func(t *testing.T) {
			var replicas []apiconnect.LedgerServiceHandler
			for _, says := range test.says {
				replicas = append(replicas, banker{says: says})
			}
			c := clientOf(t, replicas...)
			c.quorum = 3
			account, err := Agreed(t.Context(), c, func(ctx context.Context) (*api.GetAccountResponse, error) {
				return c.GetAccount(ctx, new(api.GetAccountRequest))
			}, (*api.GetAccountResponse).GetBalance)
			if account.GetBalance() != test.balance || api.ReasonOf(err) != test.reason {
				t.Errorf("got %d and the error %v, want %d and %v", account.GetBalance(), err, test.balance, test.reason)
			}
		})
	}
}

// An earner has been paid between its first answer and its second.
type earner struct {
	apiconnect.UnimplementedLedgerServiceHandler
	asked atomic.Int64
}

func (r *earner) GetAccount(context.Context, *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	return &api.GetAccountResponse{Balance: min(5+uint64(r.asked.Add(1)), 7)}, nil
}

func TestAPausedReplicaDoesNotKeepTheOthersFromAgreeing(t *testing.T) {
	c := clientOf(t, banker{says: hangs}, new(earner), banker{says: 7}, banker{says: 7})
	c.quorum = 3
	account, err := Agreed(t.Context(), c, func(ctx context.Context) (*api.GetAccountResponse, error) {
		return c.GetAccount(ctx, new(api.GetAccountRequest))
	}, (*api.GetAccountResponse).GetBalance)
	if account.GetBalance() != 7 {
		t.Errorf("got %d and the error %v", account.GetBalance(), err)
	}
}

func TestAReplicaThatIsAskedAgainCountsOnce(t *testing.T) {
	twice := new(earner)
	c := clientOf(t, banker{says: hangs}, twice, banker{says: 7}, banker{says: fails})
	c.quorum = 3
	ctx, cancel := context.WithTimeout(t.Context(), 10*askAgainAfter)
	defer cancel()
	twice.asked.Store(1)
	_, err := Agreed(ctx, c, func(ctx context.Context) (*api.GetAccountResponse, error) {
		return c.GetAccount(ctx, new(api.GetAccountRequest))
	}, (*api.GetAccountResponse).GetBalance)
	if api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
		t.Errorf("two replicas agreed, and the error is %v", err)
	}
}
