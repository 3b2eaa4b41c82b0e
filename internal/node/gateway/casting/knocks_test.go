package casting_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/node/gateway"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A front is the proxy at a gateway's URL. While it is full it takes no new connection.
type front struct {
	to   atomic.Value
	full atomic.Bool
}

// runFronted has one gateway, behind a proxy.
func runFronted(t *testing.T, test func(*rig, *front)) {
	const hidden = "10.0.0.1:1"
	run(t, bubble.Config{Gateways: 1, Stopped: true, GatewayAddress: func(string) string { return hidden }}, func(r *rig) {
		f, host := new(front), r.Net.NewHost()
		f.to.Store(hidden)
		server := &http.Server{
			Handler: &httputil.ReverseProxy{
				Rewrite:   func(p *httputil.ProxyRequest) { p.SetURL(&url.URL{Scheme: "http", Host: f.to.Load().(string)}) },
				Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }},
			},
			ConnState: func(conn net.Conn, state http.ConnState) {
				if state == http.StateNew && f.full.Load() {
					conn.Close()
				}
			},
		}
		go server.Serve(must(host.Listen(strings.TrimPrefix(r.Genesis.Gateways[0].URL, "http://"))))
		r.Start()
		test(r, f)
	})
}

// sealedOutOfReach checks that the seal of a poll with one voter finds one gateway out of reach.
func (p *poll) sealedOutOfReach() {
	p.r.t.Helper()
	if troubles := p.sealed(1, 0, intake.V); len(troubles) != 1 || !troubles[0].Unreachable {
		p.r.t.Errorf("the seal warns of %v", troubles)
	}
}

// startSpare returns a running gateway that is not in the settings, and settings that have it alone.
func (r *rig) startSpare() (*bubble.Node, genesis.Settings) {
	spare, listed := r.ownGateway()
	spare.Start()
	spare.AwaitReady()
	settings := r.Genesis.Settings
	settings.Gateways = []genesis.Gateway{{Key: listed[0].Key, URL: listed[0].Url}}
	return spare, settings
}

func TestAURLThatTakesNoNewConnectionLeavesAWarning(t *testing.T) {
	runFronted(t, func(r *rig, f *front) {
		sound, p := r.poll(open), r.poll(2*open)
		r.cast(0, sound.ballot(0)).receipt()
		r.cast(0, p.ballot(0)).receipt()
		sound.sealedCleanly(1, 0, prompt)
		p.at(-time.Second)
		f.full.Store(true)
		p.sealedOutOfReach()
	})
}

func TestAURLThatLeadsToAnUnlistedGatewayLeavesAWarning(t *testing.T) {
	runFronted(t, func(r *rig, f *front) {
		r.startSpare()
		p := r.poll(open)
		r.cast(0, p.ballot(0)).receipt()
		f.to.Store(ownAddress)
		p.sealedOutOfReach()
	})
}

func TestAPollsOwnGatewayStopsVouchingForItsURLOnceItIsDropped(t *testing.T) {
	runFronted(t, func(r *rig, _ *front) {
		_, settings := r.startSpare()
		first := r.Genesis.Gateways[0]
		p := r.poll(2*open, func(s *api.JobSpec) { s.Gateways = []*api.Gateway{{Key: first.Key, Url: first.URL}} })
		r.cast(0, p.ballot(0)).receipt()
		r.amend(1, settings)
		p.sealedOutOfReach()
	})
}

func TestLostPacketsNameNoGateway(t *testing.T) {
	var lossy atomic.Bool
	// Every 100 ms, a connection to each address loses its first packet, which TCP sends again a second later.
	lose := func(_ *bubble.Node, c *gateway.Config) {
		dial, losses := c.Network, new(sync.Map)
		c.Network = func(ctx context.Context, address string) (net.Conn, error) {
			if due, _ := losses.LoadOrStore(address, rate.NewLimiter(10, 1)); lossy.Load() && due.(*rate.Limiter).Allow() {
				sleep.For(ctx, time.Second)
			}
			return dial(ctx, address)
		}
	}
	run(t, bubble.Config{Gateways: 3, Gateway: lose}, func(r *rig) {
		// A probe that takes a second to fail starts the next, so with the nodes stopped they would outlast the test.
		defer lossy.Store(false)
		for range 3 {
			p := r.poll(open)
			r.cast(0, p.ballot(0)).receipt()
			lossy.Store(true)
			p.sealedCleanly(1, 0, 2*prompt)
		}
	})
}

func TestAGatewayThatIsFarFromTheKeepersAndBrieflyCutOffNamesOnlyItself(t *testing.T) {
	run(t, bubble.Config{Gateways: 3, Stopped: true}, func(r *rig) {
		for _, replica := range r.Replicas {
			replica.Host.SetLag(100 * time.Millisecond)
		}
		r.Start()
		for _, cut := range []time.Duration{400 * time.Millisecond, 600 * time.Millisecond} {
			p := r.poll(open)
			r.cast(0, p.ballot(0)).receipt()
			p.at(-time.Second)
			r.Gateways[0].Cut()
			time.Sleep(cut)
			r.Net.Heal(r.Gateways[0].Host)
			for _, trouble := range p.sealed(1, 0, intake.W) {
				if trouble.Url != r.Genesis.Gateways[0].URL {
					r.t.Errorf("a cut of %v has the sound gateway %s named", cut, trouble.Url)
				}
			}
		}
	})
}

// The last knock at the link is answered 220 ms before the close, and those at the URLs leave 60 ms before it.
func TestACutAfterTheLastKnockAtTheLinkNamesOnlyTheGatewayThatWasCutOff(t *testing.T) {
	for _, fault := range []string{"silence", "no route"} {
		t.Run(fault, func(t *testing.T) {
			var noRoute atomic.Bool
			route := func(node *bubble.Node, c *gateway.Config) {
				dial := c.Network
				c.Network = func(ctx context.Context, address string) (net.Conn, error) {
					if node.Index == 0 && noRoute.Load() && address != c.Listener.Addr().String() {
						return nil, syscall.ENETUNREACH
					}
					return dial(ctx, address)
				}
			}
			run(t, bubble.Config{Gateways: 3, Gateway: route, Stopped: true}, func(r *rig) {
				for _, replica := range r.Replicas {
					replica.Host.SetLag(100 * time.Millisecond)
				}
				r.Start()
				p := r.poll(2 * open)
				r.cast(0, p.ballot(0)).receipt()
				if p.at(-150 * time.Millisecond); fault == "silence" {
					r.Gateways[0].Cut()
				} else {
					noRoute.Store(true)
				}
				time.Sleep(600 * time.Millisecond)
				r.Net.Heal(r.Gateways[0].Host)
				noRoute.Store(false)
				if troubles := p.sealed(1, 0, intake.W); len(troubles) != 1 || troubles[0].Url != r.Genesis.Gateways[0].URL {
					r.t.Errorf("the seal warns of %v", troubles)
				}
			})
		})
	}
}

// startCrossed returns two running gateways that are not in the settings. Each one's URL leads to the other.
func (r *rig) startCrossed() (listed []*api.Gateway) {
	for i := range 2 {
		key, identity, _ := ed25519.GenerateKey(nil)
		address, url := fmt.Sprintf("10.0.1.%d:1", 1+i), fmt.Sprintf("http://10.0.1.%d:1", 2-i)
		node := r.Add("gateway", len(r.Gateways)+i, func(ctx context.Context, p *bubble.Process) error {
			return gateway.Run(ctx, gateway.Config{
				Genesis: r.Genesis, Identity: identity, Line: 100, Network: p.Dial, Log: p.Log, Metrics: p.Metrics, Ready: p.SetReady,
				Listener: must(p.Host.Listen(address)), URL: url,
			})
		})
		node.Start()
		node.AwaitReady()
		listed = append(listed, &api.Gateway{Key: key, Url: url})
	}
	return listed
}

func TestAPollsOwnGatewaysMayAnswerForEachOther(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		listed := r.startCrossed()
		both := r.poll(open, func(s *api.JobSpec) { s.Gateways = listed })
		r.cast(0, both.ballot(0)).receipt()
		both.sealedCleanly(1, 0, prompt)

		one := r.poll(open, func(s *api.JobSpec) { s.Gateways = listed[:1] })
		r.poll(2*open, func(s *api.JobSpec) { s.Gateways = listed })
		r.cast(0, one.ballot(0)).receipt()
		one.sealedOutOfReach()
	})
}

func TestAGatewayThatRestartsWithAnOldGenesisFileFindsThePresentEra(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		handover := r.PrepareHandover(3)
		handover.Begin()
		handover.Finish()
		r.Replicas[1].Kill()
		time.Sleep(intake.V)
		r.Gateways[0].Restart()
		time.Sleep(intake.W)
		if err := r.Gateways[0].Ready(); err != nil {
			r.t.Error(err)
		}
	})
}
