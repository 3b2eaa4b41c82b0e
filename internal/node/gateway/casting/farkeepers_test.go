package casting_test

import (
	"sync/atomic"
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
	if bugtest.Open(t, `the seal warns of .*unreachable:true`) {
		return
	}
	// Each close leaves a key, which is slow to make at such a distance, about four seconds.
	for lag, closesIn := range map[time.Duration]time.Duration{190 * time.Millisecond: 12 * time.Second, 230 * time.Millisecond: 14 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			run(t, bubble.Config{Gateways: 3, Stopped: true}, func(r *rig) {
				for _, replica := range r.Replicas {
					replica.Host.SetLag(lag)
				}
				r.Start()
				id := must(organising.New(r.Client).Request(r.Context(), r.Treasury, r.Spec(closesIn)))
				r.keepOpening(id, closesIn)
				p := &poll{r.Open(id), r}
				if time.Until(p.Closes) < prompt {
					r.t.Log("the key came too late to vote, which is not this bug")
					return
				}
				r.cast(0, p.ballot(0)).receipt()
				p.sealedCleanly(1, 0, intake.V)
			})
		})
	}
}

// keepOpening sends new voters to every gateway until one has opened a poll, or some time has passed.
// They come more often than a copy can be fetched, so each gateway is asked after it has heard of the key and before it has one.
func (r *rig) keepOpening(id uint64, atMost time.Duration) {
	var opened atomic.Bool
	for end := time.Now().Add(atMost); !opened.Load() && time.Now().Before(end); time.Sleep(400 * time.Millisecond) {
		for _, g := range r.Genesis.Gateways {
			voter := must(client.New(client.Config{Genesis: r.Genesis, HTTPClient: r.http, Gateways: []string{g.URL}}))
			r.t.Cleanup(voter.Close)
			go func() {
				if _, err := voting.New(voter).Open(r.Context(), id); err == nil {
					opened.Store(true)
				}
			}()
		}
	}
}
