package casting_test

import (
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
)

const queueLength = 4096

// A crowdedListener has connections in its queue that the gateway does not get to, while its knocks pass.
type crowdedListener struct {
	net.Listener
	crowd *atomic.Int64
}

func (l crowdedListener) Unaccepted() (count int, full bool) {
	count = int(l.crowd.Load())
	return count, count == queueLength
}

// runCrowded gives a test what keeps a crowd waiting at the first gateway, between two times from a poll's close.
func runCrowded(t *testing.T, size int64, test func(r *rig, crowdAt func(p *poll, from, until time.Duration))) {
	var crowd atomic.Int64
	run(t, bubble.Config{Gateway: func(node *bubble.Node, c *gateway.Config) {
		if node.Index == 0 {
			c.Listener = crowdedListener{c.Listener, &crowd}
		}
	}}, func(r *rig) {
		test(r, func(p *poll, from, until time.Duration) {
			p.at(from)
			crowd.Store(size)
			p.at(until)
			crowd.Store(0)
		})
	})
}

func TestAResultWarnsIfCallersWaitedToBeRead(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		from, until time.Duration
		warns       bool
	}{
		"for under a second at the close":    {-900 * ms, -100 * ms, false},
		"for over a second at the close":     {-3500 * ms, -1900 * ms, true},
		"for under W, well before the close": {-10_000 * ms, -7500 * ms, false},
		"for over W, well before the close":  {-12_000 * ms, -8000 * ms, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCrowded(t, queueLength/2, func(r *rig, crowdAt func(*poll, time.Duration, time.Duration)) {
				p := r.poll(15 * time.Second)
				r.cast(1, p.ballot(0)).receipt()
				crowdAt(p, c.from, c.until)
				troubles := p.sealed(1, 0, prompt)
				if named := len(troubles) == 1 && troubles[0].Url == r.Genesis.Gateways[0].URL; named != c.warns || len(troubles) > 1 {
					r.t.Errorf("the seal has the troubles %v", troubles)
				}
			})
		})
	}
}

func TestAPollThatFailsForTooFewBallotsSaysThatVotersWereShutOut(t *testing.T) {
	runCrowded(t, queueLength/2, func(r *rig, crowdAt func(*poll, time.Duration, time.Duration)) {
		quiet, crowded := r.poll(open), r.poll(2*open)
		crowdAt(crowded, -2*time.Second, 0)
		for p, want := range map[*poll]bool{quiet: false, crowded: true} {
			r.AwaitStage(p.ID, api.Stage_STAGE_FAILED)
			_, err := observing.New(r.Client).Result(r.Context(), p.ID)
			if _, failed := errors.AsType[*client.FailedError](err); !failed || strings.Contains(err.Error(), "shut out") != want {
				r.t.Errorf("got %v; want a failure that warns: %v", err, want)
			}
		}
	})
}

func TestSilenceDoesNotCountWhileConnectionsAreTurnedAway(t *testing.T) {
	runCrowded(t, queueLength, func(r *rig, crowdAt func(*poll, time.Duration, time.Duration)) {
		p := r.poll(open, func(spec *api.JobSpec) { spec.DecryptWindowMs = 60_000 })
		data := p.ballot(0)
		p.at(-time.Second)
		ticket := r.stub(0, data).room()
		crowdAt(p, -time.Second, 8*time.Second)
		r.cast(0, data, ticket).receipt()
	})
}
