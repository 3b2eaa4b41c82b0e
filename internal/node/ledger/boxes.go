package ledger

import (
	"context"

	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/node/ledger/replica"
	"github.com/quorumglass/quorumglass/internal/node/ledger/shards"
)

func (n *node) linkToShards() *shards.Link {
	replicaURL := func(index int) string { return "https://" + n.replica.Status().Members[index].Address }
	return shards.NewLink(boxclient.New(n.genesis, n.dialer, replicaURL), n.state.Settings, n.genesis.Signers)
}

// readBlob fetches from the replicas whatever the log does not say that only boxes have.
func (n *node) readBlob(ctx context.Context, hash replica.Hash) ([]byte, error) {
	job, _ := n.state.Locate(hash[:])
	if job == nil {
		return n.replica.GetBlob(ctx, hash)
	}
	blobs, err := n.shards.Blobs(ctx, job, [][]byte{hash[:]})
	if err != nil {
		return nil, err
	}
	return blobs[0], nil
}
