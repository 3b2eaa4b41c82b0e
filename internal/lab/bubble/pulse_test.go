package bubble_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/rules"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

const pulsesAwayAfter = 3 * time.Second

func TestOnlyAPresentOperatorsOwnPulseCounts(t *testing.T) {
	t.Parallel()
	config := bubble.Config{Operators: 1, RoundTrip: time.Millisecond, Genesis: func(g *genesis.Genesis) { g.AwayAfterMs = pulsesAwayAfter.Milliseconds() }}
	bubble.Run(t, config, sendPulses)
}

func sendPulses(t *testing.T, n *bubble.Network) {
	_, stranger, _ := ed25519.GenerateKey(nil)
	own := must(n.Operators[0].Identity())
	n.Operators[0].Kill()
	record := func() *api.Operator {
		return must(n.Ledger.GetOperator(t.Context(), &api.GetOperatorRequest{Identity: keyfile.Public(own)})).Operator
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	// A stranger's write is refused, so a beat that one signs passes only as a pulse.
	beater := func(dialer transport.Dialer) func(signer ed25519.PrivateKey, edition uint8) error {
		dialer.Network = n.Net.NewHost().Dial
		client := ledgerclient.New(n.Genesis, ledgerclient.Options{Dialer: dialer})
		t.Cleanup(client.Close)
		rota := client.NewRota(1)
		return func(signer ed25519.PrivateKey, edition uint8) error {
			_, err := rota.Beat(rota.Next(ctx), signer, edition)
			return err
		}
	}
	beat := beater(transport.Dialer{Identity: own})

	wantRefusal := func(what string, err error) {
		t.Helper()
		if api.ReasonOf(err) != api.Reason_REASON_NOT_ALLOWED {
			t.Errorf("%s: got %v, want NotAllowed", what, err)
		}
	}

	n.Await(func(context.Context) error {
		if !record().Away {
			return errors.New("the operator is not away")
		}
		return nil
	})
	wantRefusal("a pulse from one that is away", beat(stranger, rules.LatestEdition))
	if err := beat(own, rules.LatestEdition); err != nil {
		t.Fatal(err)
	}
	since := record().PresentSinceMs
	for count := range 2 * rpc.PulsesPerCall {
		if err := beat(stranger, rules.LatestEdition); err != nil {
			t.Fatalf("pulse %d: %v", count, err)
		}
		time.Sleep(pulsesAwayAfter * 3 / 4 / rpc.PulsesPerCall)
	}
	if now := record(); now.Away || now.PresentSinceMs != since {
		t.Error("pulses did not keep the operator present")
	}
	wantRefusal("an old edition", beat(stranger, 2))
	for name, dialer := range map[string]transport.Dialer{"no key": {}, "a stranger": {Identity: stranger}, "a relay": {Identity: own, Relay: true}} {
		wantRefusal(name, beater(dialer)(stranger, rules.LatestEdition))
	}
}
