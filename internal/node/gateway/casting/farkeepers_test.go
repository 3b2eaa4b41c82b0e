package casting_test

import (
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// Nothing fails here. The keepers are so far away that voters are still opening a poll in its last seconds.
func TestBugFarKeepersHaveASoundGatewayNamed(t *testing.T) {
	if bugtest.Open(t) {
		return
	}
	for _, lag := range []time.Duration{150 * time.Millisecond, 170 * time.Millisecond, 190 * time.Millisecond} {
		t.Run(lag.String(), func(t *testing.T) {
			run(t, bubble.Config{Gateways: 3, Stopped: true}, func(r *rig) {
				for _, replica := range r.Replicas {
					replica.Host.SetLag(lag)
				}
				r.Start()
				// The time that a key takes varies, so the closes come ever sooner.
				for closesIn := 13 * time.Second; closesIn >= open && !r.t.Failed(); closesIn -= time.Second {
					id := must(organising.New(r.Client).Request(r.Context(), r.Treasury, r.Spec(closesIn)))
					for _, g := range r.Genesis.Gateways {
						voter := must(client.New(client.Config{Genesis: r.Genesis, HTTPClient: r.http, Gateways: []string{g.URL}}))
						r.t.Cleanup(voter.Close)
						go voting.New(voter).Open(r.Context(), id)
					}
					p := &poll{r.Open(id), r}
					if time.Until(p.Closes) < prompt {
						return
					}
					r.cast(0, p.ballot(0)).receipt()
					p.sealedCleanly(1, 0, intake.V)
				}
			})
		})
	}
}
