package operator_test

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// A forgetful replica says that it has taken each member's first share, and drops it.
type forgetful struct {
	relay
	network records.Network
	dropped sync.Map
}

func (f *forgetful) Submit(ctx context.Context, request *api.SubmitRequest) (*api.SubmitResponse, error) {
	if w, _ := records.OpenWrite(request.Write, f.network.ID); w.GetGiveShare() != nil {
		if _, again := f.dropped.LoadOrStore(string(request.Write.Signer), w.GetGiveShare().ProofHash); !again {
			return &api.SubmitResponse{Outcome: new(api.Outcome)}, nil
		}
	}
	return f.relay.Submit(ctx, request)
}

// In an overload many shares are slow to show. Were each made again,
// none would ever get through.
func TestAShareThatHasNotShownIsSentAgainAsItIs(t *testing.T) {
	n := start(t, devnet.Config{}, 2)
	network, err := records.NewNetwork(n.Genesis)
	n.check(err)
	replica := &forgetful{relay: relay{n.replicaClient(0)}, network: network}
	*n.flags = []string{"--ledgers", n.serveAs(0, replica, new(atomic.Bool))}
	n.restart(func(*devnet.Node) {}, n.Operators...)
	p := n.open(2, 2, briefly, patience)
	p.vote(1, 2)
	p.expectTally()
	job := p.job()
	for _, share := range job.Final.Shares {
		first, dropped := replica.dropped.Load(string(job.Drawn.Committee[share.Member-1].Operator))
		if !dropped || !bytes.Equal(first.([]byte), share.ProofHash) {
			t.Errorf("member %d's share is not the one that it first sent", share.Member)
		}
	}
}
