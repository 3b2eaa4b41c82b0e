package liar

import (
	"context"
	"encoding/binary"
	"flag"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func trueBalance(ctx context.Context, t *testing.T, town *town, account []byte) uint64 {
	response, err := town.ledger.GetAccount(town.truthfully(ctx), &api.GetAccountRequest{Account: account})
	staged(t, err)
	return response.Balance
}

func isCalledFinal(err error) bool { return err != nil && !api.ReasonOf(err).Retryable() }

// A follower's "linearizable" read is the leader's word. So k replicas can agree on what one has told them.
func TestOneLeaderHasKReplicasRefuseATransferThatItThenMakes(t *testing.T) {
	town, ctx := townWithOneLiar(t, Cast{1, 7, 5, true}, 3)
	payer, payee := freshKey(), keyfile.Public(freshKey())
	var holdBack atomic.Bool
	keepInThePast(town, new(atomic.Bool), func(m message) bool { return !holdBack.Load() || proposedWrite(m).GetTransfer() == nil })
	time.Sleep(time.Second)

	// The payer is funded, and Q replicas sign for that.
	funding := &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: keyfile.Public(payer), Amount: 100_000}}}
	outcome, err := town.ledger.Write(town.truthfully(ctx), town.Treasury, funding, nil)
	staged(t, err)
	leaves, err := town.ledger.GetLeaves(town.truthfully(ctx), &api.GetLeavesRequest{From: outcome.Leaf, Limit: 1})
	if err != nil || len(leaves.GetProof().GetLeaves()) != 1 {
		t.Fatalf("could not be staged: the funding is not cosigned: %v", err)
	}

	var kept atomic.Pointer[api.SubmitRequest]
	stop := tell(&town.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		if r, ok := request.(*api.SubmitRequest); ok && opened(r.Write).Write.GetTransfer() != nil {
			kept.Store(proto.CloneOf(r))
			return api.Refuse(api.Reason_REASON_INSUFFICIENT_FUNDS, "the account holds 0")
		}
		return nil
	})
	holdBack.Store(true)
	liarTakesTurn(ctx, t, town, 1)
	short, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	told := town.client.Transfer(short, payer, payee, 100)
	stop()
	holdBack.Store(false)
	_, err = town.ledger.Submit(hedge.Pin(ctx, 0), kept.Load())
	if holds := trueBalance(ctx, t, town, payee); isCalledFinal(told) && holds > 0 {
		t.Errorf("two honest gateways told a payer who has 100000 %q; then the liar committed the transfer (error: %v), and the payee holds %d", told, err, holds)
	}
}

// This shows the bug with the client that users have. It is off because it takes five minutes. Turn it on after a
// change to how writes expire. Not measured, and no journal entry.
var stockClient = flag.Bool("liar-stock-client", false, "hold time back for the five minutes that the stock client's writes need")

// A leader may stamp entries early. Then every honest replica refuses a good write, and none remembers that.
func TestOneLeaderHasEveryReplicaRefuseATransferByItsStamps(t *testing.T) {
	town, ctx := townWithOneLiar(t, Cast{1, 5, 4, true}, 3)
	payee := keyfile.Public(freshKey())
	var (
		mu     sync.Mutex
		frozen uint64
		held   = true
		early  = map[uint64]bool{} // by index, so that every follower gets the same entry
	)
	tell(&town.lies.toPeers, func(l link, m message) bool {
		mu.Lock()
		defer mu.Unlock()
		for _, entry := range m.raft.GetEntries() {
			if !l.outward || m.raft.GetType() != raftpb.MsgApp || len(entry.Data) < entryStamp+8 {
				continue
			}
			if frozen == 0 {
				frozen = binary.BigEndian.Uint64(entry.Data[entryStamp:])
			}
			if _, known := early[entry.GetIndex()]; !known {
				early[entry.GetIndex()] = held
			}
			if early[entry.GetIndex()] && binary.BigEndian.Uint64(entry.Data[entryStamp:]) > frozen {
				binary.BigEndian.PutUint64(entry.Data[entryStamp:], frozen)
			}
		}
		return true
	})
	var kept atomic.Pointer[api.SubmitRequest]
	stop := tell(&town.lies.toCallers, func(_ context.Context, request any, _ func() (any, error)) error {
		if r, ok := request.(*api.SubmitRequest); ok && opened(r.Write).Write.GetTransfer() != nil {
			kept.Store(proto.CloneOf(r))
			return api.Refuse(api.Reason_REASON_UNAVAILABLE, "try again") // it need not even vote
		}
		return nil
	})

	var told error
	if *stockClient {
		time.Sleep(records.MaxLifetime/2 + 10*time.Second)
		short, cancel := context.WithTimeout(ctx, 20*time.Second)
		defer cancel()
		told = town.client.Transfer(short, town.Treasury, payee, 100)
	} else {
		// A write that lasts nearly ten minutes, in place of five, needs only seconds of this.
		time.Sleep(10 * time.Second)
		transfer := &api.Write{Action: &api.Write_Transfer{Transfer: &api.Transfer{To: payee, Amount: 100}}}
		signed, err := records.SignWrite(town.Treasury, town.network, time.Now().Add(records.MaxLifetime-2*time.Second), transfer)
		staged(t, err)
		for _, url := range town.GatewayURLs() {
			_, told = apiconnect.NewLedgerServiceClient(http.DefaultClient, url, rpc.ClientOptions()).Submit(ctx, &api.SubmitRequest{Write: signed})
			if !isCalledFinal(told) {
				return
			}
		}
	}
	if !isCalledFinal(told) {
		return
	}
	stop()
	mu.Lock()
	held = false
	mu.Unlock()
	time.Sleep(time.Second)
	_, err := town.ledger.Submit(town.truthfully(ctx), kept.Load())
	if holds := trueBalance(ctx, t, town, payee); holds > 0 {
		t.Errorf("two honest gateways told the payer %q; then the liar had the transfer made (error: %v), and the payee holds %d", told, err, holds)
	}
}
