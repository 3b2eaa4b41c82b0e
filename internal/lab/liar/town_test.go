package liar

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/lab/trial"
	"github.com/quorumglass/quorumglass/internal/net/ledgerclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/rules/rulespb"
)

// In these tests there is one liar, which uses no key but its own. No node is herded.

func staged(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("could not be staged: %v", err)
	}
}

func townWithOneLiar(t *testing.T, cast Cast, members int) (*town, context.Context) {
	ctx, cancel := context.WithCancel(context.Background())
	town, err := newTown(ctx, cast, Config{Binary: devnettest.Binary(t), Dir: t.TempDir(), Profile: "toy", Members: members}, new(trial.Trial))
	staged(t, err)
	t.Cleanup(func() {
		town.Stop()
		cancel()
	})
	var addresses []string // so that the test's own client cannot be led astray
	for _, node := range town.Ledgers {
		addresses = append(addresses, node.Address)
	}
	town.ledger = ledgerclient.New(town.Genesis, ledgerclient.Options{Addresses: addresses})
	staged(t, town.Start(ctx))
	_, _, err = town.takePlace(ctx)
	staged(t, err)
	time.Sleep(2 * time.Second) // the gateways find every replica fit again
	return town, ctx
}

// liarTakesTurn calls each gateway, as anybody may, until the liar is the replica that it asks.
// It goes on until the liar will be asked the gateway's nth call from now. The replicas take turns.
func liarTakesTurn(ctx context.Context, t *testing.T, town *town, nth int) {
	var asked atomic.Bool
	before := town.lies.toCallers.Load()
	defer town.lies.toCallers.Store(before)
	tell(&town.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		if r, ok := request.(*api.GetAccountRequest); ok && bytes.Equal(r.Account, town.thief()) {
			asked.Store(true)
		}
		return nil
	})
	for _, url := range town.GatewayURLs() {
		gateway := apiconnect.NewLedgerServiceClient(http.DefaultClient, url, rpc.ClientOptions())
		call := func() (bool, error) {
			_, err := gateway.GetAccount(ctx, &api.GetAccountRequest{Account: town.thief()})
			return asked.Load(), err
		}
		asked.Store(false)
		staged(t, until(ctx, "the gateway asks the liar", call))
		for range town.Replicas - nth {
			call()
		}
	}
}

func freshKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func proposedWrite(m message) *api.Write {
	proposed := new(rulespb.Command)
	proto.Unmarshal(m.control.GetProposal().GetCommand(), proposed) // what cannot be read is no write
	return opened(proposed.GetWrite().GetSigned()).Write
}
