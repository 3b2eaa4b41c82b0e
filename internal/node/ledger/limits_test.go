package ledger

import (
	"context"
	"crypto/ed25519"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
)

func (c *cluster) dialledBy(dialer transport.Dialer) apiconnect.LedgerServiceClient {
	first := c.genesis.Replicas[0]
	client := dialer.Client(ed25519.PublicKey(first.Key))
	return apiconnect.NewLedgerServiceClient(client, "https://"+first.Address, rpc.ClientOptions())
}

func TestAStrangerAtAnOperatorsAddressTakesNothingFromIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	member := c.register(1)[0]
	stranger, operator := c.dialledBy(transport.Dialer{}), c.dialledBy(transport.Dialer{Identity: member.key})

	// Watches last, so these fill the strangers' memory and keep it full.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	greedy := &api.WatchJobsRequest{Ids: make([]uint64, rpc.MaxWatchedIDs)}
	refusal := func(client apiconnect.LedgerServiceClient) error {
		stream, err := client.WatchJobs(ctx, greedy)
		if err == nil && !stream.Receive() {
			err = rpc.Refusal(stream.Err())
		}
		return err
	}
	full := func() bool {
		time.Sleep(200 * time.Millisecond) // any faster would overdraw their rate, which ends their watches
		err := refusal(stranger)
		return api.ReasonOf(err) == api.Reason_REASON_OVERLOADED && strings.Contains(err.Error(), "the memory for strangers")
	}
	// It takes about a hundred, and as many again if a stall ends them all.
	for range 500 {
		if !full() {
			continue
		}
		err := refusal(operator)
		if api.ReasonOf(err) == api.Reason_REASON_OVERLOADED {
			t.Fatalf("the operator is told %v", err)
		}
		if err == nil && full() {
			return
		}
	}
	t.Error("the strangers' memory was never full both before and after the operator was served")
}

func TestARelayedCallHasNoAuthority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	c.register(3)
	request := &api.SubmitBundleRequest{Bundle: c.request(c.spec(c.now().Add(votingTime))).makeKey().bundleOf(0)}
	first := c.genesis.Replicas[0]
	for relay, want := range map[bool]api.Reason{false: api.Reason_REASON_UNSPECIFIED, true: api.Reason_REASON_NOT_ALLOWED} {
		link := transport.Dialer{Identity: c.gateway, Relay: relay}.Client(ed25519.PublicKey(first.Key))
		_, err := apiconnect.NewIntakeServiceClient(link, "https://"+first.Address, rpc.ClientOptions()).SubmitBundle(c.ctx, request)
		if api.ReasonOf(err) != want {
			t.Errorf("with relay %v: %v", relay, err)
		}
	}
}

func TestOnlyTheNetworksOwnBundlesAndTotalsGoAhead(t *testing.T) {
	const bundle, total = apiconnect.IntakeServiceSubmitBundleProcedure, apiconnect.IntakeServiceSubmitTotalProcedure
	synctest.Test(t, func(t *testing.T) {
		l, flooder, other := newLimits(), limit.Key([]byte("a")), limit.Key([]byte("b"))
		if l.isExpress(bundle, worker, other) || l.isExpress(total, stranger, other) || l.isExpress(apiconnect.LedgerServiceGetJobProcedure, gateway, other) {
			t.Error("a call that anybody can pay for goes ahead")
		}
		for range 10_000 {
			l.isExpress(bundle, gateway, flooder)
		}
		if l.isExpress(bundle, gateway, flooder) || !l.isExpress(bundle, gateway, other) || !l.isExpress(total, peer, other) {
			t.Error("one gateway's flood should lose its own place, and no other's")
		}
	})
}
