package gateway

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/crypto/ballot"
	"github.com/quorumglass/quorumglass/internal/sys/sleep"
)

const (
	// A batch costs the network about as much as three ballots do, so a gateway
	// spaces each lane's batches out. A ballot that finds its lane quiet does not wait.
	maxSpacing = 500 * time.Millisecond
	minSpacing = 10 * time.Millisecond

	// A ballot that is sent owedLead before the close is owed a receipt, unless an
	// outage takes owedLead of what is left. So all the time that it can count on is
	// what it has beyond owedLead, and one with little of that has none for waiting.
	// The bounds allow for a batch's way to the ledger, and a ballot's way here.
	owedLead     = 5 * time.Second
	hurryFrom    = owedLead + time.Second
	hurryUntil   = owedLead - 500*time.Millisecond
	hurrySpacing = 25 * time.Millisecond

	maxBatchesInFlight = 24
	// With so many in flight, a congested lane sends fewer and larger batches. It
	// does not stop: after an outage its backlog must not wait for a second turn.
	maxWhenCongested = 4
	congestedSpacing = 1500 * time.Millisecond
	// maxPending keeps a job whose committee is down from filling the gateway.
	maxPending = maxHeld / 3
)

// A lane carries one job's ballots from this gateway to the ledger.
type lane struct {
	gateway    *gateway
	job        *api.Job // as first seen: only what never changes is read from it
	poll       *ballot.Poll
	committee  *committee
	closes     time.Time // in ledger time
	loaded     time.Time // likewise
	refreshing singleflight.Group

	mu sync.Mutex
	// What is known of the ledger. Both only ever grow, and lag behind it.
	voted  big.Int // a bit for each serial
	closed bool

	group    *group            // not yet verified
	pending  map[uint32]*entry // by serial: queued or in flight
	queue    []*entry
	inFlight int
	lastSent time.Time
	timer    *time.Timer
}

// An entry is a verified ballot on its way. Once done is closed, it has either
// the proof of its batch or an error.
type entry struct {
	*ballot.Ballot
	data  []byte
	done  chan struct{}
	proof *api.LogProof
	err   error

	voters int // how many wait for it; lane.mu guards this
}

func newLane(g *gateway, response *api.GetJobResponse, poll *ballot.Poll) *lane {
	l := &lane{
		gateway:   g,
		job:       response.Job,
		poll:      poll,
		committee: newCommittee(g, response.Job),
		closes:    time.UnixMilli(response.Job.Spec().ClosesMs),
		loaded:    g.ledger.Now(),
		pending:   make(map[uint32]*entry),
	}
	l.learn(response)
	return l
}

func (l *lane) learn(response *api.GetJobResponse) {
	slices.Reverse(response.Serials) // big.Int wants the high byte first
	serials := new(big.Int).SetBytes(response.Serials)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.voted.Or(&l.voted, serials)
	l.closed = l.closed || response.Job.GetStage() > api.Stage_STAGE_VOTING
}

// refresh catches up with the ledger, as far as it can in a little while.
func (l *lane) refresh(ctx context.Context) {
	done := l.refreshing.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(l.gateway.ctx, loadTimeout)
		defer cancel()
		response, err := l.gateway.ledger.GetJob(ctx, &api.GetJobRequest{Id: l.job.Id, WithSerials: true})
		if err == nil {
			l.learn(response)
		}
		return nil, err
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// remaining returns the time left for voting. It errs on the long side, since
// a client's estimate of ledger time lags.
func (l *lane) remaining() time.Duration { return l.closes.Sub(l.gateway.ledger.Now()) }

func (l *lane) known(serial uint32) (voted, closed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.voted.Bit(int(serial)) == 1, l.closed
}

// decided reports whether no new ballot with this serial can be counted.
func (l *lane) decided(serial uint32) bool {
	voted, closed := l.known(serial)
	return voted || closed || l.remaining() < 0
}

func (l *lane) awaitClosedUnlessVoted(ctx context.Context, serial uint32) error {
	for wait := time.Duration(0); ; wait = min(wait+25*time.Millisecond, time.Second) {
		if voted, closed := l.known(serial); voted || closed {
			return nil
		}
		if err := sleep.For(ctx, wait); err != nil {
			return err
		}
		l.refresh(ctx)
	}
}

// enqueue returns the entry that holds this serial's place, which may be that
// of an earlier ballot.
func (l *lane) enqueue(verified *ballot.Ballot, data []byte) (*entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if e, ok := l.pending[verified.Serial]; ok {
		e.voters++
		return e, nil
	}
	// The entry takes a slot of its own, because once sent it stays if its voter hangs up.
	if len(l.pending) >= maxPending || !l.gateway.queued.try() {
		return nil, api.Refuse(api.Reason_REASON_OVERLOADED, "too many ballots are waiting for poll %d's committee", l.job.Id)
	}
	e := &entry{Ballot: verified, data: data, done: make(chan struct{}), voters: 1}
	l.pending[e.Serial] = e
	l.queue = append(l.queue, e)
	l.dispatch()
	return e, nil
}

// abandon drops an entry that nobody waits for any more, unless it has been sent.
// Its voter has a receipt from elsewhere, or will send it again.
func (l *lane) abandon(e *entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.voters--
	if place := slices.Index(l.queue, e); place >= 0 && e.voters == 0 {
		l.queue = slices.Delete(l.queue, place, place+1)
		delete(l.pending, e.Serial)
		l.gateway.queued.release()
	}
}

// dispatch sends the batches that are due, and sets the timer for the next. It
// needs l.mu held.
func (l *lane) dispatch() {
	for len(l.queue) > 0 && l.inFlight < maxBatchesInFlight {
		if wait := l.untilDue(); wait > 0 && len(l.queue) < ballot.MaxBatch {
			if l.timer == nil {
				l.timer = time.AfterFunc(wait, func() { l.dispatchAfter(func() { l.timer = nil }) })
			} else {
				l.timer.Reset(wait) // the spacing may have shrunk
			}
			return
		}
		size := min(len(l.queue), ballot.MaxBatch)
		batch := slices.Clone(l.queue[:size])
		l.queue = slices.Delete(l.queue, 0, size)
		l.inFlight++
		l.lastSent = time.Now()
		go func() {
			l.deliver(batch)
			l.dispatchAfter(func() { l.inFlight-- })
		}()
	}
}

// untilDue returns how long a batch that is not full must wait. It needs l.mu held.
func (l *lane) untilDue() time.Duration {
	spacing := min(max(l.remaining()/5, minSpacing), maxSpacing)
	if l.inFlight < maxWhenCongested {
		return min(l.untilSpaced(spacing), l.untilHurried())
	}
	// Hurrying is no use now, and in an outage would fill every place with a tiny batch.
	if spacing == maxSpacing && l.committee.congestion.present() {
		spacing = congestedSpacing
	}
	return l.untilSpaced(spacing)
}

// untilHurried returns the longest wait that the rule on receipts allows. It needs l.mu held.
func (l *lane) untilHurried() time.Duration {
	left := l.remaining()
	if left < hurryUntil {
		return maxSpacing
	}
	return max(left-hurryFrom, l.untilSpaced(hurrySpacing))
}

func (l *lane) untilSpaced(spacing time.Duration) time.Duration {
	return spacing - min(time.Since(l.lastSent), spacing) // which is centuries in a new lane
}

func (l *lane) dispatchAfter(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
	l.dispatch()
}

// finish answers everyone who waits for these entries.
func (l *lane) finish(entries []*entry, proof *api.LogProof, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		if e.proof, e.err = proof, err; proof != nil {
			l.voted.SetBit(&l.voted, int(e.Serial), 1)
		}
		delete(l.pending, e.Serial)
		l.gateway.queued.release()
		close(e.done)
	}
}
