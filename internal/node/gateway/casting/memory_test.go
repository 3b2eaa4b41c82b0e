package casting_test

import (
	"errors"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/memnet"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

func (r *rig) replicaHosts() (hosts []*memnet.Host) {
	for _, replica := range r.Replicas {
		hosts = append(hosts, replica.Host)
	}
	return hosts
}

// outage cuts the ledger off between two times from the close, and returns at the first.
func (p *poll) outage(from, until time.Duration) {
	p.at(from)
	p.r.Net.Cut(p.r.replicaHosts()...)
	time.AfterFunc(until-from, func() { p.r.Net.Heal(p.r.replicaHosts()...) })
}

func (r *rig) standingRoll() uint64 {
	return must(organising.New(r.Client).MakeRoll(r.Context(), r.Treasury, &api.MakeRoll{Registrar: keyfile.Public(r.Treasury), Size: 10}))
}

func (r *rig) motion(roll uint64, closesIn time.Duration) *poll {
	id := must(organising.New(r.Client).RequestOnRoll(r.Context(), r.Treasury, r.Treasury, must(organising.New(r.Client).GetRoll(r.Context(), roll)), r.Spec(closesIn)))
	return &poll{r.Open(id), r}
}

func (r *rig) clientOf(urls ...string) *client.Client {
	voter := must(client.New(client.Config{Genesis: r.Genesis, Gateways: urls, HTTPClient: r.NewHTTPClient()}))
	r.t.Cleanup(voter.Close)
	return voter
}

// voteByLink names no poll.
func (p *poll) voteByLink(voter *client.Client) error {
	pass := organising.New(p.r.Client).PassFor(p.r.Treasury, p.Job, organising.Voter{Weight: 1})
	opened, err := voting.New(voter).OpenFor(p.r.Context(), pass)
	if err != nil {
		return err
	}
	ctx := voting.WithCastTrace(p.r.Context(), voting.CastTrace{Confirm: voting.New(voter).Confirmation(opened)})
	_, err = voting.New(voter).Cast(ctx, must(opened.Make(pass, []voting.Answer{{1}})).Data)
	return err
}

func TestAStandingLinkGetsATicketWhileTheLedgerIsOut(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.motion(r.standingRoll(), 20*time.Second)
		p.outage(-10*time.Second, 3*time.Second)
		p.at(-time.Second)
		if err := p.voteByLink(r.NewClient()); err != nil {
			r.t.Error(err)
		}
	})
}

func TestAnOldListCastsNoVoteInAnotherPoll(t *testing.T) {
	run(t, bubble.Config{Gateways: 3}, func(r *rig) {
		roll := r.standingRoll()
		first := r.motion(roll, time.Hour)
		time.Sleep(time.Second)
		r.Gateways[0].Host.Shun(r.replicaHosts()...)
		r.motion(roll, time.Hour)
		time.Sleep(2 * time.Second)
		time.AfterFunc(10*time.Second, func() { r.Gateways[0].Host.Shun() })

		err := first.voteByLink(r.clientOf(r.Genesis.Gateways[0].URL))
		if choice, ok := errors.AsType[*voting.ChoiceError](err); !ok || len(choice.Open) != 2 {
			r.t.Errorf("got %v; want a choice of two polls", err)
		}
		time.Sleep(5 * time.Second)
		if cast := must(r.Client.Job(r.Context(), first.ID)).Turnout.GetBallots(); cast != 0 {
			r.t.Errorf("the poll of the old list has %d ballots", cast)
		}
	})
}

func TestAChangeIsMadeWithNoLedger(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p, code := r.poll(20*time.Second, func(spec *api.JobSpec) { spec.Changes = 1 }), ballot.NewChangeCode()
		pass := p.pass(0)
		first := must(p.MakeChangeable(pass, code, []voting.Answer{{0}})).Data
		receipt := voting.WithStub(must(voting.New(r.Client).Cast(r.Context(), first)), first)
		p.outage(-10*time.Second, 3*time.Second)
		p.at(-time.Second)

		voter := r.NewClient()
		opened := must(voting.New(voter).Open(r.Context(), p.ID))
		change := must(opened.MakeChange(pass, code, must(voting.New(voter).ParentOf(r.Context(), opened, receipt)), []voting.Answer{{1}}))
		if _, err := voting.New(voter).Cast(r.Context(), change.Data); err != nil {
			r.t.Error(err)
		}
	})
}

func TestVotersFindANewGatewayWhileTheLedgerIsOut(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		p := r.poll(30 * time.Second)
		next, listed := r.ownGateway()
		next.Start()
		next.AwaitReady()
		early, late := r.clientOf(r.Genesis.Gateways[0].URL, listed[0].Url), r.clientOf(listed[0].Url)
		must(voting.New(early).Open(r.Context(), p.ID))
		settings := r.Genesis.Settings
		settings.Gateways = []genesis.Gateway{{Key: listed[0].Key, URL: listed[0].Url}}
		r.amend(1, settings)
		r.Gateways[0].Kill()
		p.outage(-10*time.Second, 2*time.Second)
		p.at(-time.Second / 2)

		errs := make(chan error)
		for serial, voter := range []*client.Client{early, late} {
			go func(data []byte) {
				_, err := voting.New(voter).Cast(r.t.Context(), data)
				errs <- err
			}(p.ballot(uint32(serial)))
		}
		if err := errors.Join(<-errs, <-errs); err != nil {
			r.t.Error(err)
		}
	})
}

func TestVotersPassGatewaysThatAreOutOfTouch(t *testing.T) {
	run(t, bubble.Config{Gateways: 3}, func(r *rig) {
		const voters = 8
		p := r.poll(20 * time.Second)
		p.at(-10 * time.Second)
		for _, gateway := range []uint64{p.ID % 3, (p.ID + 1) % 3} {
			r.Gateways[gateway].Host.Shun(r.replicaHosts()...)
		}
		p.at(-time.Second / 2)
		errs := make(chan error)
		for serial := range uint32(voters) {
			go func(data []byte) {
				_, err := voting.New(r.Client).Cast(r.Context(), data)
				errs <- err
			}(p.ballot(serial))
		}
		for range voters {
			if err := <-errs; err != nil {
				r.t.Error(err)
			}
		}
	})
}
