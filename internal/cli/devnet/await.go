package devnet

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

const (
	startTimeout = 3 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// AwaitLedger returns once the ledger has a leader and at least the given
// number of operators present.
func (n *Network) AwaitLedger(ctx context.Context, operators int) error {
	ledger := ledgerclient.New(n.Genesis, ledgerclient.Options{})
	defer ledger.Close()
	return n.await(ctx, func(ctx context.Context) error {
		status, err := ledger.Status(ctx)
		if err != nil {
			return err
		}
		if !status.Open || status.Leader == 0 {
			return fmt.Errorf("replica %d has no leader", status.Replica)
		}
		if present := int(status.Operators - status.OperatorsAway); present < operators {
			return fmt.Errorf("%d of %d operators are present", present, operators)
		}
		return nil
	})
}

// AwaitEdition returns once every operator has said that it runs some edition. Until its first heartbeat, it is drawn for no contest.
func (n *Network) AwaitEdition(ctx context.Context, edition uint32) error {
	ledger := ledgerclient.New(n.Genesis, ledgerclient.Options{})
	defer ledger.Close()
	waits, ctx := errgroup.WithContext(ctx)
	waits.SetLimit(64) // each question takes a round trip, and there may be thousands
	for _, node := range n.Operators {
		waits.Go(func() error {
			return n.await(ctx, func(ctx context.Context) error {
				answer, err := ledger.GetOperator(ctx, &api.GetOperatorRequest{Identity: node.Identity})
				if err == nil && answer.GetOperator().GetEdition() < edition {
					return fmt.Errorf("%s has not said that it runs edition %d", node.Name, edition)
				}
				return err
			})
		})
	}
	return waits.Wait()
}

func (n *Network) awaitBoxes(ctx context.Context) error {
	boxes := boxclient.New(n.Genesis, transport.Dialer{}, func(i int) string { return "https://" + n.Ledgers[i].Address })
	defer boxes.Close()
	return n.await(ctx, func(ctx context.Context) error {
		for number := range n.Genesis.AllShards() {
			shard, err := boxes.Shard(uint32(number))
			for keeper := 1; err == nil && keeper <= shard.Keepers(); keeper++ {
				_, err = shard.Status(ctx, uint32(keeper))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (n *Network) awaitGateways(ctx context.Context) error {
	for _, url := range n.GatewayURLs() {
		gateway := ledgerclient.ViaGateways(n.Genesis, []string{url}, &http.Client{Transport: &http.Transport{TLSClientConfig: n.Trust()}})
		err := n.await(ctx, func(ctx context.Context) error {
			_, err := gateway.Status(ctx)
			return err
		})
		gateway.Close()
		if err != nil {
			return err
		}
	}
	return nil
}

// await polls until ready returns nil, and gives up early if a node has died.
func (n *Network) await(ctx context.Context, ready func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		attempt, done := context.WithTimeout(ctx, 2*time.Second)
		err := ready(attempt)
		done()
		if err == nil {
			return nil
		}
		for _, node := range n.Nodes() {
			if err := node.Crashed(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("the network did not come up: %w", err)
		case <-time.After(pollInterval):
		}
	}
}
