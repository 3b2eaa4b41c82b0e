package operator_test

import (
	"context"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/node/operator"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A listCounter counts the lists of polls that it is asked for.
type listCounter struct {
	relay
	lists *atomic.Int64
}

func (c listCounter) ListJobs(ctx context.Context, request *api.ListJobsRequest) (*api.ListJobsResponse, error) {
	c.lists.Add(1)
	return c.relay.ListJobs(ctx, request)
}

// Thousands may join together, and each list goes to every replica.
func TestBugANewcomerListsNoPolls(t *testing.T) {
	n := start(t, devnet.Config{Ledgers: 3}, 1)
	node, lists := n.Operators[0], new(atomic.Int64)
	n.serveAll(func(_ int32, truth relay) apiconnect.LedgerServiceHandler { return listCounter{truth, lists} })
	n.restart(func(*devnet.Node) {
		n.check(os.RemoveAll(node.KeysDir))
		n.check(os.Mkdir(node.KeysDir, 0o700))
		_, err := keyfile.Generate(filepath.Join(node.KeysDir, operator.IdentityFile))
		n.check(err)
		n.check(n.client.Transfer(n.ctx, n.Treasury, keyfile.Public(n.identity(node)), 2*node.Stake))
	}, node)
	n.eventually("it registered", func() bool {
		_, err := n.client.Operator(n.ctx, keyfile.Public(n.identity(node)))
		return err == nil
	})
	if within(2*time.Second, func() bool { return lists.Load() > 0 }) {
		t.Error("an operator that has never been registered asked for its earlier polls")
	}

	// With nothing but its identity, it looks just like a newcomer.
	n.restart(func(*devnet.Node) { n.check(os.Remove(filepath.Join(node.KeysDir, "epoch-1.key"))) }, node)
	n.eventually("one that has lost its keys asked", func() bool { return lists.Load() > 0 })
}
