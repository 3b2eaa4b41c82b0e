package gateway

import (
	"bytes"
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/crypto/bfv"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/limit"
	"github.com/quorumglass/quorumglass/internal/protocol/evidence"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
	"github.com/quorumglass/quorumglass/internal/protocol/seal"
)

// maxFetching is how many of the polls that the watch names are fetched at a time.
const maxFetching = 32

// fetchHaste is how long voters wait for the first replica, which passes its probes for seconds after its disk hangs.
const fetchHaste = time.Second

// A search is the fetching of a poll. One that the watch has named waits its turn among
// those. One that a caller names waits for nothing, and is charged to that caller. So
// neither a stranger's false names nor a replica's can hold up a true one.
type search struct {
	began time.Time // by this machine's clock
	// paid is closed once a caller is charged, and hold is that charge.
	paid chan struct{}
	hold *limit.Hold
	ctx  context.Context
	stop context.CancelFunc
	// again is set if the watch has named the poll too, so that it does not depend on the caller.
	again bool
}

// seek has a poll fetched that the watch has named. It needs g.mu held.
func (g *gateway) seek(id uint64) {
	p := g.polls[id]
	if p != nil {
		p.again = p.hold != nil
		return
	}
	p = &poll{id: id, fetched: make(chan struct{}), search: g.newSearch()}
	g.polls[id] = p
	go g.fetch(p, p.search)
}

// seekFor returns a poll that a caller names, which may still be being fetched. A ballot's
// pass cannot be checked until then. It needs g.mu held.
func (g *gateway) seekFor(caller limit.Caller, id uint64) (*poll, error) {
	p := g.polls[id]
	if p.open() || (p != nil && p.hold != nil) {
		return p, nil
	}
	if p != nil {
		p.again = g.pay(caller, &p.search) == nil // if it cannot, the poll is still fetched in its turn
		return p, nil
	}
	p = &poll{id: id, fetched: make(chan struct{}), search: g.newSearch()}
	if err := g.pay(caller, &p.search); err != nil {
		p.stop()
		return nil, err
	}
	g.polls[id] = p
	go g.fetch(p, p.search)
	return p, nil
}

func (g *gateway) newSearch() search {
	s := search{began: time.Now(), paid: make(chan struct{})}
	s.ctx, s.stop = context.WithTimeout(g.ctx, callTimeout)
	return s
}

func (g *gateway) pay(caller limit.Caller, s *search) error {
	if wait := g.limits.lookups.Take(caller, 1); wait > 0 {
		return limit.Overloaded("the rate at which this gateway looks up polls", wait)
	}
	hold := g.limits.searches.Hold(caller, s.stop)
	if !hold.Grow(1) {
		hold.Release()
		return limit.Overloaded("the polls that this gateway looks up at once", 0)
	}
	s.hold = hold
	close(s.paid)
	return nil
}

func (g *gateway) fetch(p *poll, s search) {
	found, err := g.fetchInTurn(s, p.id)
	s.stop()
	g.step(func(now time.Time) {
		if p.hold != nil {
			p.hold.Release()
		}
		if err != nil && p.again { // the search had to give way, or came just before the key
			p.search = g.newSearch()
			go g.fetch(p, p.search)
			return
		}
		defer close(p.fetched)
		if err != nil {
			p.err = err
			delete(g.polls, p.id)
			return
		}
		p.answer, p.record, p.crypto, p.since = found.answer, found.record, found.crypto, now
		p.servingSince = seal.ServingSince(p.record, now.Add(-time.Since(g.started)), now)
		g.openLane(now, p)
	})
}

func (g *gateway) fetchInTurn(s search, id uint64) (fetched, error) {
	if s.hold != nil {
		return g.fetchProved(s.ctx, id)
	}
	select {
	case g.fetching <- struct{}{}:
		defer g.fetching.release()
	case <-s.paid:
	case <-s.ctx.Done():
	}
	return g.fetchProved(s.ctx, id)
}

// fetched is a poll that has been proved to be this gateway's, and to have its key.
type fetched struct {
	answer *api.GetJobResponse
	record *api.Job
	crypto func() (*ballot.Poll, error)
}

// fetchProved believes a refusal only if Q replicas give it, since voters will be told it.
func (g *gateway) fetchProved(ctx context.Context, id uint64) (found fetched, err error) {
	select {
	case <-g.clockSet: // a close must not be judged by this machine's own clock
	case <-ctx.Done():
		return found, api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger has not told this gateway the time")
	}
	request := &api.GetJobRequest{Id: id, WithProof: true, WithKey: true, AtLeast: api.Stage_STAGE_VOTING}
	pool, refusals := g.ledger.Pool, map[api.Reason]int{}
	failure := hedge.Run(ctx, hedge.Call[fetched]{
		Peers: pool.From(g.relayTurn.Add(1)), Health: pool.Health, Patience: unreadyAfter, Haste: fetchHaste,
		Ask: func(ctx context.Context, replica int) (f fetched, err error) {
			f.answer, err = g.ledger.GetJob(hedge.Pin(ctx, replica), request)
			if err == nil {
				f.record, f.crypto, err = g.check(id, f.answer)
			}
			if err == nil {
				f.answer = g.provedPart(f)
				g.noteProof(f.answer.Proof)
			}
			return f, err
		},
		Weigh: func(_ int, f fetched, refusal error) hedge.Verdict {
			found, err = f, refusal
			reason := api.ReasonOf(refusal)
			switch {
			case refusal == nil:
				return hedge.Done
			case reason.Retryable() && f.answer != nil:
				return hedge.Drop // its proof is false
			case reason.Retryable() || reason == api.Reason_REASON_UNSPECIFIED:
				return hedge.Retry
			}
			refusals[reason]++
			if refusals[reason] < g.genesis.Signers {
				return hedge.Keep
			}
			return hedge.Done
		},
	})
	if failure != nil {
		err = api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger has given no sure answer on poll %d: %v", id, cmp.Or(err, failure))
	}
	return found, err
}

func (g *gateway) check(id uint64, answer *api.GetJobResponse) (*api.Job, func() (*ballot.Poll, error), error) {
	job, err := g.network.Job(id, answer.GetProof())
	if err != nil {
		return nil, nil, g.unproved(id, err)
	}
	switch record := job.Record; {
	case records.GatewayIndex(record.Requested.Gateways, g.key) < 0:
		return nil, nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "this is not one of the gateways of poll %d", id)
	case record.Keyed == nil && record.Stage.Final():
		return nil, nil, api.Refuse(api.Reason_REASON_TOO_LATE, "poll %d ended without a key: %s", id, record.Final.GetFailure().Name())
	case record.Keyed == nil:
		return nil, nil, api.Refuse(api.Reason_REASON_TOO_EARLY, "poll %d has no key yet", id)
	}
	digest := bfv.KeyDigest(answer.Key)
	if !bytes.Equal(digest[:], job.Record.Keyed.KeyDigest) {
		return nil, nil, g.unproved(id, evidence.ErrWrongKey)
	}
	// Most polls get no ballot at most gateways, and this takes 100 KB.
	return job.Record, sync.OnceValues(func() (*ballot.Poll, error) { return job.Poll(answer.Key) }), nil
}

// provedPart is the answer to keep for voters. Whatever else a replica sent is its word
// alone, and could make every voter's client doubt this gateway for the poll's whole life.
func (g *gateway) provedPart(f fetched) *api.GetJobResponse {
	proof := &api.LogProof{Checkpoint: g.network.Tidy(f.answer.Proof.Checkpoint)}
	for _, leaf := range f.answer.Proof.Leaves {
		proof.Leaves = append(proof.Leaves, &api.LogProof_Leaf{Index: leaf.Index, Data: leaf.Data, Path: leaf.Path})
	}
	return &api.GetJobResponse{Job: f.record, Proof: proof, Key: f.answer.Key}
}

// unproved logs a replica's answer that does not hold, and makes it one that may pass.
func (g *gateway) unproved(id uint64, err error) error {
	g.log.Warn("a replica's answer is not proved", "poll", id, "err", err)
	return api.Refuse(api.Reason_REASON_UNAVAILABLE, "the ledger's answer on poll %d is not proved: %v", id, err)
}
