package boxclient_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/boxclient"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/net/transport"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
)

// A recorder passes on each request as Connect has decoded it.
type recorder struct {
	apiconnect.UnimplementedWorkServiceHandler
	got chan proto.Message
}

func (r recorder) Carry(_ context.Context, request *api.CarryRequest, stream *connect.ServerStream[api.CarryResponse]) error {
	r.got <- request
	return stream.Send(&api.CarryResponse{Step: api.CarryResponse_STEP_TAKEN})
}

func (r recorder) StoreWork(_ context.Context, request *api.StoreWorkRequest) (*api.StoreWorkResponse, error) {
	r.got <- request
	return new(api.StoreWorkResponse), nil
}

func TestWorkArrivesWholeThoughItsBulkIsNotEncodedWithTheRest(t *testing.T) {
	network, box := memnet.New(0), recorder{got: make(chan proto.Message, 1)}
	defer network.Close()
	const address = "127.255.0.1:7400"
	key, identity, _ := ed25519.GenerateKey(nil)
	listener, _ := network.NewHost().Listen(address)
	_, handler := apiconnect.NewWorkServiceHandler(box, rpc.HandlerOptions())
	go transport.Serve(t.Context(), transport.NewServer(handler, identity), listener)
	g := &genesis.Genesis{Signers: 1, Replicas: make([]genesis.Replica, 1)}
	g.Shards = []genesis.Shard{{Boxes: []genesis.Box{{Key: genesis.Hex(key), Address: address}}}}
	shard, _ := boxclient.New(g, transport.Dialer{Network: network.NewHost().Dial}, nil).Shard(0)

	store := new(api.StoreWorkRequest)
	for i, size := range []int{0, 1, 127, 128, 49_000, 400_000} {
		write, attachment := &api.SignedWrite{Signer: key, Write: []byte{byte(i)}}, bytes.Repeat([]byte{byte(i)}, size)
		if err := shard.Carry(t.Context(), boxclient.Delivery{Write: write, Attachment: attachment}); err != nil {
			t.Fatal(err)
		}
		if got := (<-box.got).(*api.CarryRequest); !proto.Equal(got.Write, write) || !bytes.Equal(got.Attachment, attachment) || got.PatienceMs == 0 {
			t.Errorf("a piece of %d bytes came to its carrier changed", size)
		}
		store.Pieces = append(store.Pieces, &api.StoreWorkRequest_Piece{Write: write, Attachment: attachment})
		store.Shard = uint32(i % 2)
		if _, err := shard.StoreWork(t.Context(), 1, i > 3, store); err != nil {
			t.Fatal(err)
		}
		if !proto.Equal(<-box.got, store) {
			t.Errorf("a store of %d pieces came changed", i+1)
		}
	}
}
