package lab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// Of small calls, which are mostly a round trip, more go at once.
	callsAtOnce, smallCallsAtOnce = 32, 256
	// A small poll's audit is mostly round trips, so many go at once. One of largePoll voters can fill a link.
	auditsAtOnce, largeAuditsAtOnce, largePoll = 32, 8, 1000
	// answerWithin bounds each round of questions to the healed network.
	answerWithin = 2 * time.Minute
	askTimeout   = 5 * time.Second
	askAgain     = 100 * time.Millisecond
	// An audit has auditWithin, and auditPerBallot for each ballot.
	auditWithin, auditPerBallot = 10 * time.Minute, 5 * time.Millisecond
)

// examine questions the network once the polls are over and the faults healed.
func (p *player) examine(ctx context.Context) {
	defer p.client.Close()
	polls := slices.DeleteFunc(slices.Clone(p.plan.Polls), func(poll *plan.Poll) bool { return p.tracker.Job(poll.Index) == nil })
	if !p.leads() {
		p.examineShare(ctx, polls)
		return
	}
	p.Progress("asking every replica for %d final states", len(polls))
	if !p.askReplicas(ctx, polls, 1) {
		return
	}
	// A long log takes as long to read as the audits do.
	var reading sync.WaitGroup
	reading.Go(func() { p.readCharges(ctx) }) // whatever it fails to read, balances tries again
	p.examineShare(ctx, polls)
	reading.Wait()
	if balances, err := p.balances(ctx); err != nil {
		p.log.Troublef("%v", err)
	} else {
		balances.Final, balances.Leaves = true, p.charges.others
		p.log.Add(history.Event{Balances: balances})
	}
	p.askReplicas(ctx, polls, 2)
}

// examineShare lists and audits this player's share of the polls: a million ballots are 34 GB.
func (p *player) examineShare(ctx context.Context, polls []*plan.Poll) {
	var listing sync.WaitGroup
	defer listing.Wait()
	if !p.listsEarly() {
		listing.Go(func() {
			forEach(p.shareOf(polls, p.plan.Polls), callsAtOnce, func(poll *plan.Poll) { p.listBallots(ctx, poll) })
		})
	}
	audited, spared := p.drawAudits()
	if p.leads() && len(spared) > 0 {
		p.log.Add(history.Event{Spared: &history.Spared{Polls: spared}})
	}
	p.Progress("auditing every ballot of %d polls", len(audited))
	large := make(chan struct{}, largeAuditsAtOnce)
	forEach(p.shareOf(polls, audited), auditsAtOnce, func(poll *plan.Poll) {
		if poll.Voters >= largePoll {
			large <- struct{}{}
			defer func() { <-large }()
		}
		p.audit(ctx, poll)
	})
}

// shareOf deals out all among the players, and returns those of ours that began.
func (p *player) shareOf(began, all []*plan.Poll) (share []*plan.Poll) {
	for i, poll := range all {
		if i%p.parts == p.part && slices.Contains(began, poll) {
			share = append(share, poll)
		}
	}
	return share
}

// drawAudits gives every player the same draw, which differs from run to run.
func (p *player) drawAudits() (audited []*plan.Poll, spared []int) {
	polls := slices.Clone(p.plan.Polls)
	if p.Audits == 0 || p.Audits >= len(polls) {
		return polls, nil
	}
	seed := p.deriveKey(fmt.Sprint("audits ", p.log.Start.UnixMilli())).Seed()
	rand.New(rand.NewChaCha8([32]byte(seed))).Shuffle(len(polls), func(i, j int) { polls[i], polls[j] = polls[j], polls[i] })
	for _, poll := range polls[p.Audits:] {
		spared = append(spared, poll.Index)
	}
	return polls[:p.Audits], spared
}

// askReplicas asks each replica itself for each poll, and reports whether any answered.
func (p *player) askReplicas(ctx context.Context, polls []*plan.Poll, round int) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var answered atomic.Bool
	var replicas sync.WaitGroup
	for i, replica := range p.network.Ledgers {
		replicas.Go(func() {
			forEach(polls, smallCallsAtOnce, func(poll *plan.Poll) {
				if job := p.askReplica(hedge.Pin(ctx, i), poll); job != nil {
					p.sighted(history.Sighting{Poll: poll.Index, Source: replica.Name, Round: round}, job)
					answered.Store(true)
				}
			})
		})
	}
	replicas.Wait()
	return answered.Load()
}

// askReplica returns nil if the replica will not give the job, which the checker
// holds against it.
func (p *player) askReplica(ctx context.Context, poll *plan.Poll) *api.Job {
	for ctx.Err() == nil {
		attempt, cancel := context.WithTimeout(ctx, askTimeout)
		response, err := p.direct.Present().GetJob(attempt, &api.GetJobRequest{Id: p.tracker.Job(poll.Index).GetId()})
		cancel()
		if !api.ReasonOf(err).Retryable() {
			return response.GetJob()
		}
		time.Sleep(askAgain)
	}
	return nil
}

// askForPage bounds the wait for one page of a list, however long the list is. The
// replicas take turns, since each limits what it sends to strangers.
func askForPage[In, Out any](ctx context.Context, turn int, call func(context.Context, In) (Out, error), request In) (Out, error) {
	ctx, cancel := context.WithTimeout(hedge.Prefer(ctx, uint64(turn)), answerWithin)
	defer cancel()
	for {
		page, err := call(ctx, request)
		if !api.ReasonOf(err).Retryable() || sleep.For(ctx, askAgain) != nil {
			return page, err
		}
	}
}

func (p *player) audit(ctx context.Context, poll *plan.Poll) {
	job := p.tracker.Job(poll.Index)
	if job.GetFinal() == nil || time.Since(time.UnixMilli(job.GetFinal().GetTimeMs())) > p.network.Genesis.Retention() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, auditWithin+time.Duration(poll.Voters)*auditPerBallot)
	defer cancel()
	record := history.Audit{Poll: poll.Index, From: p.log.Now()}
	report, err := audit.Live(ctx, p.client, job.GetId(), audit.Options{Depth: audit.Full})
	record.To = p.log.Now()
	switch {
	case api.ReasonOf(err) == api.Reason_REASON_GONE: // the checker allows that only after the retention
		record.Verdict, record.Detail = history.AuditUnavailable, err.Error()
	case err != nil:
		record.Verdict, record.Detail = history.AuditError, err.Error()
	case report.Verdict == audit.OK:
		record.Verdict = history.AuditOK
	case report.Verdict == audit.Unavailable:
		record.Verdict = history.AuditUnavailable
		record.Detail = fmt.Sprintf("%d ballots are unavailable: %.300s", len(report.UnavailableSerials), fmt.Sprint(report.Findings))
	default:
		record.Verdict, record.Detail = history.AuditFraud, fmt.Sprintf("%.600s", fmt.Sprint(report.Findings))
	}
	p.log.Add(history.Event{Audit: &record})
}
