package observing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/protocol/era"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/genesis"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

const (
	// recheckAfterClose replaces recheckAfter once a result is due.
	recheckAfterClose = 2 * time.Second
	// The wait is at least restFactor times what the last look took, up to longestRest. Each of thousands
	// of observers may have one poll, and they would otherwise keep gateways that have become slow from recovering.
	restFactor, longestRest = 8, 20 * time.Second
	// maxQuiet is the longest between rechecks while a poll's close is far off.
	maxQuiet = time.Minute
)

// An observation takes one poll to its verified result. It acts on hints, which
// are what gateways say without proof: they decide when work is done, and never
// what is believed. If a hint misled it, it starts afresh with [Client.Result].
//
// From the t-th share on there is one round trip, for the shares' proofs, unless a [headStart]
// has brought them already. The log's proof of the final record comes with the watch.
type observation struct {
	observer *Observer
	waiter   *waiter
	id       uint64

	job   *evidence.Job // the latest proven record
	era   *era.Era      // in which that was proved
	total []byte
	notes []*api.LeftInLine
	check *evidence.ResultCheck // set once prepared

	// endedByNews is set if the record's end came from a gateway's own reading of the log.
	endedByNews bool
	lookedUp    time.Time
	// restsUntil is the earliest time for the next recheck.
	restsUntil time.Time

	ahead *headStart // set once begun
	// sharesBegun is set by the first hint of a share that could be checked.
	sharesBegun bool
	verifying   sync.WaitGroup
	started     map[uint32]*api.Share // by member: the shares that are or were being verified
}

func (o *observation) run(ctx context.Context) (*Result, error) {
	o.started = map[uint32]*api.Share{}
	var rechecks client.Rechecks
	if err := o.prove(ctx, rechecks.Stage(nil)); err != nil {
		return nil, err
	}
	if record := o.job.Record; record.Edition < genesis.FifthEdition && !record.Stage.Final() {
		o.observer.needRecords()
	}
	var prepare <-chan time.Time
	var turns chan struct{}        // set while preparing waits for its turn
	var overdue <-chan *time.Timer // set while a recheck waits for its turn
	var plannedFor int64           // the close, which can move
	recheck := time.NewTimer(o.quietPeriod())
	defer recheck.Stop()
	for !o.job.Record.GetStage().Final() {
		if record := o.job.Record; record.GetKeyed() != nil && record.ClosesMs() != plannedFor {
			prepare, plannedFor = time.After(o.preparingDelay()), record.ClosesMs()
			recheck.Reset(o.quietPeriod())
		}
		var err error
		select {
		case <-o.waiter.changed:
			awaitedShares, stage := !o.sharesBegun, o.job.Record.GetStage()
			if err = o.takeSaid(ctx); (awaitedShares && o.sharesBegun) || o.job.Record.GetStage() > stage {
				// The stream is alive, and a recheck would hold up its next hints.
				// Each is done only once, so a liar cannot put the recheck off for long.
				recheck.Reset(o.quietPeriod())
			}
		case <-prepare:
			turns = o.observer.turnsToPrepare(o.job.Record.Requested.GetShard())
		case turns <- struct{}{}:
			o.prepare(ctx)
			<-turns
			turns = nil
			o.waiter.wake() // it may have closed meanwhile
		case <-recheck.C:
			if o.untilClose() <= 0 {
				if overdue == nil {
					overdue = o.awaitTurn(ctx)
				}
				continue
			}
			err = o.recheck(ctx, rechecks.Stage(o.job.Record))
			recheck.Reset(o.quietPeriod())
		case giveBack := <-overdue:
			overdue, err = nil, o.proveOverdue(ctx, rechecks.Stage(o.job.Record), giveBack)
			recheck.Reset(o.quietPeriod())
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return nil, err
		}
	}
	if turns != nil && o.job.Record.GetStage() == api.Stage_STAGE_COMPLETE { // or thousands might be fetched at once
		select {
		case turns <- struct{}{}:
			o.prepare(ctx)
			<-turns
		case <-ctx.Done():
		}
	}
	return o.finish(ctx)
}

func (o *observation) untilClose() time.Duration {
	return time.Until(time.UnixMilli(o.job.Record.ClosesMs()))
}

// preparingDelay spreads the fetching for polls that close together.
func (o *observation) preparingDelay() time.Duration {
	lead := records.PreparingLead(o.job.Record)
	return o.untilClose() - lead + lead/10 + rand.N(max(lead/2, 1))
}

// quietPeriod is how long to rely on the stream alone.
func (o *observation) quietPeriod() time.Duration {
	quiet := min(max(max(o.untilClose(), 0)+recheckAfterClose, time.Until(o.restsUntil)), maxQuiet)
	if o.job.Record.GetKeyed() == nil {
		return min(quiet, client.RecheckAfter)
	}
	return quiet
}

func (o *observation) takeSaid(ctx context.Context) error {
	said := o.observer.latest(o.waiter)
	if len(o.total) == 0 {
		o.total = said.total
	}
	if err := o.takeNews(ctx, said); err != nil {
		return err
	}
	if said.hinted && !o.job.Record.GetStage().Final() {
		return o.takeHint(ctx, said.job, said.proof)
	}
	if record := o.job.Record; record.GetStage() == api.Stage_STAGE_DECRYPTING && o.check != nil && !record.Spec().Locked() {
		o.fetchAhead(ctx)
	}
	return nil
}

// fetchAhead returns with a closed poll's total, and has its shares awaited meanwhile. Without a total, the result is fetched afresh.
func (o *observation) fetchAhead(ctx context.Context) {
	total := make(chan []byte, 1)
	if o.ahead == nil {
		o.ahead = o.startAhead(ctx, o.job.Record.GetClosed().GetWithheld(), total)
	}
	if len(o.total) == 0 {
		found, _ := o.find(ctx, o.known(), o.job.Record.GetStage(), true)
		o.total = found.total
	}
	total <- o.total
}

func (o *observation) takeHint(ctx context.Context, hint *api.Job, proof *api.LogProof) error {
	// The watch is brief, so a job's milestones come only in its proof.
	proved, milestones := (*evidence.Job)(nil), hint
	if proof != nil && hint.GetStage() >= api.Stage_STAGE_VOTING {
		if job, err := o.observer.client.Evidence().Job(o.id, proof); err == nil {
			proved, milestones = job, job.Record
		}
	}
	withheld := milestones.GetClosed().GetWithheld()
	if hint.GetStage() == api.Stage_STAGE_DECRYPTING && o.ahead == nil && len(o.total) > 0 {
		total := make(chan []byte, 1)
		total <- o.total
		o.ahead = o.startAhead(ctx, withheld, total)
	}
	o.startVerifying(ctx, withheld, slices.Concat(hint.GetShares(), milestones.GetFinal().GetShares()))
	switch stage := hint.GetStage(); {
	case hint == nil:
		return o.prove(ctx, api.Stage_STAGE_UNSPECIFIED)
	case stage.Final(), stage >= api.Stage_STAGE_VOTING && o.job.Record.GetKeyed() == nil:
		if o.takeProof(proved, stage) {
			return nil
		}
		return o.prove(ctx, stage)
	case len(milestones.GetMoves()) > len(o.job.Record.GetMoves()):
		o.takeProof(proved, stage) // or else the next recheck shows the move
	}
	return nil
}

// takeProof takes what the proof that came with a hint shows, if anything, and reports whether that leaves
// nothing to fetch.
func (o *observation) takeProof(job *evidence.Job, stage api.Stage) bool {
	if job == nil || !client.Proves(job.Record, stage) || (job.Record.GetClosed() != nil && len(o.total) == 0) {
		return false
	}
	o.advance(finding{job: job, era: o.era})
	return true
}

// advance takes a proven record, unless it is an earlier one. The present era's counts even then, since a reset may have undone the other.
func (o *observation) advance(found finding) {
	if o.job == nil || evidence.Later(found.job.Record, o.job.Record) || found.era != o.era {
		o.job, o.era, o.endedByNews = found.job, found.era, found.byNews
	}
	if o.notes = longer(o.notes, found.notes); len(o.total) == 0 {
		o.total = found.total
	}
}

// prove fetches the job's whole record, expecting it to have reached a stage.
func (o *observation) prove(ctx context.Context, expected api.Stage) error {
	return o.take(o.find(ctx, finding{}, expected, len(o.total) == 0))
}

// recheck asks for what the streams may have kept back. That need cost the replicas nothing.
func (o *observation) recheck(ctx context.Context, expected api.Stage) error {
	return o.take(o.find(ctx, o.known(), expected, false))
}

func (o *observation) take(found finding, err error) error {
	if err == nil {
		o.advance(found)
	}
	return err
}

func (o *observation) find(ctx context.Context, known finding, expected api.Stage, withTotal bool) (finding, error) {
	c, began := o.observer.client, time.Now()
	defer func() { o.restsUntil = time.Now().Add(min(restFactor*time.Since(began), longestRest)) }()
	return client.Ask(ctx, c.Client, client.Question[finding]{
		First:  rand.Uint64(),
		Urgent: expected >= api.Stage_STAGE_DECRYPTING,
		Put: func(ctx context.Context, g *client.Gateway) (finding, error) {
			return c.findAt(ctx, g, known, &api.GetJobRequest{Id: o.id, WithTotal: withTotal, AtLeast: expected})
		},
	})
}

// awaitTurn keeps its place in line while hints are taken. It gives the timer that ends the turn.
func (o *observation) awaitTurn(ctx context.Context) <-chan *time.Timer {
	turn := make(chan *time.Timer, 1)
	go func() {
		select {
		case o.observer.overdue <- struct{}{}:
			turn <- time.AfterFunc(recheckAfterClose, func() { <-o.observer.overdue })
		case <-ctx.Done():
		}
	}()
	return turn
}

// proveOverdue gives its turn back as soon as it has found an end that the streams have not shown.
func (o *observation) proveOverdue(ctx context.Context, expected api.Stage, giveBack *time.Timer) error {
	err := o.recheck(ctx, expected)
	if o.job.Record.GetStage().Final() && giveBack.Stop() {
		<-o.observer.overdue
	}
	return err
}

// prepare readies the check of every member's share, since any t may be first.
// If it cannot, the result only comes later.
func (o *observation) prepare(ctx context.Context) {
	if o.check != nil {
		return
	}
	job := o.job
	members := make([]uint32, len(job.Record.GetDrawn().GetCommittee()))
	for i := range members {
		members[i] = uint32(i + 1)
	}
	// Without its boxes the poll may fail, which is not heard of until this returns.
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	absence := o.observer.client.newAbsence(func(ProofsAwayError) { giveUp() })
	o.check, _ = client.Ask(ctx, o.observer.client.Client, client.Question[*evidence.ResultCheck]{
		First:    o.id,
		Patience: client.BulkPatience,
		Large:    true,
		Put: func(ctx context.Context, g *client.Gateway) (*evidence.ResultCheck, error) {
			check, err := client.PrepareFrom(ctx, g, job, members)
			absence.note(g, job.Record, err)
			return check, err
		},
	})
	check := o.check
	if check == nil || job.Crypto.Params().Version != bfv.V2 {
		return
	}
	// An anchor that is not verified by the close is fetched with its share.
	ctx, cancel := context.WithTimeout(ctx, o.untilClose())
	defer cancel()
	client.Ask(ctx, o.observer.client.Client, client.Question[struct{}]{
		First:    o.id,
		Patience: client.BulkPatience,
		Large:    true,
		Put: func(ctx context.Context, g *client.Gateway) (struct{}, error) {
			return struct{}{}, client.VerifyAnchorsFrom(ctx, g, check, job.Record)
		},
	})
}

// startVerifying fetches and verifies, in the background, the proofs of the
// shares that are new. Failures need no report: the check will not finish.
func (o *observation) startVerifying(ctx context.Context, withheld []uint32, shares []*api.Share) {
	if o.check == nil || len(o.total) == 0 {
		return
	}
	o.sharesBegun = o.sharesBegun || len(shares) > 0
	if o.ahead != nil && len(shares) < int(o.job.Record.Spec().GetThreshold()) {
		return // these may be on their way
	}
	var fresh []*api.Share
	for _, share := range o.ahead.without(shares) {
		if member := share.GetMember(); o.started[member] == nil && member <= o.job.Record.Spec().GetCommittee() {
			o.started[member] = share
			fresh = append(fresh, share)
		}
	}
	if len(fresh) == 0 {
		return
	}
	check, total := o.check, o.total
	o.verifying.Go(func() {
		proofs, err := client.Ask(ctx, o.observer.client.Client, client.Question[[]client.ShareProof]{
			First:  o.id,
			Urgent: true,
			Put: func(ctx context.Context, g *client.Gateway) ([]client.ShareProof, error) {
				return client.ProofsFrom(ctx, g, o.id, check, fresh)
			},
		})
		if err == nil {
			client.VerifyShares(check, total, withheld, proofs)
		}
	})
}

func (o *observation) finish(ctx context.Context) (*Result, error) {
	record := o.job.Record
	if err := client.Failure(record); err != nil {
		return nil, err
	}
	shares := record.GetFinal().GetShares()
	if o.check != nil && o.startedOnly(shares) && !record.Spec().Locked() {
		notes := make(chan []*api.LeftInLine, 1)
		go func() { notes <- o.lookUpNotes(ctx, record) }()
		if len(o.total) == 0 {
			o.fetchAhead(ctx)
		}
		o.startVerifying(ctx, record.GetClosed().GetWithheld(), shares)
		o.verifying.Wait()
		if opened, err := o.check.Finish(record, nil); err == nil {
			return o.observer.client.resultOf(ctx, record, opened, <-notes)
		}
	}
	return o.observer.client.Result(ctx, o.id)
}

// startedOnly reports whether no hint has named a proof outside the given shares.
// One that was made up must not be waited for: no honest gateway can supply it.
func (o *observation) startedOnly(shares []*api.Share) bool {
	for _, hinted := range o.started {
		if !slices.ContainsFunc(shares, func(share *api.Share) bool { return proto.Equal(share, hinted) }) {
			return false
		}
	}
	return true
}
