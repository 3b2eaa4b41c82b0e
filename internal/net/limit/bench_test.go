package limit

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
)

// BenchmarkCast is both ends of casting a ballot over HTTP/2, with no work between, and so shows what charging it costs.
func BenchmarkCast(b *testing.B) {
	uploads, inLine := &Allowance{Memory: NewBudget(1<<30, 1<<30)}, NewBudget(1<<30, 1<<30)
	answer := func(w http.ResponseWriter, r *http.Request, _ []byte) {
		Promote(r.Context(), inLine, PerRequest)
		reply := rpc.NewReply(w, r)
		reply.Hold(rpc.InLine, "")
		reply.Alive()
		reply.End(&api.CastResponse{Receipt: &api.Receipt{BallotDigest: make([]byte, 3000)}}, nil)
	}
	for name, handler := range map[string]http.HandlerFunc{
		"bare": func(w http.ResponseWriter, r *http.Request) {
			io.ReadFull(r.Body, make([]byte, r.ContentLength))
			answer(w, r, nil)
		},
		"charged": func(w http.ResponseWriter, r *http.Request) {
			uploads.Serve(w, r, Remote(r.RemoteAddr), Route{MaxBody: 1 << 20, Serve: answer})
		},
	} {
		b.Run(name, func(b *testing.B) {
			server := httptest.NewUnstartedServer(handler)
			server.Config.Protocols = protocols(false, true)
			server.Start()
			defer server.Close()
			client, ballot := &http.Client{Transport: &http.Transport{Protocols: protocols(false, true)}}, bytes.Repeat([]byte{1}, 34_000)
			b.SetParallelism(16)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if _, err := (rpc.Post{Path: rpc.CastPath, Body: ballot}).To(b.Context(), client, server.URL); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
