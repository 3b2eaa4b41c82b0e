package client_test

import (
	"context"
	"io"
	"net/http"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// A laggard holds each call to one gateway.
type laggard struct {
	http.RoundTripper
	url string
}

func (l laggard) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.String(), l.url) {
		if err := sleep.For(r.Context(), 3*time.Second); err != nil {
			return nil, err
		}
	}
	return l.RoundTripper.RoundTrip(r)
}

func TestALiarIsNotBelievedBesideASlowGateway(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll, link := n.Request(n.Spec(time.Hour)), n.NewHTTPClient()
		defer link.CloseIdleConnections()
		urls := []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL}
		liar := forger{laggard{link.Transport, urls[1]}, urls[0], editing("GetJob", func(r *api.GetJobResponse) { r.Job.Lost = []uint32{1, 2} })}
		c := must(client.New(client.Config{Genesis: n.Genesis, Gateways: urls, HTTPClient: &http.Client{Transport: liar}}))
		for range liarsTurns {
			if lost := must(c.Job(n.Context(), poll.ID)).Lost; len(lost) > 0 {
				t.Fatalf("the keys of %v are lost", lost)
			}
		}
	})
}

// besideALaggard returns a new client of a gateway that lies and one that is slow.
func besideALaggard(t *testing.T, n *bubble.Network, lie falsehood) *client.Client {
	return behind(t, n, nil, func(link http.RoundTripper, urls []string) http.RoundTripper {
		return forger{laggard{link, urls[1]}, urls[0], lie}
	})
}

func behind(t *testing.T, n *bubble.Network, onLoneWord func(string), front func(link http.RoundTripper, urls []string) http.RoundTripper) *client.Client {
	urls, link := []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL}, n.NewHTTPClient()
	t.Cleanup(link.CloseIdleConnections)
	return must(client.New(client.Config{Genesis: n.Genesis, Gateways: urls, OnLoneWord: onLoneWord, HTTPClient: &http.Client{Transport: front(link.Transport, urls)}}))
}

// A hindrance comes before each call to one gateway, and may answer it.
type hindrance struct {
	http.RoundTripper
	url    string
	answer func(*http.Request) (*http.Response, error)
}

func (h hindrance) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.String(), h.url) {
		if response, err := h.answer(r); response != nil || err != nil {
			return response, err
		}
	}
	return h.RoundTripper.RoundTrip(r)
}

func movable(n *bubble.Network) *bubble.Poll {
	spec := n.Spec(30 * time.Second)
	spec.EarliestCloseMs, spec.LatestCloseMs = time.Now().UnixMilli(), time.Now().Add(2*time.Hour).UnixMilli()
	poll := n.Request(spec)
	must(organising.New(n.Client).Extend(n.Context(), n.Treasury, poll.ID, time.Now().Add(time.Hour)))
	must(poll.Vote(0, voting.Answer{1}))
	return poll
}

func TestASlowGatewayStillShowsAReset(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll, replay := n.Request(n.Spec(time.Minute)), replaying()
		old := n.CopyLedger()
		must(poll.Vote(0, voting.Answer{1}))
		poll.Result()
		must(besideALaggard(t, n, replay).Job(n.Context(), poll.ID))
		n.ResetTo(old)
		n.Start()
		time.Sleep(time.Minute)
		if job := must(besideALaggard(t, n, replay).Job(n.Context(), poll.ID)); job.Stage != api.Stage_STAGE_FAILED {
			t.Errorf("the poll is %s", job.Stage.Name())
		}
	})
}

func TestALiarBesideASlowGatewayNeitherFakesNorChoosesAClose(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		for name, lie := range map[string]falsehood{
			"no move":      editing("GetJob", func(r *api.GetJobResponse) { r.Proof.Leaves = r.Proof.Leaves[:3] }),
			"a fast clock": editing("GetStatus", func(s *api.GetStatusResponse) { s.TimeMs += 200_000 }),
		} {
			poll := movable(n)
			time.Sleep(time.Minute)
			must(organising.New(besideALaggard(t, n, lie)).CloseNow(n.Context(), n.Treasury, poll.ID))
			if left := time.Until(time.UnixMilli(must(n.Client.Job(n.Context(), poll.ID)).ClosesMs())); left > 6*time.Second {
				t.Errorf("with %s, it closes in %v", name, left)
			}
		}
	})
}

func TestAGatewayThatHangsIsWaitedForOnce(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		var isMarked atomic.Bool
		fresh := func() *client.Client {
			return behind(t, n, func(string) { isMarked.Store(true) }, func(link http.RoundTripper, urls []string) http.RoundTripper {
				return hindrance{link, urls[1], func(r *http.Request) (*http.Response, error) { return nil, sleep.For(r.Context(), time.Hour) }}
			})
		}
		within := func(limit time.Duration, marked bool, what string, do func()) {
			began := time.Now()
			do()
			if took, was := time.Since(began), isMarked.Swap(false); took > limit || was != marked {
				t.Errorf("%s took %v, and marked is %t", what, took, was)
			}
		}
		poll, c := movable(n), fresh()
		within(7*time.Second, true, "the first read", func() { must(c.Job(n.Context(), poll.ID)) })
		for range 40 {
			time.Sleep(2 * time.Second)
			within(2*time.Second, true, "a later read", func() { must(c.Job(n.Context(), poll.ID)) })
		}
		short, cancel := context.WithTimeout(n.Context(), 4*time.Second)
		defer cancel()
		within(3800*time.Millisecond, true, "a read in 4 s", func() { must(fresh().Job(short, poll.ID)) })
		within(4*time.Second, false, "the close", func() { must(organising.New(fresh()).CloseNow(n.Context(), n.Treasury, poll.ID)) })
		poll.Result()
		within(3*time.Second, false, "the result", func() { must(observing.New(fresh()).Result(n.Context(), poll.ID)) })
		time.Sleep(10 * time.Second) // for the probes to end
	})
}

func TestAWitnessOutlastsABrokenConnection(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll := n.Request(n.Spec(time.Hour))
		for range liarsTurns {
			var hasBroken atomic.Bool
			c := behind(t, n, nil, func(link http.RoundTripper, urls []string) http.RoundTripper {
				return forger{hindrance{link, urls[1], func(r *http.Request) (*http.Response, error) {
					if path.Base(r.URL.Path) == "GetJob" && !hasBroken.Swap(true) {
						return nil, io.ErrUnexpectedEOF
					}
					return nil, nil
				}}, urls[0], editing("GetJob", func(r *api.GetJobResponse) { r.Job.Lost = []uint32{1} })}
			})
			if lost := must(c.Job(n.Context(), poll.ID)).Lost; len(lost) > 0 {
				t.Fatalf("the keys of %v are lost", lost)
			}
		}
	})
}

func TestAGatewayThatRefusesTheErasIsNoWitness(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		c := behind(t, n, nil, func(link http.RoundTripper, urls []string) http.RoundTripper {
			return hindrance{link, urls[1], func(r *http.Request) (*http.Response, error) {
				r = r.Clone(r.Context())
				r.URL.Path = strings.Replace(r.URL.Path, "GetEras", "GetJob", 1) // and there is no poll 0
				return link.RoundTrip(r)
			}}
		})
		if err := c.NeedWitness(n.Context()); api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestOneGatewaysTimeDoesNotMoveAVoteToTheNextMotion(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		for _, lie := range []time.Duration{200 * time.Second, -200 * time.Second} {
			motion := &api.Job{Id: 2, Requested: &api.Requested{TimeMs: time.Now().UnixMilli(), Spec: &api.JobSpec{Roll: 1}}}
			firstTried := time.Now().Add(-lie / 10)
			c := besideALaggard(t, n, editing("GetStatus", func(s *api.GetStatusResponse) { s.TimeMs += lie.Milliseconds() }))
			if err := voting.New(c).CheckMeant(n.Context(), &voting.Poll{Job: motion}, firstTried); (err != nil) != (lie > 0) {
				t.Errorf("a vote that was first tried %v before the motion gave %v", lie/10, err)
			}
		}
		time.Sleep(10 * time.Second) // for the probes to end
	})
}
