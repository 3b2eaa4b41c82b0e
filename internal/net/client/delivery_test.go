package client_test

import (
	"context"
	"crypto/ed25519"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func inThirdEdition(t *testing.T, gateways int, test func(*testing.T, *bubble.Network)) {
	t.Parallel()
	bubble.Run(t, bubble.Config{Gateways: gateways, Genesis: func(g *genesis.Genesis) { g.Edition = genesis.BoxEdition }}, test)
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func refusedAs(t *testing.T, err error, reason api.Reason) {
	t.Helper()
	if api.ReasonOf(err) != reason {
		t.Fatalf("got %v, want %s", err, reason.Name())
	}
}

// A tap stands between a client and the gateways. It may pass a request on.
type tap func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error)

type tapped struct {
	tap
	wire http.RoundTripper
}

func (t tapped) RoundTrip(r *http.Request) (*http.Response, error) {
	return t.tap(r, func() (*http.Response, error) { return t.wire.RoundTrip(r) })
}

func (through tap) client(t *testing.T, n *bubble.Network) *client.Client {
	plain := n.NewHTTPClient()
	t.Cleanup(plain.CloseIdleConnections)
	config := client.Config{Genesis: n.Genesis, HTTPClient: &http.Client{Transport: tapped{through, plain.Transport}}}
	for _, g := range n.Genesis.Gateways {
		config.Gateways = append(config.Gateways, g.URL)
	}
	c, err := client.New(config)
	noError(t, err)
	return c
}

func isCasting(r *http.Request) bool {
	return r.Method == http.MethodPost && (r.URL.Path == rpc.CastPath || r.URL.Path == rpc.StubPath)
}

// A posing answers ballots and stubs in a gateway's place.
type posing func(*http.Request) *http.Response

func (answer posing) at(urls ...string) tap {
	return func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
		if isCasting(r) && slices.Contains(urls, "http://"+r.URL.Host) {
			return answer(r), nil
		}
		return passOn()
	}
}

func ending(answer *api.CastResponse, err error) posing {
	return func(r *http.Request) *http.Response {
		w := httptest.NewRecorder()
		rpc.NewReply(w, r).End(answer, err)
		return w.Result()
	}
}

func refusingAs(reason api.Reason) posing { return ending(nil, api.Refuse(reason, "so it says")) }

func holdingForEver(place rpc.Place) posing {
	return func(r *http.Request) *http.Response {
		w := httptest.NewRecorder()
		reply := rpc.NewReply(w, r)
		reply.Hold(place, "false")
		reply.Alive()
		response := w.Result()
		body, signs := io.Pipe()
		context.AfterFunc(r.Context(), func() { body.Close() })
		go func() {
			for err := error(nil); err == nil; time.Sleep(400 * time.Millisecond) {
				_, err = signs.Write(w.Body.Bytes())
			}
		}()
		response.Body = body
		return response
	}
}

func ballotOf(t *testing.T, n *bubble.Network, p *bubble.Poll, serial uint32, option int) []byte {
	made, err := p.Make(organising.New(n.Client).PassFor(n.Treasury, p.Job, organising.Voter{Serial: serial, Weight: 1}), []voting.Answer{{option}})
	noError(t, err)
	return made.Data
}

// firstOf is the gateway at which all of a small poll's voters begin.
func firstOf(n *bubble.Network, p *bubble.Poll) int { return int(p.ID) % len(n.Gateways) }

func TestTheUsualBallotTakesOneRequest(t *testing.T) {
	inThirdEdition(t, 3, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(40 * time.Second))
		paths := make(chan string, 100)
		c := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
			paths <- r.URL.Path[strings.LastIndex(r.URL.Path, "/")+1:]
			return passOn()
		}).client(t, n)
		for serial, want := range [][]string{{"GetJob", "cast"}, {"cast", "stub", "stub"}} {
			_, err := voting.New(c).Cast(n.Context(), ballotOf(t, n, p, uint32(serial), 0))
			noError(t, err)
			time.Sleep(12 * time.Second)
			var got []string
			for len(paths) > 0 {
				got = append(got, <-paths)
			}
			if slices.Sort(got); !slices.Equal(got, want) {
				t.Errorf("voter %d made the requests %v, want %v", serial, got, want)
			}
		}
	})
}

func TestNoFalseGatewayKeepsABallotOut(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(time.Hour))
		anothers, err := p.Vote(99, voting.Answer{0})
		noError(t, err)
		for serial, test := range []struct {
			name   string
			answer posing
			within time.Duration
		}{
			{"full", refusingAs(api.Reason_REASON_OVERLOADED), time.Second},
			{"revoked", refusingAs(api.Reason_REASON_REVOKED), time.Second},
			{"voted", refusingAs(api.Reason_REASON_ALREADY_VOTED), time.Second},
			{"closed", refusingAs(api.Reason_REASON_TOO_LATE), time.Second},
			{"bad proof", refusingAs(api.Reason_REASON_BAD_PROOF), time.Second},
			{"another's receipt", ending(&api.CastResponse{Receipt: anothers}, nil), time.Second},
			{"nothing but room", ending(&api.CastResponse{Room: true}, nil), time.Second},
			{"late", holdingForEver(rpc.Late), time.Second},
			{"swallowed", holdingForEver(rpc.InLine), 3 * time.Second},
		} {
			began := time.Now()
			c := test.answer.at(n.Genesis.Gateways[firstOf(n, p)].URL).client(t, n)
			_, err := voting.New(c).Cast(n.Context(), ballotOf(t, n, p, uint32(serial), 0))
			if took := time.Since(began); err != nil || took > test.within+time.Second { // for the record, and new connections
				t.Errorf("%s: after %v, %v", test.name, took, err)
			}
		}
	})
}

func TestAGatewayThatFailsAtTheCloseLosesNobody(t *testing.T) {
	for name, fail := range map[string]func(*bubble.Node){"dead": (*bubble.Node).Kill, "hung": (*bubble.Node).Cut} {
		t.Run(name, func(t *testing.T) {
			inThirdEdition(t, 3, func(t *testing.T, n *bubble.Network) {
				p := n.Request(n.Spec(10 * time.Second))
				const voters = 8
				var sending sync.WaitGroup
				for serial := range uint32(voters) { // some before the failure, and some after
					sending.Go(func() {
						time.Sleep(time.Until(p.Closes) - time.Second + time.Duration(serial)*100*time.Millisecond)
						if _, err := p.Vote(serial, voting.Answer{1}); err != nil {
							t.Errorf("voter %d: %v", serial, err)
						}
					})
				}
				time.Sleep(time.Until(p.Closes) - 650*time.Millisecond)
				fail(n.Gateways[firstOf(n, p)])
				sending.Wait()
				_, err := p.Vote(voters, voting.Answer{1})
				refusedAs(t, err, api.Reason_REASON_TOO_LATE)
				if totals := p.Result().Questions[0].Totals; !slices.Equal(totals, []int64{0, voters, 0}) {
					t.Errorf("the totals are %v", totals)
				}
			})
		})
	}
}

func TestASavedTicketGetsABallotInAfterTheClose(t *testing.T) {
	inThirdEdition(t, 3, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(10 * time.Second))
		noUploads := tap(func(r *http.Request, passOn func() (*http.Response, error)) (*http.Response, error) {
			if isCasting(r) && r.URL.Path == rpc.CastPath {
				<-r.Context().Done()
				return nil, r.Context().Err()
			}
			return passOn()
		}).client(t, n)
		var traces [2]voting.CastTrace
		var givers []string
		ballots := [2][]byte{ballotOf(t, n, p, 0, 0), ballotOf(t, n, p, 1, 0)}
		traces[0].GaveTicket = func(url string) { givers = append(givers, url) }
		time.Sleep(time.Until(p.Closes) - 800*time.Millisecond)
		ctx, cancel := context.WithDeadline(n.Context(), p.Closes.Add(100*time.Millisecond))
		defer cancel()
		var sending sync.WaitGroup
		for i := range traces {
			traces[i].Ticketed = func(tickets []string) { traces[i].Tickets = tickets }
			sending.Go(func() { voting.New(noUploads).Cast(voting.WithCastTrace(ctx, traces[i]), ballots[i]) })
		}
		if sending.Wait(); len(givers) != 2 {
			t.Fatalf("tickets came from %v", givers)
		}

		onlyTheThird := refusingAs(api.Reason_REASON_UNAVAILABLE).at(givers...).client(t, n)
		_, err := voting.New(onlyTheThird).Cast(voting.WithCastTrace(n.Context(), traces[0]), ballots[0])
		noError(t, err)
		if result := p.Result(); !result.ShutOut.Possible() {
			t.Error("the result does not warn of the voter who never came back")
		}
		_, err = voting.New(n.Client).Cast(voting.WithCastTrace(n.Context(), traces[1]), ballots[1])
		refusedAs(t, err, api.Reason_REASON_NOT_COUNTED)
		_, err = voting.New(n.Client).Cast(n.Context(), ballots[0])
		noError(t, err)
	})
}

func TestARefusalTakesAProofOrTwoGateways(t *testing.T) {
	inThirdEdition(t, 2, func(t *testing.T, n *bubble.Network) {
		p := n.Request(n.Spec(time.Hour))
		first := firstOf(n, p)
		cast := func(c *client.Client, serial uint32) error {
			_, err := voting.New(c).Cast(n.Context(), ballotOf(t, n, p, serial, 0))
			return err
		}
		both := []string{n.Genesis.Gateways[0].URL, n.Genesis.Gateways[1].URL}
		refusedAs(t, cast(refusingAs(api.Reason_REASON_OVER_WEIGHT).at(both...).client(t, n), 0), api.Reason_REASON_OVER_WEIGHT)
		refusedAs(t, cast(refusingAs(api.Reason_REASON_ALREADY_VOTED).at(both...).client(t, n), 0), api.Reason_REASON_UNAVAILABLE)
		noError(t, cast(n.Client, 0))
		noError(t, organising.New(n.Client).Revoke(n.Context(), n.Treasury, p.ID, 1))

		n.Gateways[1-first].Kill()
		refusedAs(t, cast(n.Client, 0), api.Reason_REASON_ALREADY_VOTED)
		refusedAs(t, cast(n.Client, 1), api.Reason_REASON_REVOKED)
		refusedAs(t, cast(holdingForEver(rpc.InLine).at(both[1-first]).client(t, n), 1), api.Reason_REASON_REVOKED)
		refusedAs(t, cast(refusingAs(api.Reason_REASON_REVOKED).at(both[first]).client(t, n), 2), api.Reason_REASON_UNAVAILABLE)
		err := cast(refusingAs(api.Reason_REASON_BAD_PROOF).at(both[first]).client(t, n), 2)
		if refusedAs(t, err, api.Reason_REASON_BAD_PROOF); !strings.Contains(err.Error(), "only one gateway") {
			t.Errorf("%q is not marked as one gateway's word", err)
		}
	})
}

func TestABallotGoesToTheGatewaysOfThePresentSettings(t *testing.T) {
	inThirdEdition(t, 3, func(t *testing.T, n *bubble.Network) {
		all := n.Genesis.Gateways
		keeper, err := client.LoadKey(filepath.Join(n.Dir, "replica-1", "keeper.key"))
		noError(t, err)
		list := func(number uint64, gateways []genesis.Gateway) {
			settings := n.Genesis.Settings
			settings.Gateways = gateways
			amendment := &api.Amendment{Number: number, Settings: settings.Text()}
			amendment.Signatures = []*api.Amendment_Signature{{Replica: 1, Signature: ed25519.Sign(keeper, records.AmendmentMessage(n.Genesis.ID(), amendment))}}
			noError(t, n.Client.Amend(n.Context(), amendment))
		}
		list(1, all[:2])
		p := n.Request(n.Spec(time.Hour))
		list(2, all[2:])
		time.Sleep(time.Second)
		c := refusingAs(api.Reason_REASON_BAD_PROOF).at(all[0].URL, all[1].URL).client(t, n)
		_, err = voting.New(c).Cast(n.Context(), ballotOf(t, n, p, 0, 0))
		noError(t, err)
	})
}
