package lab

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/price"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// priceFlags let a charge double at most four times, so that the treasury can pay for any workload, unless that has settings of its own.
func (s *session) priceFlags() []string {
	if own := s.plan.Workload.Network.Settings; own != "" {
		return append([]string{fmt.Sprint("--capacity=", genesis.ShardCapacity)}, strings.Fields(own)...)
	}
	polls := max(genesis.Recommended().DoublingPolls, uint64(len(s.plan.Polls))/4)
	return []string{fmt.Sprint("--doubling-polls=", polls), "--doubling-ledger-gib=0", "--doubling-member-gib=0"}
}

// feeOf is above the least, differs from poll to poll, and seldom divides evenly among the members.
func (s *session) feeOf(poll *plan.Poll) uint64 {
	latest := poll.FirstCloses
	for _, move := range poll.Group.Moves {
		latest = max(latest, move.To)
	}
	terms := &api.JobSpec{
		Committee: uint32(poll.Group.Committee),
		MaxVoters: uint32(max(poll.Room(), poll.Group.MinBallots)),
		ClosesMs:  history.Duration(latest + poll.Group.Windows.Decrypt).Milliseconds(),
		Changes:   uint32(poll.Group.Changes.Allowed),
	}
	return price.LeastFee(s.network.Genesis.Settings, terms, -price.DayMs) + 1000 + uint64(poll.Index)
}

// transfersAtOnce is for 20,000 requesters, each of whose transfers takes a second from afar.
const transfersAtOnce = 1024

// fund gives each requester enough to be charged many times over, and notes all balances.
func (p *player) fund(ctx context.Context) (err error) {
	group, transfers := errgroup.WithContext(ctx)
	group.SetLimit(transfersAtOnce)
	for _, poll := range p.plan.Polls {
		amount := devnet.TreasuryFunds / 2 / uint64(len(p.plan.Polls))
		group.Go(func() error {
			return p.client.Transfer(transfers, p.network.Treasury, keyfile.Public(p.requesters[poll.Index]), amount)
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("funding the requesters: %w", err)
	}
	if err := p.makeRoll(ctx); err != nil {
		return err
	}
	p.balancesBefore, err = p.balances(ctx)
	return err
}

// balances reads the account of every operator and requester, and what the log had
// charged each by then. An account that is charged meanwhile is read again.
func (p *player) balances(ctx context.Context) (*history.Balances, error) {
	balances := &history.Balances{Accounts: map[string]uint64{}, Charged: map[string]uint64{}, TimesCharged: map[string]uint64{}}
	unread := slices.Collect(maps.Keys(p.names))
	_, err := p.readCharges(ctx)
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	for err == nil && len(unread) > 0 {
		if err = p.readAccounts(ctx, unread, balances); err == nil {
			unread, err = p.readCharges(ctx)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("reading balances: %w", err)
	}
	balances.EachKeeper, balances.Forgone = p.charges.eachKeeper, maps.Clone(p.charges.forgone)
	return balances, nil
}

func (p *player) readAccounts(ctx context.Context, keys []string, into *history.Balances) (failure error) {
	var mu sync.Mutex
	forEach(keys, transfersAtOnce, func(key string) {
		balance, err := p.client.Balance(ctx, []byte(key))
		mu.Lock()
		defer mu.Unlock()
		into.Accounts[p.names[key]], failure = balance, cmp.Or(failure, err)
		if charged := p.charges.byKey[key]; charged > 0 {
			into.Charged[p.names[key]], into.TimesCharged[p.names[key]] = charged, p.charges.times[key]
		}
	})
	return failure
}
