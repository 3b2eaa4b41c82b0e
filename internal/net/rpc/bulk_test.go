package rpc

import (
	"bytes"
	"context"
	"crypto/sha256"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
)

// hasher signs a request with its hash.
type hasher struct {
	apiconnect.UnimplementedMemberServiceHandler
}

func (hasher) Certify(_ context.Context, request *api.CertifyRequest) (*api.CertifyResponse, error) {
	encoded, err := proto.Marshal(request)
	hash := sha256.Sum256(encoded)
	return &api.CertifyResponse{Signature: hash[:]}, err
}

func TestBulkRequestsArriveWhole(t *testing.T) {
	_, plain := apiconnect.NewMemberServiceHandler(hasher{}, HandlerOptions())
	ballots := [][]byte{bytes.Repeat([]byte{1}, 53_000), {}, bytes.Repeat([]byte{2}, 200_000)}
	field := new(api.CertifyRequest).ProtoReflect().Descriptor().Fields().ByName("ballots")

	for name, handler := range map[string]http.Handler{"plain": plain, "lending": Lend(plain)} {
		server := httptest.NewServer(handler)
		defer server.Close()
		client := apiconnect.NewMemberServiceClient(Attaching{server.Client()}, server.URL, ClientOptions())
		jsonClient := apiconnect.NewMemberServiceClient(server.Client(), server.URL, ClientOptions(), connect.WithProtoJSON())
		// Shorter requests follow longer ones into the same buffer.
		for job := range uint64(len(ballots) + 1) {
			whole := &api.CertifyRequest{Job: job, Ballots: ballots[job:]}
			want, _ := hasher{}.Certify(t.Context(), whole)
			check := func(got *api.CertifyResponse, err error) {
				t.Helper()
				if err != nil || !proto.Equal(got, want) {
					t.Errorf("the %s server got another request than job %d's (%v)", name, job, err)
				}
			}
			check(client.Certify(Attach(t.Context(), field, whole.Ballots), &api.CertifyRequest{Job: job}))
			check(client.Certify(t.Context(), whole))
			check(jsonClient.Certify(t.Context(), whole))
		}

		_, err := client.Certify(t.Context(), &api.CertifyRequest{Ballots: make([][]byte, maxFields+1)})
		if refused := api.ReasonOf(err) == api.Reason_REASON_MALFORMED; refused != (name == "lending") {
			t.Errorf("the %s server answered a flood of fields with %v", name, err)
		}
	}
}

func FuzzUnmarshalInPlace(f *testing.F) {
	valid, _ := proto.Marshal(&api.CertifyRequest{Job: 7, Ballots: [][]byte{{1, 2}, {}, {3}}})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(slices.Concat(valid, []byte{2 << 3, 5, 9<<3 | 2, 1, 0}, valid))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), maxFields)]
		for _, want := range []proto.Message{new(api.CertifyRequest), new(api.SubmitRequest)} {
			wantErr := proto.Unmarshal(data, want)
			for _, lent := range []bool{true, false} {
				got := want.ProtoReflect().New().Interface()
				if err := unmarshalInPlace(body{data, lent}, got); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
					t.Errorf("got %v (%v), and protobuf gives %v (%v)", got, err, want, wantErr)
				}
			}
		}
	})
}
