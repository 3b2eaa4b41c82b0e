package casting_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/bubble"
	"github.com/quorumglass/quorumglass/internal/lab/bugtest"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/intake"
)

// killLedger has it down between two times from the close, and returns at the second.
func (p *poll) killLedger(from, until time.Duration) {
	p.at(from)
	for _, replica := range p.r.Replicas {
		replica.Kill()
	}
	p.at(until)
	for _, replica := range p.r.Replicas {
		replica.Start()
	}
}

func TestALookUpThatWantsTheLedgerWarnsInItsPollAlone(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		changeable := func(spec *api.JobSpec) { spec.Changes = 1 }
		p, other := r.poll(20*time.Second, changeable), r.poll(20*time.Second, changeable)
		r.cast(0, p.ballot(0)).receipt()
		r.cast(0, other.ballot(0)).receipt()
		go func() {
			p.at(-5 * time.Second)
			ctx, cancel := context.WithTimeout(r.t.Context(), 4*time.Second)
			defer cancel()
			voting.New(r.Client).Replaceable(ctx, p.Poll.Poll, 0)
		}()
		p.killLedger(-8*time.Second, 2*time.Second)
		if p.sealed(1, 0, intake.V) == nil {
			r.t.Error("a voter could not fetch the ballot to change, and the seal does not warn")
		}
		other.sealedCleanly(1, 0, intake.V)
	})
}

func TestADroppedGatewaysTicketsStayGoodWhileTheResultNamesIt(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		soon, later := r.poll(open), r.poll(intake.Lead+open)
		ballots := [][]byte{soon.ballot(0), later.ballot(0)}
		tickets := []string{r.stub(0, ballots[0]).room(), r.stub(0, ballots[1]).room()}
		settings := r.Genesis.Settings
		settings.Gateways = settings.Gateways[1:]
		r.amend(1, settings)
		for i, p := range []*poll{soon, later} {
			p.at(-time.Second / 2)
			r.stub(1, p.ballot(1)).room() // which holds the seal
			p.at(time.Second)
			if call := r.cast(1, ballots[i], tickets[i]); p == soon {
				call.receipt()
			} else {
				call.refused(api.Reason_REASON_TOO_LATE)
			}
		}
	})
}

func TestAPollsOwnGatewayVouchesOnlyForAURLThatItChecks(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		own, listed := r.ownGateway()
		own.Start()
		own.AwaitReady()
		sound := r.poll(open, func(s *api.JobSpec) { s.Gateways = listed })
		astray := r.poll(open, func(s *api.JobSpec) { s.Gateways = []*api.Gateway{{Key: listed[0].Key, Url: "http://127.255.9.9:1"}} })
		r.cast(0, sound.ballot(0)).receipt()
		r.cast(0, astray.ballot(0)).receipt()
		sound.sealedCleanly(1, 0, prompt)
		if troubles := astray.sealed(1, 0, prompt); len(troubles) != 1 || !troubles[0].Unreachable {
			r.t.Errorf("the seal warns of %v", troubles)
		}
	})
}

func TestAnOutageAsAPollsOwnGatewayBeginsToBeatDoesNotNameIt(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		own, listed := r.ownGateway()
		own.Start()
		own.AwaitReady()
		p := r.poll(intake.Lead+20*time.Second, func(s *api.JobSpec) { s.Gateways = listed })
		r.cast(0, p.ballot(0)).receipt()
		p.killLedger(-intake.Lead-10*time.Second, -intake.Lead+10*time.Second)
		p.sealedCleanly(1, 0, prompt)
	})
}

func TestAGatewayBelowTheHorizonBeginsAgain(t *testing.T) {
	brief := func(g *genesis.Genesis) { g.RetentionMs, g.DropHistory = 20_000, true }
	run(t, bubble.Config{Genesis: brief}, func(r *rig) {
		r.Gateways[0].Cut()
		p := r.poll(open)
		r.cast(1, p.ballot(0)).receipt()
		r.AwaitStage(p.ID, api.Stage_STAGE_COMPLETE)
		next := r.poll(time.Hour)
		time.Sleep(40 * time.Second)
		for _, replica := range r.Replicas { // history is dropped at a savepoint
			replica.Stop()
			replica.Start()
			replica.AwaitReady()
		}
		if must(r.Ledger.Status(r.Context())).Horizon.GetLeaf() == 0 {
			r.t.Fatal("nothing has been dropped")
		}
		r.Gateways[0].Heal()
		time.Sleep(intake.V)
		r.cast(0, next.ballot(0)).receipt()
	})
}

func TestOneGatewaysProofTellsAVoterThatThePollIsFull(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(time.Hour)
		heavy := must(p.Make(organising.New(r.Client).Issue(r.Treasury, p.ID, 0, p.Job.Spec().MaxWeight), []voting.Answer{{1}}))
		r.cast(0, heavy.Data).receipt()
		r.Gateways[1].Host.Shun(r.replicaHosts()...) // so it holds ballots for ever, as a liar might
		ctx, cancel := context.WithTimeout(r.t.Context(), 10*time.Second)
		defer cancel()
		if _, err := voting.New(r.Client).Cast(ctx, p.ballot(1)); api.ReasonOf(err) != api.Reason_REASON_OVER_WEIGHT {
			r.t.Errorf("the voter is told %v", err)
		}
	})
}

func TestAVoterHasAsLongToComeBackAsTheyWereCutOff(t *testing.T) {
	run(t, bubble.Config{Gateways: 1}, func(r *rig) {
		p := r.poll(open, func(spec *api.JobSpec) { spec.DecryptWindowMs = time.Hour.Milliseconds() })
		data := p.ballot(0)
		p.at(-prompt)
		ticket := r.stub(0, data).room()
		p.at(prompt)
		r.Gateways[0].Cut()
		p.at(20 * time.Second)
		r.Gateways[0].Heal()
		p.at(35 * time.Second)
		r.cast(0, data, ticket).receipt()
	})
}

// keepAsking looks for the ballot that a voter would change, between two times from the close.
func (p *poll) keepAsking(from, until time.Duration) {
	p.at(from)
	ctx, cancel := context.WithTimeout(p.r.t.Context(), until-from)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(prompt) {
		voting.New(p.r.Client).Replaceable(ctx, p.Poll.Poll, 0)
	}
}

func TestALookUpThatFailsWithTimeToSpareLeavesNoWarning(t *testing.T) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(30*time.Second, func(spec *api.JobSpec) { spec.Changes = 1 })
		r.cast(0, p.ballot(0)).receipt()
		go p.keepAsking(-21*time.Second, -10*time.Second)
		p.killLedger(-20*time.Second, -17*time.Second)
		p.sealedCleanly(1, 0, prompt)
	})
}

func TestALookUpThatWantsTheBoxesLeavesAWarning(t *testing.T) {
	run(t, bubble.Config{Shards: 1}, func(r *rig) {
		p := r.poll(20*time.Second, func(spec *api.JobSpec) { spec.Changes = 1 })
		r.cast(0, p.ballot(0)).receipt()
		for _, box := range r.Boxes {
			box.Cut()
		}
		p.keepAsking(-14*time.Second, time.Second)
		for _, box := range r.Boxes {
			box.Heal()
		}
		if p.sealed(1, 0, prompt) == nil {
			r.t.Error("a voter could not fetch the ballot to change, and the seal does not warn")
		}
	})
}

func TestAURLThatDiesLongBeforeTheCloseLosesNoTicket(t *testing.T) {
	const hidden = "10.0.0.1:1"
	run(t, bubble.Config{Gateways: 1, Stopped: true, GatewayAddress: func(string) string { return hidden }}, func(r *rig) {
		host := r.Net.NewHost()
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: hidden})
		proxy.Transport = &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return host.Dial(ctx, address) }}
		startProxy := func() {
			go http.Serve(must(host.Listen(strings.TrimPrefix(r.Genesis.Gateways[0].URL, "http://"))), proxy)
		}
		startProxy()
		r.Start()
		p := r.poll(intake.Lead+15*time.Second, func(spec *api.JobSpec) { spec.DecryptWindowMs = time.Hour.Milliseconds() })
		data := p.ballot(0)
		p.at(-intake.Lead - 10*time.Second)
		ticket := r.stub(0, data).room()
		host.Reset()
		p.at(10 * time.Second)
		startProxy()
		r.cast(0, data, ticket).receipt()
	})
}

func TestAChangeWhoseTurnIsTakenLeavesAWarningInAnOutage(t *testing.T) {
	changeATakenTurn(t, open, func(*rig) {})
}

func TestAChangeWhoseTurnWasTakenBeforeARestartLeavesAWarning(t *testing.T) {
	changeATakenTurn(t, open+intake.Lead+intake.V, func(r *rig) { r.Gateways[0].Restart() })
}

func changeATakenTurn(t *testing.T, closesIn time.Duration, meanwhile func(*rig)) {
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(closesIn, withAnHourToDecrypt, func(spec *api.JobSpec) { spec.Changes = 2 })
		pass, code, answers := p.pass(0), ballot.NewChangeCode(), []voting.Answer{{1}}
		first := must(p.MakeChangeable(pass, code, answers)).Data
		change := func() []byte { return must(p.MakeChange(pass, code, must(ballot.StubOf(first)), answers)).Data }
		r.cast(0, first).receipt()
		r.cast(0, change()).receipt()
		meanwhile(r)
		p.at(-2 * time.Second)
		for _, replica := range r.Replicas {
			replica.Kill()
		}
		overtaken, last := change(), make(chan *call)
		go func() {
			voter := r.stub(0, overtaken).end()
			for ; voter.err == nil; voter = r.stub(0, overtaken).end() {
				time.Sleep(time.Second)
			}
			last <- voter
		}()
		p.at(2 * time.Second)
		r.Start()
		voter := <-last
		voter.refused(api.Reason_REASON_ALREADY_VOTED)
		if troubles := p.sealed(1, 0, intake.V); len(troubles) != 1 || troubles[0].GivenUp != 1 || troubles[0].Unreachable {
			t.Errorf("the seal warns of %v; want one voter given up", troubles)
		}
	})
}

func TestBugAReceiptThatIsReadInABriefStallLeavesAWarning(t *testing.T) {
	if bugtest.Open(t, `the seal warns of .*given_up:1`) {
		return
	}
	run(t, bubble.Config{}, func(r *rig) {
		p := r.poll(open, func(spec *api.JobSpec) { spec.Changes = 1 })
		r.cast(0, p.ballot(0)).receipt()
		p.at(-2900 * time.Millisecond)
		for _, host := range r.replicaHosts() {
			host.SetPaused(true)
			time.AfterFunc(700*time.Millisecond, func() { host.SetPaused(false) })
		}
		must(voting.New(r.Client).Receipt(r.Context(), p.ID, 0))
		p.sealedCleanly(1, 0, prompt)
	})
}
