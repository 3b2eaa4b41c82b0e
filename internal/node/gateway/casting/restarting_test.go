package casting_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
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
