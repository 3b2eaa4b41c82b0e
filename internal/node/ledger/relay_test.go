package ledger

import (
	"slices"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

func (c *cluster) piecesLogged() (pieces int) {
	for _, event := range c.wholeLog(0) {
		pieces += len(event.GetWorked().GetPieces())
	}
	return pieces
}

func TestTheRelayAnswersFromItsOwnState(t *testing.T) {
	t.Parallel()
	c := newFifthCluster(t, nil)
	p := c.request(c.spec(c.now().Add(votingTime)))
	once := func(request *api.SubmitRequest) error {
		_, err := c.client.Submit(hedge.Pin(c.ctx, 0), request)
		return err
	}
	first := p.dealBy(1)

	c.shard.idle.Store(0b111)
	wantRefusal(t, "every box only says that it has carried", once(first), api.Reason_REASON_UNAVAILABLE)
	c.shard.idle.Store(1 << boxclient.Carriers(p.job.Id, 3)[0])
	must(only(c.world, 0, c.client.Submit, first))
	if len(p.reread().Dealings) != 1 {
		t.Fatal("the replica believed the first box")
	}
	c.shard.idle.Store(0)
	_, err := only(c.world, 0, c.client.Submit, p.deal(p.member(2).key, p.dealing(3)))
	wantRefusal(t, "another member's dealing", err, api.Reason_REASON_BAD_PROOF)
	c.accept(p.dealBy(3))

	c.shard.down.Store(true)
	c.accept(first)
	_, err = c.submit(p.dealBy(2))
	wantRefusal(t, "a dealing after the key", err, api.Reason_REASON_TOO_LATE)
	c.shard.down.Store(false)

	p.fetchKey().vote([]uint64{2, 0, 1, 0}, 7, 8, 9)
	p.close()
	c.accept(p.shareBy(3))
	c.accept(p.shareBy(2))
	c.accept(p.publish(2, 0, 1, 0))
	if counts := p.reread().Final.GetCounts(); !slices.Equal(counts, []uint64{2, 0, 1, 0}) || c.piecesLogged() != 4 {
		t.Errorf("the counts are %v, and the boxes have %d pieces", counts, c.piecesLogged())
	}
}
