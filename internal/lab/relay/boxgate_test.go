package relay

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

type agreeableBox struct {
	apiconnect.UnimplementedWorkServiceHandler
}

func (agreeableBox) Carry(context.Context, *api.CarryRequest, *connect.ServerStream[api.CarryResponse]) error {
	return nil
}

func (agreeableBox) Combine(context.Context, *api.CombineRequest) (*api.CombineResponse, error) {
	return new(api.CombineResponse), nil
}

func TestABoxIsNoWayRoundAHold(t *testing.T) {
	_, boxKey, _ := ed25519.GenerateKey(nil)
	_, member, _ := ed25519.GenerateKey(nil)
	listener := listen(t)
	address := listener.Addr().String()
	_, handler := apiconnect.NewWorkServiceHandler(agreeableBox{}, rpc.HandlerOptions())
	go transport.Serve(t.Context(), transport.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !keyfile.Public(member).Equal(transport.Caller(r)) {
			t.Error("a call came in another's name")
		}
		handler.ServeHTTP(w, r)
	}), boxKey), listener)

	r := start(t, Config{Replicas: []Replica{{address, boxKey}}, Members: []ed25519.PrivateKey{member}})
	if err := errors.Join(r.Inspect("a"), r.Hold(Hold{Job: 1}), r.Hold(Hold{Job: 2, Work: Sharing})); err != nil {
		t.Fatal(err)
	}
	dialer := transport.Dialer{Identity: member, Proxy: r.Proxy("a")}
	box := apiconnect.NewWorkServiceClient(dialer.Client(keyfile.Public(boxKey)), "https://"+address, rpc.ClientOptions())
	sign := func(w *api.Write) *api.SignedWrite { return must(records.SignWrite(member, [32]byte{}, time.Now(), w)) }
	for job, passes := range map[uint64][2]bool{1: {true, false}, 2: {false, false}, 3: {true, true}} {
		share := sign(&api.Write{Action: &api.Write_GiveShare{GiveShare: &api.GiveShare{Job: job}}})
		for shard := range uint32(2) {
			stream := must(box.Carry(t.Context(), &api.CarryRequest{Shard: shard, Write: share, Attachment: make([]byte, 2*peekSize)}))
			stream.Receive()
			if err := rpc.Refusal(stream.Err()); (err == nil) != passes[0] || api.ReasonOf(err).Retryable() {
				t.Errorf("a share of job %d gave %v", job, err)
			}
		}
		_, err := box.Combine(t.Context(), &api.CombineRequest{Write: sign(&api.Write{Action: &api.Write_Publish{Publish: &api.Publish{Job: job}}})})
		if (err == nil) != passes[1] {
			t.Errorf("the result of job %d gave %v", job, err)
		}
	}
}
