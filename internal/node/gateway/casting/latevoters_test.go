package casting_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
)

// crowdOnOneLink has members read a poll's details and vote, from 10 s before its close. They alone cross a link of the gateway's.
func (r *rig) crowdOnOneLink(bytesPerSecond int) (late int32, warns bool) {
	const crowd = 8
	p, hosts := r.pictured(20*time.Second), make([]*memnet.Host, crowd)
	for i := range hosts {
		hosts[i] = r.Net.NewHost()
	}
	r.Gateways[0].Host.SetRate(bytesPerSecond, hosts...)
	p.at(-10 * time.Second)
	var members sync.WaitGroup
	var tooLate atomic.Int32
	for i, host := range hosts {
		dial := func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }
		c := must(client.New(client.Config{Genesis: r.Genesis, Gateways: []string{r.Genesis.Gateways[0].URL}, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}}))
		defer c.Close()
		data := p.ballot(uint32(i + 1))
		members.Go(func() {
			_, err := c.Details(r.Context(), p.Job)
			if err == nil {
				_, err = voting.New(c).Cast(r.Context(), data)
			}
			if api.ReasonOf(err) == api.Reason_REASON_TOO_LATE {
				tooLate.Add(1)
			} else if err != nil {
				r.t.Errorf("member %d: %v", i+1, err)
			}
		})
	}
	members.Wait()
	return tooLate.Load(), r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed.Warns()
}

// narrowLink is ample for the crowd's ballots, and not for its pictures.
const narrowLink = 150_000

func TestACrowdWhosePicturesFitTheLinkIsCountedWithNoWarning(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		if late, warns := r.crowdOnOneLink(10 * narrowLink); late > 0 || warns {
			r.t.Errorf("%d were late; the seal warns: %v", late, warns)
		}
	})
}

func TestBugPicturesThatFillALinkMakeTimelyMembersLate(t *testing.T) {
	if bugtest.Open(t, `\d+ timely members were too late`) {
		return
	}
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		if late, _ := r.crowdOnOneLink(narrowLink); late > 0 {
			r.t.Errorf("%d timely members were too late", late)
		}
	})
}

func TestBugAFullLinkThatOnlyVotersCrossLeavesNoWarning(t *testing.T) {
	if bugtest.Open(t, `\d+ timely members were lost with no warning`) {
		return
	}
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		if late, warns := r.crowdOnOneLink(narrowLink); late > 0 && !warns {
			r.t.Errorf("%d timely members were lost with no warning", late)
		}
	})
}

// Others at the voter's address have spent its share of the gateway's rate.
func TestBugALookUpThatIsRefusedForTheRateLeavesNoWarning(t *testing.T) {
	if bugtest.Open(t, `the change was lost to the rate, and the seal does not warn`) {
		return
	}
	const oneCall = 0.001
	var rate float64
	run(t, bubble.Config{Gateways: 1, Gateway: func(_ *bubble.Node, c *gateway.Config) { c.Rate = rate }}, func(r *rig) {
		p, code := r.poll(3*time.Minute, func(spec *api.JobSpec) { spec.Changes = 1 }), ballot.NewChangeCode()
		r.cast(0, must(p.MakeChangeable(p.pass(0), code, []voting.Answer{{0}})).Data).receipt()
		r.Gateways[0].Stop()
		rate = oneCall
		r.Start()

		p.at(-10 * time.Second)
		ctx, cancel := context.WithDeadline(r.t.Context(), p.Closes)
		defer cancel()
		address, url := r.NewHTTPClient(), r.Genesis.Gateways[0].URL
		neighbour := must(client.NewGateway(url, address))
		for range 3 {
			neighbour.Ledger.GetStatus(ctx, new(api.GetStatusRequest))
		}
		voter := must(client.New(client.Config{Genesis: r.Genesis, Gateways: []string{url}, HTTPClient: address}))
		defer voter.Close()
		_, err := voting.New(voter).Replaceable(ctx, p.Poll.Poll, 0)
		if err == nil {
			return
		}
		if !strings.Contains(err.Error(), "share of the rate") {
			r.t.Fatalf("the look-up failed, but not for the rate: %v", err)
		}
		if p.at(0); !r.AwaitStage(p.ID, api.Stage_STAGE_DECRYPTING).Sealed.Warns() {
			r.t.Errorf("the change was lost to the rate, and the seal does not warn (%v)", err)
		}
	})
}
