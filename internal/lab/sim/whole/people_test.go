package whole

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/lab/sim/judge"
	"github.com/quorumglass/quorumglass/internal/lab/voters"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/observing"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// The registrar pays for its own changes, so that the requester is charged only for polls.
var registrar = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

const fee = 900

func (r *run) prepareRegistrar() {
	key := keyfile.Public(registrar)
	r.names[string(key)] = "registrar"
	err := r.Client.Transfer(r.ctx, r.Treasury, key, 10_000)
	if r.ok(err) && r.Standing {
		r.roll, err = organising.New(r.Client).MakeRoll(r.ctx, registrar, &api.MakeRoll{Registrar: key})
		r.ok(err)
	}
}

// A poll is one of the plan's, and its people.
type poll struct {
	*run
	plan *plan.Poll
	open *voting.Poll
	code voting.ChangeCode
}

func (r *run) newVoters() *client.Client {
	config := client.Config{Genesis: r.Genesis, HTTPClient: r.NewHTTPClient(), CastViaGateways: true} // garbage names no poll
	if r.isTimed {                                                                                    // so that no ballot needs a new connection
		transport := config.HTTPClient.Transport.(*http.Transport)
		transport.Protocols = new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
	}
	for _, g := range r.Genesis.Gateways {
		config.Gateways = append(config.Gateways, g.URL)
	}
	voters, err := client.New(config)
	if !r.ok(err) {
		r.t.FailNow()
	}
	r.t.Cleanup(voters.Close)
	return voters
}

// runPolls sees the plan's polls through, from some index on.
func (r *run) runPolls(from int) {
	var polls sync.WaitGroup
	for _, planned := range plan.New(r.history.Run.Workload).Polls[from:] {
		polls.Go((&poll{run: r, plan: planned, code: ballot.NewChangeCode()}).play)
	}
	polls.Wait()
}

func (p *poll) play() {
	var people sync.WaitGroup
	defer people.Wait()
	spec := p.Schedule.Spec(p.plan, p.clock, p.roll)
	spec.Registrar, spec.Fee = keyfile.Public(registrar), fee
	var refused atomic.Bool
	people.Go(func() { refused.Store(!p.request(spec)) })
	const patience = 60
	last := p.plan.Deadline() + patience
	job := p.awaitLeaf(last, func(l judge.Leaf) bool { return l.GetRequested().GetSpec().GetTitle() == spec.Title || refused.Load() }).GetJob()
	if job == 0 {
		return
	}
	if p.awaitLeaf(last, func(l judge.Leaf) bool { return l.Job == job && (l.GetKeyed() != nil || l.GetFinal() != nil) }).GetKeyed() != nil {
		people.Go(func() { p.vote(job) })
	}
	p.awaitLeaf(last, func(l judge.Leaf) bool { return l.Job == job && l.GetFinal() != nil })
	p.observe(job)
}

// request reports whether the poll may exist.
func (p *poll) request(spec *api.JobSpec) bool {
	p.sleepUntil(p.plan.Requested)
	request := history.Request{Poll: p.plan.Index, Sent: p.now(), Account: "requester", Fee: fee}
	var err error
	if p.isTimed {
		var outcome *api.Outcome
		outcome, err = p.Ledger.Write(p.ctx, p.Treasury, &api.Write{Action: &api.Write_Request{Request: spec}}, nil)
		request.Job = outcome.GetJob()
	} else if !p.Standing {
		request.Job, err = organising.New(p.Client).Request(p.ctx, p.Treasury, spec)
	}
	for again := p.Standing; again; again = api.ReasonOf(err) == api.Reason_REASON_STALE {
		var roll *organising.VoterRoll
		if roll, err = organising.New(p.Client).GetRoll(p.ctx, p.roll); err == nil {
			request.Job, err = organising.New(p.Client).RequestOnRoll(p.ctx, p.Treasury, registrar, roll, spec)
		}
	}
	if request.Answered = p.now(); err != nil {
		request.Error = err.Error()
	}
	p.tracef("organiser", "has requested poll %d: job %d, %v", p.plan.Index, request.Job, err)
	p.note(func() { p.history.Requests = append(p.history.Requests, request) })
	return err == nil || api.ReasonOf(err).Retryable()
}

// observe verifies the end of a poll, which the log has just shown, as an outsider would.
func (p *poll) observe(job uint64) {
	seen := p.now()
	response, err := persist(p.ctx, func() (*api.GetJobResponse, error) { return p.Ledger.GetJob(p.ctx, &api.GetJobRequest{Id: job}) })
	if !p.ok(err) {
		return
	}
	p.sight(p.plan.Index, history.Watch, 0, seen, response.Job)
	result, err := persist(p.ctx, func() (*observing.Result, error) { return observing.New(p.Client).Result(p.ctx, job) })
	tally := history.Tally{Poll: p.plan.Index, At: p.now()}
	if failed, ok := errors.AsType[*client.FailedError](err); ok {
		tally.Fingerprint = history.NewRecord(failed.Job, p.clock, p.names).Fingerprint
	} else if err != nil {
		tally.Error = err.Error()
	} else {
		tally.Counts, tally.Fingerprint = result.Counts, history.NewRecord(result.Job, p.clock, p.names).Fingerprint
	}
	p.note(func() { p.history.Tallies = append(p.history.Tallies, tally) })
}

func (p *poll) vote(job uint64) {
	var err error
	p.open, err = persist(p.ctx, func() (*voting.Poll, error) { return voting.New(p.voters).Open(p.ctx, job) })
	if _, failed := errors.AsType[*client.FailedError](err); failed || !p.ok(err) {
		return
	}
	p.opened.Store(job, p.open)
	p.note(func() { p.history.Opened = append(p.history.Opened, history.Opened{Poll: p.plan.Index, At: p.now()}) })
	var people sync.WaitGroup
	defer people.Wait()
	if p.Moved != 0 {
		people.Go(func() {
			p.sleepUntil(p.MoveAt(p.plan))
			p.tracef("organiser", "has moved the close of job %d: %v", job, organising.New(p.Client).Move(p.ctx, p.Treasury, p.open.Job, p.clock.Time(p.plan.Closes)))
		})
	}
	var ballots [][]byte
	for _, e := range p.Errands(p.plan, p.now()) {
		var data []byte
		if e.First.Kind == plan.Resent {
			data = ballots[e.First.Serial]
		} else {
			data = p.make(e.First, nil)
		}
		ballots = append(ballots, data)
		people.Go(func() {
			for counted := p.cast(e.First, data); counted && len(e.Changes) > 0; e.Changes = e.Changes[1:] {
				data = p.make(e.Changes[0], data)
				counted = p.cast(e.Changes[0], data)
			}
		})
		if e.Revoked {
			people.Go(func() {
				if p.sleepUntil(e.RevokedAt); p.replacePass(uint32(e.First.Serial)) && e.Again != nil {
					p.cast(*e.Again, p.make(*e.Again, nil))
				}
			})
		}
	}
}

func (p *poll) replacePass(serial uint32) (replaced bool) {
	roll, err := organising.New(p.Client).GetRoll(p.ctx, p.open.Job.RollID())
	if err == nil {
		_, err = organising.New(p.Client).ChangeRoll(p.ctx, registrar, registrar, roll, func(*organising.VoterRoll) (*api.ChangeRoll, error) {
			return &api.ChangeRoll{Generations: []*api.Generation{{Serial: serial, Generation: 1}}}, nil
		})
	}
	return err == nil
}

// make returns a ballot, or a change of a parent.
func (p *poll) make(c judge.Cast, parent []byte) []byte {
	pass := organising.New(p.voters).PassFor(registrar, p.open.Job, organising.Voter{Serial: uint32(c.Serial), Generation: c.Generation, Weight: p.plan.Weight(c.Serial)})
	answers, made := []voting.Answer{c.Answer}, new(voting.Ballot)
	var err error
	switch {
	case c.Kind.Invalid():
		made.Data, err = voters.New(voters.Config{Client: p.voters}).Spoil(c.Kind, p.open, pass, answers)
	case parent != nil:
		stub, _ := ballot.StubOf(parent) // it has a receipt
		made, err = p.open.MakeChange(pass, p.code, stub, answers)
	case p.Changing > 0:
		made, err = p.open.MakeChangeable(pass, p.code, answers)
	default:
		made, err = p.open.Make(pass, answers)
	}
	if !p.ok(err) {
		return nil
	}
	return made.Data
}

// cast sends a ballot when it is due, until it has a receipt or a lasting refusal.
func (p *poll) cast(c judge.Cast, data []byte) (counted bool) {
	p.sleepUntil(c.Scheduled)
	digest := voting.BallotDigest(data)
	c.Sent, c.Ballot = p.now(), history.Short(digest[:])
	say := func(what ...any) {
		p.tracef(fmt.Sprintf("voter-%d.%d/%d", p.open.Job.Id, c.Serial, c.Turn), "%s ballot %.6s %s", c.Kind, c.Ballot, fmt.Sprint(what...))
	}
	var trace voting.CastTrace
	trace.Sent = func(url string) { say("goes to ", c.Try(p.gatewayAt(url), p.now()).Gateway) }
	trace.Refused = func(url string, reason api.Reason) {
		c.Try(p.gatewayAt(url), p.now()).Refusal = reason.Name()
		say("is refused by ", p.gatewayAt(url), ": ", reason.Name())
	}
	trace.Ticketed = func(saved []string) {
		url, text, _ := strings.Cut(saved[len(saved)-1], " ")
		encoded, err := base64.RawURLEncoding.DecodeString(text)
		if ticket := new(api.Ticket); p.ok(cmp.Or(err, proto.Unmarshal(encoded, ticket))) {
			c.Keep(judge.Ticket{Gateway: p.gatewayAt(url), TimeMs: ticket.TimeMs}, p.now())
		}
		trace.Tickets = saved
		say("has a ticket of ", p.gatewayAt(url))
	}
	receipt, err := persist(p.ctx, func() (*api.Receipt, error) {
		return voting.New(p.voters).Cast(voting.WithCastTrace(p.ctx, trace), data)
	})
	switch reason := api.ReasonOf(err); {
	case err == nil:
		c.Receipt = fmt.Sprint("leaf ", receipt.Row.Leaf)
	case reason.Retryable() || reason == api.Reason_REASON_UNSPECIFIED:
		c.Error = err.Error()
	default:
		c.Refusal = reason.Name()
	}
	c.Answered = p.now()
	say("ends: ", c.Receipt, c.Refusal, c.Error)
	p.note(func() { p.seen.Casts = append(p.seen.Casts, c) })
	return err == nil
}

func (r *run) gatewayAt(url string) string {
	return r.Gateways[slices.IndexFunc(r.Genesis.Gateways, func(g genesis.Gateway) bool { return g.URL == url })].Name
}
