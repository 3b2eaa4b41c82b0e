package client_test

import (
	"crypto/ed25519"
	"errors"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

// motions opens polls of one new standing roll.
func motions(n *bubble.Network, specs ...*api.JobSpec) (polls []*bubble.Poll) {
	roll := must(organising.New(n.Client).MakeRoll(n.Context(), n.Treasury, &api.MakeRoll{Registrar: keyfile.Public(n.Treasury), Size: 10}))
	for _, spec := range specs {
		polls = append(polls, n.Open(must(organising.New(n.Client).RequestOnRoll(n.Context(), n.Treasury, n.Treasury, must(organising.New(n.Client).GetRoll(n.Context(), roll)), spec))))
	}
	return polls
}

// voteByLink votes with a pass of a poll's roll, and names no poll.
func voteByLink(n *bubble.Network, c *client.Client, of *bubble.Poll, serial uint32) error {
	pass := organising.New(n.Client).PassFor(n.Treasury, of.Job, organising.Voter{Serial: serial, Weight: 1})
	poll, err := voting.New(c).OpenFor(n.Context(), pass)
	if err != nil {
		return err
	}
	ctx := voting.WithCastTrace(n.Context(), voting.CastTrace{Confirm: voting.New(c).Confirmation(poll)})
	_, err = voting.New(c).Cast(ctx, must(poll.Make(pass, []voting.Answer{{1}})).Data)
	return err
}

func TestALiarBesideASlowGatewaySteersNoVote(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		polls := motions(n, n.Spec(time.Hour), n.Spec(time.Hour))
		time.Sleep(time.Second)
		serial := uint32(0)
		for name, lie := range map[string]func(*api.GetAgendaResponse){
			"hides one":                  func(r *api.GetAgendaResponse) { r.Items = r.Items[:1] },
			"hides both":                 func(r *api.GetAgendaResponse) { r.Items = nil },
			"dates its list before both": func(r *api.GetAgendaResponse) { r.Items, r.Old, r.TimeMs = r.Items[:1], true, 1 },
		} {
			serial++
			err := voteByLink(n, besideALaggard(t, n, func(method string, request, answer []byte) []byte {
				return editing("GetAgenda", lie)(method, request, editing("ListJobs", func(r *api.ListJobsResponse) { r.Jobs = nil })(method, request, answer))
			}), polls[0], serial)
			if choice, ok := errors.AsType[*voting.ChoiceError](err); !ok || len(choice.Open) != 2 {
				t.Errorf("if it %s: got %v; want a choice of two polls", name, err)
			}
		}
		time.Sleep(10 * time.Second)
		for _, poll := range polls {
			if cast := must(n.Client.Job(n.Context(), poll.ID)).Turnout.GetBallots(); cast != 0 {
				t.Errorf("poll %d has %d ballots", poll.ID, cast)
			}
		}
	})
}

func TestTheWaitForAWitnessCostsAStandingLinkNoVote(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		for name, fault := range map[string]func(*http.Request) (*http.Response, error){
			"hangs":   func(r *http.Request) (*http.Response, error) { return nil, sleep.For(r.Context(), time.Hour) },
			"is dead": func(*http.Request) (*http.Response, error) { return nil, syscall.ECONNREFUSED },
		} {
			for i, window := range []time.Duration{8 * time.Second, 8 * time.Second, 10 * time.Minute, 10 * time.Minute} {
				spec := n.Spec(time.Minute)
				spec.DecryptWindowMs = window.Milliseconds()
				poll := motions(n, spec)[0]
				c := behind(t, n, nil, func(link http.RoundTripper, urls []string) http.RoundTripper {
					return hindrance{link, urls[i%2], fault}
				})
				time.Sleep(time.Until(time.UnixMilli(spec.ClosesMs)) - 3500*time.Millisecond)
				if err := voteByLink(n, c, poll, 0); err != nil {
					t.Errorf("gateway %d %s, and the window is %v: %v", i%2, name, window, err)
				}
			}
		}
		time.Sleep(time.Minute) // for the probes to end
	})
}

func replicasOf(n *bubble.Network) (hosts []*memnet.Host) {
	for _, replica := range n.Replicas {
		hosts = append(hosts, replica.Host)
	}
	return hosts
}

func through(t *testing.T, n *bubble.Network, gateway int) *client.Client {
	c := must(client.New(client.Config{Genesis: n.Genesis, Gateways: []string{n.Genesis.Gateways[gateway].URL}, HTTPClient: n.NewHTTPClient()}))
	t.Cleanup(c.Close)
	return c
}

// voteDuringAnUnseenMotion votes at a gateway that is cut off from before a motion opens until after it has ended.
func voteDuringAnUnseenMotion(t *testing.T, restarts, byAnother bool, lie falsehood) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		long, chair := motions(n, n.Spec(time.Hour))[0], through(t, n, 1)
		requester := n.Treasury
		if byAnother {
			_, requester, _ = ed25519.GenerateKey(nil)
			noError(t, chair.Transfer(n.Context(), n.Treasury, keyfile.Public(requester), 1_000_000))
		}
		must(voting.New(through(t, n, 0)).Open(n.Context(), long.ID))
		n.Gateways[0].Host.Shun(replicasOf(n)...)
		must(organising.New(chair).RequestOnRoll(n.Context(), requester, n.Treasury, must(organising.New(chair).GetRoll(n.Context(), long.Job.RollID())), n.Spec(10*time.Second)))
		time.Sleep(3 * time.Second)
		verdict := make(chan error)
		voter := through(t, n, 0)
		if lie != nil {
			voter.HTTP().Transport = forger{voter.HTTP().Transport, n.Genesis.Gateways[0].URL, lie}
		}
		go func() { verdict <- voteByLink(n, voter, long, 0) }()
		time.Sleep(20 * time.Second)
		n.Gateways[0].Host.Shun()
		if restarts {
			n.Gateways[0].Kill()
			n.Gateways[0].Start()
		}
		err := <-verdict
		if _, ok := errors.AsType[*voting.ChoiceError](err); !ok {
			t.Errorf("got %v; want a choice of two polls", err)
		}
	})
}

func TestAVoteForAMotionThatEndedUnseenGoesToNoOther(t *testing.T) {
	voteDuringAnUnseenMotion(t, false, false, nil)
}

func TestARestartHidesNoMotionThatEndedUnseen(t *testing.T) {
	voteDuringAnUnseenMotion(t, true, false, nil)
}

func TestARestartHidesNoMotionOfAnotherAccount(t *testing.T) {
	voteDuringAnUnseenMotion(t, true, true, nil)
}

// besideVersion31 has a gateway answer as it does beside replicas of that version.
func besideVersion31() falsehood {
	return editing("ListJobs", func(r *api.ListJobsResponse) {
		if r.CompleteSinceMs != 0 {
			r.Reset()
		}
	})
}

func TestNodesThatCannotListARollsPollsHideNoMotionOfItsRequester(t *testing.T) {
	voteDuringAnUnseenMotion(t, true, false, besideVersion31())
}

func TestBugNodesOfVersion31HideAnotherAccountsMotion(t *testing.T) {
	if bugtest.Open(t, `does not prove which polls of roll 1 are open.*want a choice of two polls`) {
		return
	}
	voteDuringAnUnseenMotion(t, true, true, besideVersion31())
}

func TestAGuessIsNotUploadedOnAListThatIsCutShort(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		poll, voter := motions(n, n.Spec(time.Minute))[0], through(t, n, 0)
		voter.HTTP().Transport = forger{voter.HTTP().Transport, n.Genesis.Gateways[0].URL, editing("ListJobs", func(r *api.ListJobsResponse) { r.CompleteSinceMs++ })}
		must(voting.New(voter).Open(n.Context(), poll.ID))
		n.Gateways[0].Host.Shun(replicasOf(n)...)
		time.Sleep(3 * time.Second)
		time.AfterFunc(5*time.Second, func() { n.Gateways[0].Host.Shun() })
		refusedAs(t, voteByLink(n, voter, poll, 0), api.Reason_REASON_NOT_COUNTED)
	})
}

func TestAGatewayThatIsCutOffHoldsUpNoVoteAndStillShowsUpALiar(t *testing.T) {
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		changeable := n.Spec(time.Hour)
		changeable.Changes = 1
		polls := motions(n, changeable, n.Spec(time.Hour))
		for _, poll := range polls {
			must(voting.New(through(t, n, 1)).Open(n.Context(), poll.ID))
		}
		n.Gateways[1].Host.Shun(replicasOf(n)...)
		time.Sleep(3 * time.Second)
		misled := behind(t, n, nil, func(link http.RoundTripper, urls []string) http.RoundTripper {
			return forger{link, urls[0], editing("GetAgenda", func(r *api.GetAgendaResponse) { r.Items = r.Items[:1] })}
		})
		if err := voteByLink(n, misled, polls[0], 0); !errors.As(err, new(*voting.ChoiceError)) {
			t.Errorf("beside a liar: got %v; want a choice of two polls", err)
		}

		noError(t, organising.New(through(t, n, 0)).Cancel(n.Context(), n.Treasury, polls[1].ID))
		time.Sleep(time.Second)
		began := time.Now()
		noError(t, voteByLink(n, n.NewClient(), polls[0], 1))
		if took := time.Since(began); took > 6*time.Second {
			t.Errorf("the vote took %v", took)
		}
		began = time.Now()
		must(voting.New(n.NewClient()).Receipt(n.Context(), polls[0].ID, 1))
		if took := time.Since(began); took > 12*time.Second {
			t.Errorf("looking it up took %v", took)
		}
	})
}

func TestBugAClosedMotionIsCalledOpenUntilItsSeal(t *testing.T) {
	if bugtest.Open(t, `roll 1 has 2 open polls`) {
		return
	}
	bubble.Run(t, bubble.Config{Gateways: 3}, func(t *testing.T, n *bubble.Network) {
		closing := n.Spec(20 * time.Second)
		closing.DecryptWindowMs = (10 * time.Minute).Milliseconds()
		polls := motions(n, closing, n.Spec(time.Hour))
		time.Sleep(time.Until(time.UnixMilli(closing.ClosesMs)) - time.Second)
		n.Gateways[0].Kill()
		time.Sleep(5 * time.Second)
		if err := voteByLink(n, n.NewClient(), polls[1], 0); err != nil {
			t.Error(err)
		}
	})
}

func TestBugAGatewayThatIsCutOffStallsANewMotion(t *testing.T) {
	if bugtest.Open(t, `: it took \d`) {
		return
	}
	bubble.Run(t, bubble.Config{Gateways: 2}, func(t *testing.T, n *bubble.Network) {
		roll := motions(n, n.Spec(time.Hour))[0].Job.RollID()
		n.Gateways[0].Host.Shun(replicasOf(n)...)
		time.Sleep(3 * time.Second)
		began := time.Now()
		must(organising.New(n.Client).RequestOnRoll(n.Context(), n.Treasury, n.Treasury, must(organising.New(n.Client).GetRoll(n.Context(), roll)), n.Spec(time.Hour)))
		if took := time.Since(began); took > 12*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
