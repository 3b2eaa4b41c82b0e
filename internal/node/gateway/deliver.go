package gateway

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/net/pieces"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// deliverTimeout is long, so that through an outage members are not sent the
	// same ballots in one new batch after another, each of which they must store.
	deliverTimeout = time.Minute
	// stuckAfter is when to wonder whether the job has been cancelled.
	stuckAfter = 2 * time.Second
)

// deliver gets every entry of a batch an answer.
func (l *lane) deliver(entries []*entry) {
	ctx, cancel := context.WithTimeout(l.gateway.ctx, deliverTimeout)
	defer cancel()
	defer l.committee.congestion.track()()
	defer l.gateway.congestion.track()()
	slices.SortFunc(entries, func(a, b *entry) int { return cmp.Compare(a.Serial, b.Serial) })
	l.persist(entries, func(batch []*entry) []*entry { return l.attempt(ctx, batch) })
}

// persist makes attempts until every entry is finished. The ledger takes a batch whole
// or not at all, so after a refusal the rest are certified again without the
// offenders; and after another, one by one, so that a voter who keeps casting
// at several gateways at once cannot keep spoiling other people's batches.
//
// From lastChance on they go one by one at once. Copies are then leaving their standby
// and would spoil a second batch too, and there is no time for a third.
func (l *lane) persist(entries []*entry, attempt func([]*entry) (again []*entry)) {
	entries = attempt(entries)
	if len(entries) > 0 && l.remaining() > lastChance {
		entries = attempt(entries)
	}
	var singly sync.WaitGroup
	for _, e := range entries {
		singly.Go(func() { attempt([]*entry{e}) })
	}
	singly.Wait()
}

// attempt certifies and submits one batch. It returns the entries that deserve
// another attempt, and finishes the others. A lone entry is always finished.
func (l *lane) attempt(ctx context.Context, entries []*entry) (again []*entry) {
	request, err := l.certify(ctx, entries)
	if errors.Is(err, errCrowded) {
		return entries
	}
	if err != nil {
		l.finish(entries, nil, err)
		return nil
	}
	answered := l.gateway.backlog.admit(ctx, l.remaining())
	response, err := l.gateway.ledger.SubmitBatch(ctx, request)
	answered()
	reason := api.ReasonOf(err)
	switch {
	case err == nil:
		l.gateway.metrics.batchSize.Observe(float64(len(entries)))
		l.finish(entries, response.Proof, nil)
		return nil
	case reason.Retryable():
		l.finish(entries, nil, err)
		return nil
	}

	l.gateway.metrics.refused.Inc()
	l.recordRefusal(ctx, err)
	for _, e := range entries {
		if len(entries) == 1 || l.decided(e.Serial) {
			l.finish([]*entry{e}, nil, err)
		} else {
			again = append(again, e)
		}
	}
	return again
}

// recordRefusal notes what the ledger's refusal of a batch says about the job.
func (l *lane) recordRefusal(ctx context.Context, err error) {
	refusal, _ := errors.AsType[*api.Refusal](err)
	l.mu.Lock()
	switch refusal.GetReason() {
	case api.Reason_REASON_TOO_LATE:
		l.closed = true
	case api.Reason_REASON_ALREADY_VOTED:
		for _, serial := range refusal.Serials {
			l.voted.SetBit(&l.voted, int(serial), 1)
		}
	}
	closed := l.closed
	l.mu.Unlock()
	// Another gateway is taking this job's ballots: learn which. Near the close there
	// is no time to wait for that, and the refusal has named those in this batch.
	switch {
	case closed:
	case refusal.GetReason() == api.Reason_REASON_ALREADY_VOTED && l.remaining() < urgentWithin:
		go l.refresh(l.gateway.ctx)
	default:
		l.refresh(ctx)
	}
}

// certify gathers a batch's certificate, unless the poll closes first.
func (l *lane) certify(ctx context.Context, entries []*entry) (*api.SubmitBatchRequest, error) {
	// Past the close, members have better things to do.
	ctx, cancel := context.WithTimeout(ctx, l.remaining())
	defer cancel()
	stuck := time.AfterFunc(stuckAfter, func() { l.cancelWhenClosed(ctx, cancel) })
	defer stuck.Stop()

	var ballots []*ballot.Ballot
	var encoded [][]byte
	for _, e := range entries {
		ballots = append(ballots, e.Ballot)
		encoded = append(encoded, e.data)
	}
	batch, sum, err := l.poll.NewBatch(ballots)
	if err != nil {
		return nil, records.Refusal(err)
	}
	batch.PiecesRoot = pieces.Root(encoded, len(l.committee.seats), l.committee.threshold)
	signatures, err := l.committee.certify(ctx, encoded, batch.ID())
	if err != nil {
		return nil, err
	}
	return &api.SubmitBatchRequest{Job: l.job.Id, Certificate: records.Certificate(batch, signatures), Sum: sum.Bytes()}, nil
}

func (l *lane) cancelWhenClosed(ctx context.Context, cancel func()) {
	for ; ctx.Err() == nil; sleep.For(ctx, stuckAfter) {
		l.refresh(ctx)
		if _, closed := l.known(0); closed {
			cancel()
		}
	}
}
