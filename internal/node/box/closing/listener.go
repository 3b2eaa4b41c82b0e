package closing

// A member that has died has no stream here. So the box knows, at the moment of the total, that a spare
// is wanted. The ledger could tell only once the other shares had given up waiting and were in the log.

import (
	"context"
	"slices"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

// mostStanding leaves half of the streams that a box admits to the members who go first.
const mostStanding = 8192

// A Listener is one member's stream of one poll.
type Listener struct {
	all  *Polls
	poll *poll
	rank int
	// standsBy holds its news back until it is wanted, or the poll ends.
	standsBy bool
	after    uint64
}

// Listen answers only a poll's members. It begins after some leaf. Call Close when the member has gone.
func (all *Polls) Listen(id uint64, member []byte, after uint64, standBy bool) (*Listener, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.byID[id]
	if p == nil {
		record := all.known(id)
		if !all.serves(record) || record.Stage.Final() {
			return nil, api.Refuse(api.Reason_REASON_NOT_FOUND, "this box follows no poll %d; ask a replica", id)
		}
		p = all.pollOf(record)
	}
	number := p.record.MemberNumber(member)
	if number == 0 {
		return nil, api.Refuse(api.Reason_REASON_NOT_ALLOWED, "you are not a member of poll %d", id)
	}
	if standBy {
		if all.standing >= mostStanding {
			return nil, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this box has no room for more spares")
		}
		all.standing++
	}
	l := &Listener{all: all, poll: p, rank: records.WorkingRank(p.record, p.record, number), standsBy: standBy, after: after}
	p.listeners = append(p.listeners, l)
	return l, nil
}

// Close may leave a spare wanted.
func (l *Listener) Close() {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	p := l.poll
	p.listeners = slices.DeleteFunc(p.listeners, func(other *Listener) bool { return other == l })
	if l.standsBy {
		l.all.standing--
	}
	if p.ready > 0 && p.endedAt.IsZero() {
		p.change()
	}
}

// isWanted is false where under half of a threshold listen, since the rest are most likely at another box.
func (l *Listener) isWanted() bool {
	var ahead []int
	for _, other := range l.poll.listeners {
		if other.rank < l.rank && !slices.Contains(ahead, other.rank) {
			ahead = append(ahead, other.rank)
		}
	}
	threshold := int(l.poll.record.Spec().GetThreshold())
	return len(ahead) < threshold && 2*len(ahead) >= threshold
}

// News is what a member has yet to hear of a poll.
type News struct {
	// Record is at least as far on as the proofs.
	Record *api.Job
	Proofs []*api.LogProof
	// Ended says that no more will come.
	Ended bool
}

// Next returns the poll's further milestones, once they include its total or its end.
func (l *Listener) Next(ctx context.Context) (News, error) {
	for {
		news, changed := l.look()
		if len(news.Proofs) > 0 || news.Ended {
			return news, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return News{}, api.Refuse(api.Reason_REASON_UNAVAILABLE, "this box no longer follows poll %d", news.Record.Id)
		}
	}
}

func (l *Listener) look() (News, <-chan struct{}) {
	l.all.mu.Lock()
	defer l.all.mu.Unlock()
	p := l.poll
	news := News{Record: p.record, Ended: !p.endedAt.IsZero()}
	if l.standsBy && !news.Ended && (p.ready == 0 || !l.isWanted()) {
		return news, p.changed
	}
	for _, proof := range p.proofs[:p.ready] {
		if index := proof.Leaves[0].Index; index > l.after {
			news.Proofs, l.after = append(news.Proofs, proof), index
		}
	}
	return news, p.changed
}
