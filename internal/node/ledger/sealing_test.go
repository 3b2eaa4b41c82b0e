package ledger

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestAMessageReleasesAPollOnce(t *testing.T) {
	c := newCluster(t, 1, nil)
	gateway := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: newKey()}})
	_, err := gateway.KeepHolds(c.ctx, &api.KeepHoldsRequest{Released: []*api.KeepHoldsRequest_Released{{Job: 1}, {Job: 2}, {Job: 1}}})
	wantRefusal(t, "a poll that is named twice", err, api.Reason_REASON_MALFORMED)
}

// A gateway names a voter and falls silent. A replica then restarts, and so does not know of that voter.
func TestARestartedReplicaIsToldOfAMissingVoter(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, nil)
	var sealers [3]atomic.Pointer[sealer]
	for i, r := range c.replicas {
		r.stop()
		r.opened = func(n *node) { sealers[i].Store(n.sealer) }
	}
	for i := range c.replicas {
		c.start(i)
	}
	c.register(3)
	key, spec := newKey(), c.spec(c.now().Add(votingTime))
	spec.Gateways = []*api.Gateway{{Key: keyfile.Public(key), Url: "https://g", Address: "g:1"}}
	spec.DecryptWindowMs = (80 * time.Second).Milliseconds()
	p := c.request(spec).makeKey()
	p.vote([]uint64{1, 0, 0, 0}, 0)

	closes := time.UnixMilli(spec.ClosesMs)
	gateway := c.newClient(ledgerclient.Options{Dialer: transport.Dialer{Identity: key}})
	name := &api.KeepHoldsRequest{Lines: []*api.KeepHoldsRequest_Line{{Job: p.job.Id, Joined: []uint32{9}}}}
	for i := range c.replicas {
		eventually(t, "the replica has the name", func() bool {
			must(only(c.world, i, gateway.KeepHolds, name))
			s := sealers[i].Load()
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.listener.Missing(closes) != nil
		})
	}
	leader := c.settle()
	c.replicas[leader].stop()
	c.skipped.Add(int64(closes.Sub(c.now())))
	c.start(leader)

	p.await(api.Stage_STAGE_DECRYPTING)
	wait := seal.VoterWait(time.Duration(records.SealsBy(spec)-spec.ClosesMs) * time.Millisecond)
	if after := time.UnixMilli(p.job.Sealed.TimeMs).Sub(closes); after < wait-time.Second {
		t.Errorf("the seal came %v after the close, where a missing voter has %v", after, wait)
	}
}
