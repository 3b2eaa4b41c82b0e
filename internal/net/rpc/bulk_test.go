package rpc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
)

// hasher answers a request with its hash.
type hasher struct {
	apiconnect.UnimplementedLedgerServiceHandler
}

func (hasher) GetBlobs(_ context.Context, request *api.GetBlobsRequest) (*api.GetBlobsResponse, error) {
	encoded, err := proto.Marshal(request)
	hash := sha256.Sum256(encoded)
	return &api.GetBlobsResponse{Blobs: [][]byte{hash[:]}}, err
}

func TestGivenRequestsArriveWhole(t *testing.T) {
	_, plain := apiconnect.NewLedgerServiceHandler(hasher{}, HandlerOptions())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		data, _ := io.ReadAll(r.Body)
		plain.ServeHTTP(w, Give(r, data, func(int) error { return nil }))
	}))
	defer server.Close()
	client := apiconnect.NewLedgerServiceClient(server.Client(), server.URL, ClientOptions())

	request := &api.GetBlobsRequest{Hashes: [][]byte{bytes.Repeat([]byte{1}, 53_000), {}, bytes.Repeat([]byte{2}, 200_000)}}
	want, _ := hasher{}.GetBlobs(t.Context(), request)
	got, err := client.GetBlobs(t.Context(), request)
	if err != nil || !proto.Equal(got, want) {
		t.Errorf("the server got another request (%v)", err)
	}
	_, err = client.GetBlobs(t.Context(), &api.GetBlobsRequest{Hashes: make([][]byte, 1_500_000)})
	if api.ReasonOf(err) != api.Reason_REASON_MALFORMED {
		t.Errorf("a flood of fields was answered with %v", err)
	}
}

func FuzzUnmarshalInPlace(f *testing.F) {
	valid, _ := proto.Marshal(&api.GetBlobsRequest{Hashes: [][]byte{{1, 2}, {}, {3}}})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(slices.Concat(valid, []byte{2 << 3, 5, 9<<3 | 2, 1, 0}, valid))
	store, _ := proto.Marshal(&api.StoreWorkRequest{Shard: 1, Pieces: []*api.StoreWorkRequest_Piece{{Write: &api.SignedWrite{Write: []byte{1}}, Attachment: []byte{2, 3}}, {}, {Attachment: []byte{4}}}})
	f.Add(store)
	f.Add(slices.Concat(store, []byte{2<<3 | 2, 2, 2<<3 | 2, 1}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, want := range []proto.Message{new(api.GetBlobsRequest), new(api.SubmitRequest), new(api.StoreWorkRequest)} {
			wantErr := proto.Unmarshal(data, want)
			got := want.ProtoReflect().New().Interface()
			err := unmarshalInPlace(data, got)
			if (err == nil) != (wantErr == nil) || (err == nil && !proto.Equal(got, want)) {
				t.Errorf("got %v (%v), and protobuf gives %v (%v)", got, err, want, wantErr)
			}
		}
	})
}

func TestAStoresPiecesAreNotCopied(t *testing.T) {
	data, _ := proto.Marshal(&api.StoreWorkRequest{Pieces: []*api.StoreWorkRequest_Piece{{Attachment: []byte{1}}}})
	got := new(api.StoreWorkRequest)
	if err := unmarshalInPlace(data, got); err != nil || &got.Pieces[0].Attachment[0] != &data[len(data)-1] {
		t.Errorf("the attachment is a copy (%v)", err)
	}
}
