package casting_test

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/api/apiconnect"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
)

// The poll's last moment is five minutes after its close, and one gateway's fault puts the seal off by 27 s.
func TestAGatewayThatKeepsRestartingHoldsASealOnlyOnce(t *testing.T) {
	for _, life := range []time.Duration{300 * time.Millisecond, 2 * time.Second} {
		t.Run(life.String(), func(t *testing.T) {
			run(t, bubble.Config{Gateways: 2}, func(r *rig) {
				p := r.poll(20*time.Second, func(spec *api.JobSpec) { spec.DecryptWindowMs = (10 * time.Minute).Milliseconds() })
				must(voting.New(r.Client).Cast(r.Context(), p.ballot(0)))
				p.at(-time.Second)
				for began := time.Now(); time.Since(began) < 40*time.Second; time.Sleep(life) {
					r.Gateways[0].Kill()
					time.Sleep(time.Second)
					r.Gateways[0].Start()
				}
				if must(r.clientOf(r.Genesis.Gateways[1].URL).Job(r.Context(), p.ID)).Sealed == nil {
					r.t.Errorf("beside runs of %v, there is no seal after 40 s", life)
				}
			})
		})
	}
}

func TestARestartedGatewayDoesNotGoOnAskingAboutThoseWhomTheLogHasCounted(t *testing.T) {
	run(t, bubble.Config{Stopped: true}, func(r *rig) {
		var asked sync.Map
		counted := make(chan struct{})
		for replica := range r.Replicas {
			r.mask(replica, func(w http.ResponseWriter, request *http.Request, honest http.Handler) {
				if request.URL.Path == apiconnect.LedgerServiceGetFatesProcedure {
					body, question := must(io.ReadAll(request.Body)), new(api.GetFatesRequest)
					if err := proto.Unmarshal(body, question); err != nil {
						r.t.Error(err)
					}
					for _, serial := range question.Serials {
						asked.Store(serial, true)
					}
					request.Body = io.NopCloser(bytes.NewReader(body))
					<-counted
				}
				honest.ServeHTTP(w, request)
			})
		}
		r.Start()
		p := r.poll(time.Minute)
		early := p.ballot(0)
		r.cast(1, early).receipt()
		r.Gateways[0].Restart()
		time.Sleep(time.Second)
		// The question about the first stays unanswered, so the others' wait behind it.
		for serial := range uint32(4) {
			r.cast(0, p.ballot(1+serial)).receipt()
		}
		again := r.cast(0, early)
		time.Sleep(prompt)
		close(counted)
		again.receipt()
		for serial, want := range []bool{true, true, false, false, false} {
			if _, was := asked.Load(uint32(serial)); was != want {
				r.t.Errorf("that the ledger was asked about voter %d is %v", serial, was)
			}
		}
	})
}
