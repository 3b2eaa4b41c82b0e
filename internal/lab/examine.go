package lab

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/audit"
	"github.com/quorumglass/quorumglass/internal/lab/history"
	"github.com/quorumglass/quorumglass/internal/lab/plan"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
)

const (
	callsAtOnce  = 32
	auditsAtOnce = 8
	// answerWithin bounds each round of questions to the healed network.
	answerWithin = 2 * time.Minute
	askTimeout   = 5 * time.Second
	askAgain     = 100 * time.Millisecond
	auditWithin  = 10 * time.Minute
)

// examine questions the network once the polls are over and the faults healed.
func (p *player) examine(ctx context.Context) {
	defer p.client.Close()
	polls := slices.DeleteFunc(slices.Clone(p.plan.Polls), func(poll *plan.Poll) bool { return p.tracker.Job(poll.Index) == nil })
	if !p.leads() {
		p.auditShare(ctx, polls)
		return
	}
	p.Progress("asking every replica for %d final states", len(polls))
	if !p.askReplicas(ctx, polls, 1) {
		return
	}
	forEach(polls, callsAtOnce, func(poll *plan.Poll) { p.listBallots(ctx, poll) })
	p.auditShare(ctx, polls)
	if balances, err := p.balances(ctx); err != nil {
		p.log.Troublef("%v", err)
	} else {
		balances.Final = true
		p.log.Add(history.Event{Balances: balances})
	}
	p.askReplicas(ctx, polls, 2)
}

// askReplicas asks each replica itself for each poll, and reports whether any answered.
func (p *player) askReplicas(ctx context.Context, polls []*plan.Poll, round int) bool {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	var answered atomic.Bool
	var replicas sync.WaitGroup
	for i, replica := range p.network.Ledgers {
		replicas.Go(func() {
			forEach(polls, callsAtOnce, func(poll *plan.Poll) {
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
		response, err := p.direct.GetJob(attempt, &api.GetJobRequest{Id: p.tracker.Job(poll.Index).GetId()})
		cancel()
		if !api.ReasonOf(err).Retryable() {
			return response.GetJob()
		}
		time.Sleep(askAgain)
	}
	return nil
}

func (p *player) listBallots(ctx context.Context, poll *plan.Poll) {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	counted := history.Counted{Poll: poll.Index}
	for {
		request := &api.ListBatchesRequest{Job: p.tracker.Job(poll.Index).GetId(), From: uint32(counted.Batches), Limit: 256}
		page, err := p.direct.ListBatches(ctx, request)
		if err != nil {
			p.log.Troublef("listing the ballots of poll %d: %v", poll.Index, err)
			return
		}
		if len(page.GetBatches()) == 0 {
			p.log.Add(history.Event{Counted: &counted})
			return
		}
		for _, batch := range page.GetBatches() {
			counted.Batches++
			for _, entry := range batch.GetCertificate().GetEntries() {
				if slices.Contains(batch.GetSkipped(), entry.GetSerial()) {
					continue
				}
				if p.log.FromMs(batch.GetTimeMs()) >= poll.Closes {
					counted.AfterClose++
				}
				counted.Serials = append(counted.Serials, int(entry.GetSerial()))
				counted.Ballots = append(counted.Ballots, history.Short(entry.GetBallotDigest()))
			}
		}
	}
}

// auditShare audits this player's share of the polls: a million ballots are 34 GB.
func (p *player) auditShare(ctx context.Context, polls []*plan.Poll) {
	p.Progress("auditing every ballot")
	forEach(polls, auditsAtOnce, func(poll *plan.Poll) {
		if poll.Index%p.parts == p.part {
			p.audit(ctx, poll)
		}
	})
}

func (p *player) audit(ctx context.Context, poll *plan.Poll) {
	job := p.tracker.Job(poll.Index)
	if job.GetFinal() == nil || time.Since(time.UnixMilli(job.GetFinal().GetTimeMs())) > p.network.Genesis.Retention() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, auditWithin)
	defer cancel()
	record := history.Audit{Poll: poll.Index, From: p.log.Now()}
	report, err := audit.Live(ctx, p.client, job.GetId(), audit.Options{Depth: audit.Full})
	record.To = p.log.Now()
	switch {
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
