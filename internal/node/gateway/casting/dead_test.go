package casting_test

import (
	"slices"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Each voter has a device of their own, which knows nothing of the gateways' health. One poll's all begin at the dead one.
func TestALongDeadGatewayAddsNoSecondToReceipts(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"refusing": func(r *rig) { r.Gateways[1].Kill() },
		"silent":   func(r *rig) { r.Gateways[1].Cut() },
	} {
		t.Run(name, func(t *testing.T) {
			run(t, bubble.Config{}, func(r *rig) {
				large := func(spec *api.JobSpec) { spec.MaxVoters = 5000 }
				polls := []*poll{r.poll(70 * time.Second), r.poll(70 * time.Second), r.poll(70*time.Second, large), r.poll(70*time.Second, large)}
				fault(r)
				time.Sleep(intake.V)
				for serial := range uint32(2) {
					for _, p := range polls {
						began, device := time.Now(), voting.New(r.NewClient())
						opened := must(device.Open(r.Context(), p.ID))
						must(device.Cast(r.Context(), must(opened.Make(p.pass(serial), []voting.Answer{{1}})).Data))
						if took := time.Since(began); took >= time.Second {
							r.t.Errorf("voter %d of poll %d took %v", serial, p.ID, took)
						}
					}
					polls[0].at(-20 * time.Second)
				}
			})
		})
	}
}

// A second gateway would cost a handshake, which in a crowd waits behind all others.
func TestADeviceVotesInALargePollWhereItOpenedIt(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(70*time.Second, func(spec *api.JobSpec) { spec.MaxVoters = 5000 })
		for serial, g := range r.Genesis.Gateways {
			device := voting.New(must(client.New(client.Config{Genesis: r.Genesis, HTTPClient: r.http, Gateways: []string{g.URL}})))
			opened := must(device.Open(r.Context(), p.ID))
			var tried []string
			traced := voting.WithCastTrace(r.Context(), voting.CastTrace{Sent: func(url string) { tried = append(tried, url) }})
			must(device.Cast(traced, must(opened.Make(p.pass(uint32(serial)), []voting.Answer{{1}})).Data))
			if !slices.Equal(tried, []string{g.URL}) {
				r.t.Errorf("a voter who opened the poll at %s tried %v", g.URL, tried)
			}
		}
	})
}
