package ledger

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func TestOnlyAPresentOperatorsOwnPulseCounts(t *testing.T) {
	t.Parallel()
	const awayAfter = 3 * time.Second
	c := newCluster(t, 1, func(g *genesis.Genesis) { g.AwayAfterMs = awayAfter.Milliseconds() })
	_, stranger, _ := ed25519.GenerateKey(nil)
	own := c.register(1)[0].key
	record := func() *api.Operator {
		return must(c.client.GetOperator(c.ctx, &api.GetOperatorRequest{Identity: keyfile.Public(own)})).Operator
	}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	// A stranger's write is refused, so a beat that one signs passes only as a pulse.
	beater := func(dialer transport.Dialer) func(signer ed25519.PrivateKey, edition uint8) error {
		client := ledgerclient.New(c.genesis, ledgerclient.Options{Dialer: dialer})
		t.Cleanup(client.Close)
		rota := client.NewRota(1)
		return func(signer ed25519.PrivateKey, edition uint8) error {
			_, err := rota.Beat(rota.Next(ctx), signer, edition)
			return err
		}
	}
	beat := beater(transport.Dialer{Identity: own})

	eventually(t, "the operator is away", func() bool { return record().Away })
	wantRefusal(t, "a pulse from one that is away", beat(stranger, rules.LatestEdition), api.Reason_REASON_NOT_ALLOWED)
	if err := beat(own, rules.LatestEdition); err != nil {
		t.Fatal(err)
	}
	since := record().PresentSinceMs
	for count := range 2 * rpc.PulsesPerCall {
		if err := beat(stranger, rules.LatestEdition); err != nil {
			t.Fatalf("pulse %d: %v", count, err)
		}
		time.Sleep(awayAfter * 3 / 4 / rpc.PulsesPerCall)
	}
	if now := record(); now.Away || now.PresentSinceMs != since {
		t.Error("pulses did not keep the operator present")
	}
	wantRefusal(t, "an old edition", beat(stranger, 2), api.Reason_REASON_NOT_ALLOWED)
	for name, dialer := range map[string]transport.Dialer{"no key": {}, "a stranger": {Identity: stranger}, "a relay": {Identity: own, Relay: true}} {
		wantRefusal(t, name, beater(dialer)(stranger, rules.LatestEdition), api.Reason_REASON_NOT_ALLOWED)
	}
}
